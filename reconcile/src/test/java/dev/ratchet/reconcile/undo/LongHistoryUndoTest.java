package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.EventText;
import dev.ratchet.history.ValueChange;
import dev.ratchet.security.policy.Caller;
import org.junit.jupiter.api.Test;

/** An entry's history may be larger than the memory that an undo has. */
class LongHistoryUndoTest extends UndoFixture {
  private static final long ROOM = 1 << 20;

  private void publishPhotos(Caller caller) {
    for (int n = 0; n < 20; n++) {
      as(caller, modify(ANN, "replace: jpegPhoto|jpegPhoto: " + n + "x".repeat(100_000)));
    }
  }

  private EntryEvents read() {
    history.catchUp();
    long sinceMillis = EventText.millis(since, 0);
    VoidChanges voids =
        VoidChanges.read(history)
            .after(new UndoSpan(new AuthorFilter(job.id(), ""), sinceMillis, Long.MAX_VALUE));
    EventReader reader =
        new EventReader(history, east.entry(ANN).id(), east.directory, voids, sinceMillis);
    return reader.readWithin(ROOM);
  }

  @Test
  void theValuesOfOtherAttributesAreNotLoaded() {
    as(admin, modify(ANN, "replace: title|title: Nurse"));
    as(job, modify(ANN, "replace: title|title: Bad"));
    publishPhotos(admin);
    assertThat(read().all().stream().flatMap(event -> event.values().stream()))
        .extracting(ValueChange::attribute)
        .containsOnly("title");
    undo();
    assertThat(east.values(ANN, "title")).containsExactly("Nurse");
  }

  @Test
  void theOldestChangesBeforeTheAuthorsGiveWay() {
    publishPhotos(admin);
    begin();
    as(job, modify(ANN, "replace: jpegPhoto|jpegPhoto: Bad"));
    assertThat(read().all()).hasSizeBetween(2, 11);
    undo();
    assertThat(east.values(ANN, "jpegPhoto")).singleElement().asString().startsWith("19x");
  }

  @Test
  void anEntryIsRefusedIfTheChangesThatDecideDoNotFit() {
    publishPhotos(job);
    assertThatThrownBy(this::read).hasMessageContaining("memory");
  }
}
