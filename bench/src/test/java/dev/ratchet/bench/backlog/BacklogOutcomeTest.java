package dev.ratchet.bench.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.bench.history.Event;
import dev.ratchet.bench.history.History;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Hospital;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogOutcomeTest {
  private final Hospital hospital = new Hospital(1, 2000);
  private final Backlog backlog = new Backlog(20_000, true, 1_800_000_000_000_000L);
  private final BacklogWrites writes = new BacklogWrites(hospital, backlog);

  @Test
  void eachDeviceIsAddedOnceAndThenDeletedAtMostOnce() {
    Map<Key, Long> devices = new HashMap<>();
    for (long index = 0; index < backlog.changes(); index++) {
      BacklogWrites.Write write = writes.at(index);
      if (write.key().kind() == Key.Kind.DEVICE) {
        assertThat(devices.put(write.key(), write.value()))
            .isEqualTo(write.value() == Key.PRESENT ? null : Key.PRESENT);
      }
    }
    assertThat(devices).hasSize(3000);
    assertThat(devices.values()).filteredOn(value -> value == Key.ABSENT).hasSize(2000);
  }

  @Test
  void aReplicaThatLacksTheLastWritesIsFoundOutForEachKind() {
    assertThat(violationsAfter(backlog.changes())).isEmpty();
    assertThat(violationsAfter(backlog.changes() - 20))
        .anyMatch(text -> text.startsWith("password"))
        .anyMatch(text -> text.matches("cover.* but is present"))
        .anyMatch(text -> text.matches("cover.* but is absent"))
        .anyMatch(text -> text.matches("device.* but is present"))
        .anyMatch(text -> text.matches("device.* but is absent"));
  }

  @Test
  void onlyEarlierWritesOfItsOwnKeysAreOverwritten() {
    Key own = writes.at(0).key();
    Event earlier = new Event(1, own, Event.Type.SAVED, 1, backlog.madeMicros() - 1);
    Event later = new Event(1, own, Event.Type.SAVED, 2, backlog.madeMicros() + 1);
    Event other = new Event(1, new Key(Key.Kind.DEVICE, 7), Event.Type.SAVED, Key.ABSENT, 0);
    History history = new History(List.of(other, earlier, later), List.of(), List.of());

    assertThat(new BacklogOutcome(hospital, backlog).withoutOverwritten(history).events())
        .containsExactly(other, later);
  }

  @Test
  void aReplacedMembershipMayBeReadOnlyUntilTheNewOneHasBeen() {
    Map<Key, Long> left = new HashMap<>();
    for (long index = 0; index < backlog.changes(); index++) {
      left.put(writes.at(index).key(), writes.at(index).value());
    }
    Key cover = writes.at(1).key();
    long due = left.getOrDefault(cover, Key.ABSENT);
    long old = due == Key.PRESENT ? Key.ABSENT : Key.PRESENT;
    List<Event> reads =
        Stream.of(old, due, old)
            .map(value -> new Event(1, cover, Event.Type.READ, value, backlog.madeMicros() + 1))
            .toList();
    History history = new History(reads, List.of(), List.of());

    assertThat(new BacklogOutcome(hospital, backlog).withoutOverwritten(history).events())
        .isEqualTo(reads.subList(1, 3));
  }

  @Test
  void aBacklogDatedBeforeAnotherLosesEachPasswordByStampAndByVersion() {
    Backlog older = new Backlog(5000, true, backlog.madeMicros() - 1000).before(backlog.changes());
    BacklogWrites olderWrites = new BacklogWrites(hospital, older);
    BacklogWrites.Write last = olderWrites.at(older.changes() - 1);
    BacklogWrites.Write first = writes.at(0);

    assertThat(last.micros()).isLessThan(first.value());
    assertThat(new BacklogPast(hospital, older, olderWrites).stampOf(last))
        .isLessThan(new BacklogPast(hospital, backlog, writes).stampOf(first));
  }

  private List<String> violationsAfter(long applied) {
    Map<Key, Long> replica = new HashMap<>();
    for (long index = 0; index < applied; index++) {
      replica.put(writes.at(index).key(), writes.at(index).value());
    }
    replica.values().removeIf(value -> value == Key.ABSENT);
    BacklogOutcome outcome = new BacklogOutcome(hospital, backlog);
    replica.forEach(outcome::found);
    return outcome.verdict(Set.of()).violations();
  }
}
