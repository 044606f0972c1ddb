package dev.ratchet.reference;

import static java.lang.Long.parseLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.ratchet.reference.draw.Draw;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.play.Style;
import dev.ratchet.reference.play.Trial;
import dev.ratchet.reference.server.Founding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Real servers against the model. docs/model.md says how to run it, and how to read a failure. */
@Execution(ExecutionMode.CONCURRENT)
class DirectoryModelTest {
  private static final int FIXED_SEEDS = 60;

  @TempDir static Path scratch;
  private static Founding founding;

  @BeforeAll
  static void found() throws IOException {
    founding = new Founding(scratch);
  }

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", first == 0 ? FIXED_SEEDS : 1));
  }

  static List<Path> fixed() throws IOException {
    return histories("fixed");
  }

  static List<Path> open() throws IOException {
    return histories("open");
  }

  private static List<Path> histories(String folder) throws IOException {
    Path path = Path.of("histories", folder);
    try (Stream<Path> files = Files.exists(path) ? Files.list(path) : Stream.empty()) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("fixed")
  void historiesThatOnceFailedFitTheModel(Path file) throws IOException {
    assertThat(play(file)).isEmpty();
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("open")
  void historiesOfOpenBugsStillFail(Path file) throws IOException {
    assertThat(play(file)).as("if the bug is fixed, move %s to fixed/", file).isPresent();
  }

  /** In a few styles, and in any that a comment names. */
  private static Optional<Trial.Failure> play(Path file) throws IOException {
    String text = Files.readString(file);
    LongStream named = numbers("in style (\\d+)", text);
    return trial(LongStream.concat(LongStream.range(0, 4), named)).play(Step.parseAll(text));
  }

  private static LongStream numbers(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().mapToLong(it -> parseLong(it.group(1)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void drawnHistoriesFitTheModel(long seed) throws IOException {
    for (Path bug : open()) {
      assumeFalse(numbers("seed (\\d+)", Files.readString(bug)).anyMatch(it -> it == seed));
    }
    check(seed);
  }

  static IntStream cores() {
    return IntStream.range(0, Runtime.getRuntime().availableProcessors());
  }

  @ParameterizedTest
  @MethodSource("cores")
  @EnabledIfSystemProperty(named = "minutes", matches = "[0-9]+")
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void freshHistoriesFitTheModel() {
    Instant end = Instant.now().plus(Duration.ofMinutes(Long.getLong("minutes")));
    while (Instant.now().isBefore(end)) {
      check(ThreadLocalRandom.current().nextLong(1L << 40));
    }
  }

  private static void check(long seed) {
    Trial trial = trial(LongStream.of(0, 2 * seed + 1, 2 * seed + 2));
    trial
        .play(Draw.history(seed))
        .map(trial::shrink)
        .ifPresent(failure -> {
          throw new AssertionError("-Dseed=" + seed + " fails:\n" + failure, failure.cause());
        });
  }

  private static Trial trial(LongStream styles) {
    return new Trial(founding, scratch, styles.mapToObj(Style::new).toList());
  }
}
