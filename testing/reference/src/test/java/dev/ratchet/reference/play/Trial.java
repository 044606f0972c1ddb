package dev.ratchet.reference.play;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.reference.draw.Shrinker;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.server.Founding;
import dev.ratchet.reference.server.Mismatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plays a history once in each of some styles. All plays must fit the model and each other. */
public record Trial(Founding founding, Path scratch, List<Style> styles) {
  /** {@code step} counts from 1, and is past the history's end during the last heal. */
  public record Failure(List<Step> history, Style style, int step, Exception cause) {
    String route() {
      return cause instanceof Mismatch mismatch ? mismatch.route : cause.getClass().getName();
    }

    @Override
    public String toString() {
      return "%s\n# At step %d in style %d, %s"
          .formatted(
              history.stream().map(Step::toString).collect(Collectors.joining("\n")),
              step,
              style.number(),
              cause instanceof Mismatch ? cause.getMessage() : cause);
    }
  }

  public Optional<Failure> play(List<Step> history) {
    Map<Model.Position, Set<String>> agreed = new HashMap<>();
    for (Style style : styles) {
      Optional<Failure> failure = play(history, style, agreed);
      if (failure.isPresent()) {
        return failure;
      }
    }
    return Optional.empty();
  }

  /** The shortest history that it finds to fail on the same route. */
  public Failure shrink(Failure failure) {
    Failure[] last = {failure};
    boolean alone = !failure.route().equals("agreement");
    Trial narrow = alone ? new Trial(founding, scratch, List.of(failure.style)) : this;
    // The step after the failing one can decide how that one is played.
    int length = Math.min(failure.step + 1, failure.history.size());
    Shrinker.shrink(
        failure.history.subList(0, length),
        history -> {
          Optional<Failure> again =
              narrow.play(history).filter(it -> it.route().equals(failure.route()));
          again.ifPresent(found -> last[0] = found);
          return again.isPresent();
        });
    return last[0];
  }

  private Optional<Failure> play(
      List<Step> history, Style style, Map<Model.Position, Set<String>> agreed) {
    try {
      Path folder = Files.createTempDirectory(scratch, "play");
      try (Play play = new Play(founding, folder, style, agreed)) {
        try {
          play.run(history);
          return Optional.empty();
        } catch (Exception e) {
          return Optional.of(new Failure(history, style, play.stepsDone() + 1, e));
        }
      } finally {
        delete(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (LDAPException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    }
  }
}
