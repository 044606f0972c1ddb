package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.migrate.Migrations;
import dev.ratchet.directory.migrate.Repair;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.RowWatch;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When the repairs of old data are made. */
class RepairsTest {
  private static final String TAGGED = "member;lang-de";

  @AutoClose private WritableStore server;
  private long nurses;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    server = new WritableStore(folder);
    nurses = server.entry(NURSES).id();
  }

  private void receiveOldChange() {
    Edit tagged = new Edit.Replace(TAGGED, List.of(BOB.getBytes(UTF_8)));
    server.core.originate(new Op.Modify(nurses, List.of(tagged)));
  }

  private Repairs ofNewRun() {
    return new Repairs(server.writer, server.directory, server.core);
  }

  private void assertRepaired() {
    assertThat(server.values(NURSES, TAGGED)).isEmpty();
    assertThat(server.values(NURSES, "member")).contains(BOB);
  }

  @Test
  void theSearchForThemReadsNoPerson() throws Exception {
    long bob = server.entry(BOB).id();
    Set<Long> read = new HashSet<>();
    ScopedValue.where(RowWatch.CURRENT, read::add)
        .run(() ->
            Migrations.repairs(new RepairedEntries(server.directory)).forEach(Repair::suspects));
    assertThat(read).contains(nurses).doesNotContain(bob);
  }

  @Test
  void aLaterRunDoesNotLookAgain() throws Exception {
    ofNewRun().advance();
    receiveOldChange();
    ofNewRun().advance();
    assertThat(server.values(NURSES, TAGGED)).containsExactly(BOB);
  }

  @Test
  void theyAreNotDoneWhileOneCannotBeSaved() throws Exception {
    receiveOldChange();
    server.core.witnessed = false;
    ofNewRun().advance();
    server.core.witnessed = true;
    ofNewRun().advance();
    assertRepaired();
  }

  @Test
  void anOldChangeThatArrivesLateIsRepairedToo() throws Exception {
    Repairs repairs = server.writer.chores().repairs;
    repairs.advance();
    repairs.advance();
    receiveOldChange();
    repairs.advance();
    assertRepaired();
  }

  @Test
  void soIsAGroupThatWasInTheBinMeanwhile() throws Exception {
    Repairs repairs = server.writer.chores().repairs;
    receiveOldChange();
    server.save(delete(NURSES));
    repairs.advance();
    assertThat(server.undelete(NURSES, nurses).join().saved()).isTrue();
    repairs.advance();
    assertRepaired();
  }
}
