package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.upkeep.Purges;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ParsedWrite.Original;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers that cannot ask each other never give one entryUUID to two entries. */
class CopyIdentityTest extends TwoStores {
  private Original bob;

  @BeforeEach
  void start() throws Exception {
    bob = new Original(east.entry(BOB).uuid(), east.entry(BOB).id(), false);
    east.save(delete(BOB));
    exchange();
  }

  @Test
  void twoCopiesBecomeOneEntry() throws Exception {
    addCopy(east, BOB, bob);
    addCopy(west, "uid=robert,ou=icu,o=h", bob);
    assertThat(healed(bob.uuid())).hasToString("uid=robert,ou=icu,o=h");
  }

  @Test
  void soDoThoseOfAnotherServersEntry() throws Exception {
    Original foreign = new Original(new UUID(1, 2), EntryId.NONE, false);
    addCopy(west, BOB, foreign);
    addCopy(east, BOB, foreign);
    assertThat(healed(foreign.uuid())).hasToString(BOB);
  }

  @Test
  void aCopyEndsTheEntryThatAnotherServerUndeletes() throws Exception {
    assertThat(west.undelete(BOB, bob.id()).join().saved()).isTrue();
    addCopy(east, BOB, bob);
    assertThat(healed(bob.uuid())).hasToString(BOB);
  }

  @Test
  void aCopyOfAnEntryThatHasYetToArriveIsThatEntry() throws Exception {
    east.save(person(BOB), modify(NURSES, "add: member|member: " + BOB));
    Original recent = new Original(east.entry(BOB).uuid(), east.entry(BOB).id(), true);
    addCopy(west, BOB, recent);
    assertThat(west.values(healed(recent.uuid()), "memberOf")).containsExactly(NURSES);
  }

  @Test
  void aServerThatHasPurgedACopyChoosesTheSameNextKey() throws Exception {
    addCopy(east, BOB, bob);
    long first = east.entry(BOB).id();
    east.save(delete(BOB));
    exchange();
    purge(east.directory, first);

    addCopy(east, BOB, bob);
    addCopy(west, BOB, bob);
    assertThat(healed(bob.uuid()).id()).isNotEqualTo(first);
  }

  @Test
  void copiesOfAConflictsLoserAreALoserAndLeaveItsNameAlone() throws Exception {
    east.save(person(BOB));
    long holder = east.entry(BOB).id();
    String marked = "uid=bob CNF:" + bob.uuid() + ",ou=icu,o=h";
    addCopy(east, marked, bob);
    addCopy(west, marked, bob);

    assertThat(healed(bob.uuid()).conflicted()).isTrue();
    assertThat(west.values(marked, "uid")).containsExactly("bob CNF:" + bob.uuid());
    assertThat(west.entry(BOB).id()).isEqualTo(holder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stays", "is deleted", "is renamed", "gets the name"})
  void aLosersCopyLeavesAWaitingValueToTheNextHolder(String loser) throws Exception {
    String name = "uid=eve,ou=icu,o=h";
    String marked = "uid=eve CNF:" + bob.uuid() + ",ou=icu,o=h";
    save(east, modify(NURSES, "replace: member|member: " + name + "|-|add: owner|owner: " + name));
    addCopy(east, marked, bob);
    addCopy(west, marked, bob);
    exchange();
    switch (loser) {
      case "is deleted" -> save(west, delete(marked));
      case "is renamed" -> save(west, rename(marked, "uid=other", null));
      default -> {}
    }
    save(west, loser.equals("gets the name") ? rename(marked, "uid=eve", null) : person(name));
    exchange();

    for (WritableStore server : List.of(east, west)) {
      assertThat(server.values(NURSES, "member")).containsExactly(name);
      assertThat(server.values(NURSES, "owner")).containsExactly(name);
      assertThat(server.values(name, "memberOf")).containsExactly(NURSES);
    }
  }

  @Test
  void soDoesALoserThatAnEarlierReleaseDeleted() {
    String name = "uid=eve,ou=icu,o=h";
    save(east, person(name));
    Entry loser = east.entry(name);
    east.core.originate(new Op.Delete(loser.id(), EntryId.BASE));
    save(east, modify(NURSES, "replace: member|member: " + name));
    String marked = "uid=eve CNF:" + loser.uuid() + ",ou=icu,o=h";
    assertThat(east.undelete(marked, loser.id()).join().saved()).isTrue();
    save(east, person(name));

    assertThat(east.values(NURSES, "member")).containsExactly(name);
  }

  private static void purge(Directory directory, long id) {
    EntryState state = Tombstone.of(directory, id).state();
    Database database = directory.published().store().database();
    KeyValueBatch batch = new KeyValueBatch();
    Purges.note(database, id, state, batch);
    batch.delete(Family.ENTRIES, Keys.number(id));
    database.base().write(batch);
  }

  private void addCopy(WritableStore server, String dn, Original original) throws Exception {
    east.core.pass(5000);
    west.core.pass(5000);
    List<Attribute> values = List.of(new Attribute("objectClass", "account"));
    var add = ParsedWrite.add(dn, values, server.directory.schema());
    ParsedWrite copy = new ParsedWrite.Add(add.dn(), add.mods(), original);
    assertThat(server.writer.write(copy, WriteOptions.NONE, WriteGuard.NONE).join().message())
        .isEmpty();
    assertThat(server.entry(dn).uuid()).isEqualTo(original.uuid());
  }

  /** The one entry that has it, which is the same on both servers. */
  private Entry healed(UUID uuid) {
    exchange();
    for (WritableStore server : List.of(east, west)) {
      Directory directory = server.directory;
      long[] ward = directory.children(server.entry("ou=icu,o=h").id(), Integer.MAX_VALUE);
      assertThat(Arrays.stream(ward).filter(id -> directory.get(id).uuid().equals(uuid)))
          .hasSize(1);
    }
    for (String attribute : List.of("uid", "objectSid", "createTimestamp", "memberOf")) {
      assertThat(east.values(east.directory.get(uuid), attribute))
          .isEqualTo(west.values(west.directory.get(uuid), attribute));
    }
    return west.directory.get(uuid);
  }
}
