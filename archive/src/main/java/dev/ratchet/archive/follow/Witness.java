package dev.ratchet.archive.follow;

import dev.ratchet.archive.wire.Presence;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Tells the servers that wait at their gates which of the archive's changes each must have. */
public final class Witness {
  private interface Call<T> {
    T make(String url) throws IOException;
  }

  private final Servers servers;
  private final Recording recording;
  private final HeldBefore heldBefore;

  public Witness(Servers servers, Recording recording) {
    this.servers = servers;
    this.recording = recording;
    heldBefore = new HeldBefore(recording);
  }

  /** Asks those servers, and all that they name. Returns whether it told any of a loss. */
  public boolean turn(Collection<String> urls) {
    heldBefore.followLine();
    List<Position> heads = recording.heads();
    Map<String, Presence> present = new HashMap<>();
    Set<String> asked = new HashSet<>();
    for (List<String> next = List.copyOf(urls); asked.addAll(next); ) {
      present.putAll(callEach(next, url -> servers.compare(url, heads)));
      next =
          present.values().stream()
              .flatMap(each -> each.adminUrls().stream())
              .filter(url -> !asked.contains(url))
              .distinct()
              .toList();
    }
    present.forEach((url, each) -> {
      if (each.holding().serves()) {
        Set<Position> lacking = new HashSet<>(each.holding().lacking());
        heldBefore.note(url, heads.stream().filter(head -> !lacking.contains(head)).toList());
      }
    });
    heldBefore.saveIfDue();
    return present.values().stream().anyMatch(each -> each.holding().waits()) && testify(present);
  }

  /** The second answers all come after the first, and so after each waiting run began. */
  private boolean testify(Map<String, Presence> first) {
    Timeline timeline =
        recording.started() instanceof Recording.Started last
            ? last.start().timeline()
            : new Timeline(0, 0);
    long millis = recording.latestMillis();
    List<Position> heads = recording.heads();
    Map<String, List<Position>> held = new HashMap<>();
    first.keySet().forEach(url -> held.put(url, heldBefore.of(url)));
    // All get one question, so that what they lack can be compared.
    List<Position> asked =
        Stream.concat(heads.stream(), held.values().stream().flatMap(List::stream))
            .distinct()
            .toList();
    Map<String, Testimony.Holding> second =
        callEach(first.keySet(), url -> servers.compare(url, asked).holding());
    Map<String, Testimony> words = new HashMap<>();
    first.forEach((url, before) -> {
      if (second.get(url) instanceof Testimony.Holding now
          && now.waits()
          && now.run().equals(before.holding().run())) {
        List<Position> unheld =
            Testimony.unheld(now, second.values(), held.getOrDefault(url, List.of()));
        words.put(url, new Testimony(now.run(), timeline, unheld, recording.pools(), millis));
      }
    });
    return callEach(words.keySet(), url -> tell(url, Objects.requireNonNull(words.get(url))))
        .containsValue(true);
  }

  private boolean tell(String url, Testimony testimony) throws IOException {
    servers.testify(url, testimony);
    return !testimony.unheld().isEmpty();
  }

  /** All at once, so that dead lines cost one timeout. Those that fail are left out. */
  private static <T> Map<String, T> callEach(Collection<String> urls, Call<T> call) {
    Map<String, T> answers = new ConcurrentHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String url : urls) {
        threads.execute(() -> {
          try {
            answers.put(url, call.make(url));
          } catch (IOException unreachable) {
            // The next turn asks again.
          }
        });
      }
    }
    return answers;
  }
}
