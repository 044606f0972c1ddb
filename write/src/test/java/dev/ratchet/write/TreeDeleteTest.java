package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.directory.migrate.OldTreeDeletes;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.PermissiveGuard;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tree delete of several steps can stop after any of them, and no reader sees them. */
class TreeDeleteTest {
  private static final String TOP = "ou=top,o=h";
  private static final String DEEP_PERSON = "uid=deep,ou=f," + TOP;
  private static final WriteOptions TREE = new WriteOptions(null, false, false, false, true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyStepShowsAllOfItDone(boolean inBulk, @TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder)) {
      List<Dn> names = growWithReferences(server);
      try (WritableStore other = new WritableStore(folder, 2, server)) {
        assertThat(other.values(NURSES, "member")).hasSize(3);
        long polled = other.entry(NURSES).usnChanged();
        int before = server.core.journal().size();
        assertThat(server.start(delete(TOP), TREE).join().saved()).isTrue();
        List<Change> steps = server.core.journal().subList(before, server.core.journal().size());
        assertThat(steps).hasSize(4);
        assertThat(steps.getFirst().payload()).hasSizeLessThan(100);

        for (Change step : steps) {
          if (inBulk) {
            Blocks.apply(other.directory, List.of(step), 1);
          } else {
            other.directory.apply(other.directory.appliedUsn() + 1, List.of(step)).join();
          }
          assertGone(other, names);
          assertThat(other.entry(NURSES).usnChanged()).isGreaterThan(polled);
        }
        assertThat(new RecycleBin(other.directory).newest(_ -> true, Integer.MAX_VALUE).items())
            .hasSize(names.size())
            .allMatch(item -> item.deletion().stamp().equals(steps.getFirst().stamp()));
      }
    }
  }

  @Test
  void anotherServerFinishesOneWhoseServerHasStopped(@TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder);
        WritableStore other = new WritableStore(folder, 2, server)) {
      List<Dn> names = growWithReferences(server);
      long top = server.entry(TOP).id();
      long checks = server.core.checks();
      server.core.hold();
      var result = server.start(delete(TOP), TREE);
      server.core.awaitCheck(checks + 1);
      var moveOut = server.start(rename(DEEP_PERSON, "uid=out", "o=h"));
      server.core.witnessed = false;
      server.core.release();
      assertThat(result.join().saved()).isTrue();
      assertThat(moveOut.join().saved()).isFalse();
      assertGone(server, names);

      other.core.pull(server.core);
      try (WritableStore restarted = new WritableStore(folder, 3, other)) {
        assertGone(restarted, names);
      }
      assertThat(other.code(unit(TOP))).isEqualTo(51);
      assertThat(other.code(unit("ou=new," + TOP))).isEqualTo(32);
      assertThat(other.code(modify(NURSES, "add: member|member: " + DEEP_PERSON))).isEqualTo(51);
      other.writer.treeDeletes().takeOverStalled().join();
      assertThat(other.directory.getEvenIfHidden(top)).isNotNull();
      other.writer.treeDeletes().takeOverStalled().join();
      server.core.pull(other.core);
      assertThat(server.directory.getEvenIfHidden(top)).isNull();
      assertGone(server, names);

      assertThat(other.undelete(TOP, top).join().saved()).isTrue();
      other.save(unit("ou=new," + TOP));
      try (WritableStore restarted = new WritableStore(folder, 4, other)) {
        assertThat(restarted.directory.children(top, 10)).hasSize(1);
        assertThat(restarted.entry("ou=new," + TOP)).isNotNull();
      }
    }
  }

  @Test
  void whatAnotherSiteAddedMeanwhileIsAnOrphan(@TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder);
        WritableStore other = new WritableStore(folder, 2, server)) {
      grow(server);
      other.core.pull(server.core);
      other.save(person("uid=late," + TOP));
      assertThat(server.start(delete(TOP), TREE).join().saved()).isTrue();
      other.core.pull(server.core);
      server.core.pull(other.core);
      assertThat(List.of(server, other))
          .allMatch(each -> each.entry("uid=late,cn=LostAndFound,o=h") != null);
    }
  }

  @Test
  void oneEntryThatMayNotBeDeletedKeepsAll(@TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder)) {
      List<Dn> names = grow(server);
      WriteGuard guard =
          new PermissiveGuard() {
            @Override
            public void allow(Entry target) throws LDAPException {
              if (target.dn().equals(names.getLast())) {
                throw new LDAPException(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
              }
            }
          };
      WriteResult result = server.writer.write(server.parse(delete(TOP)), TREE, guard).join();
      assertThat(result.code()).isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
      assertThat(names).allMatch(dn -> server.directory.get(dn) != null);
    }
  }

  @Test
  void itWaitsOnceForTheWritesBeforeItAndRefusesLaterOnes(@TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder)) {
      List<Dn> names = grow(server);
      server.save(unit("ou=kept," + TOP), person("uid=kept,ou=kept," + TOP));
      server.core.hold();
      long checks = server.core.checks();
      var earlier =
          List.of(
              server.start(person("uid=new,ou=a,ou=a," + TOP)),
              server.start(rename("ou=kept," + TOP, "ou=kept", "o=h")),
              server.start(rename("ou=lab,o=h", "ou=lab", "ou=f," + TOP)));
      server.core.awaitCheck(checks + 3);
      var result = server.start(delete(TOP), TREE);
      server.core.awaitCheck(checks + 4);

      var later = server.start(person("uid=later,ou=b," + TOP));
      server.core.awaitCheck(checks + 5);
      server.core.release();

      assertThat(later.join().code()).isEqualTo(ResultCode.BUSY);
      assertThat(earlier).allMatch(write -> write.join().saved());
      assertThat(result.join().saved()).isTrue();
      assertThat(names).allMatch(dn -> server.directory.get(dn) == null);
      assertThat(server.entry("uid=kept,ou=kept,o=h")).isNotNull();
      assertThat(server.directory.get(EntryId.LOST_AND_FOUND)).as("orphans").isNull();
    }
  }

  @Test
  void itSparesAnEntryThatCameDuringItsFirstListingAndLeftDuringTheSecond(@TempDir Path folder)
      throws Exception {
    try (WritableStore server = new WritableStore(folder)) {
      grow(server);
      server.core.hold();
      long checks = server.core.checks();
      var added = server.start(person("uid=new," + TOP));
      server.core.awaitCheck(checks + 1);
      var result = server.start(delete(TOP), TREE);
      server.core.awaitCheck(checks + 2);
      synchronized (server.core) {
        server.core.release();
        server.core.hold();
        Name outside = new Name(EntryId.BASE, "uid=new", "uid=new");
        server.core.originate(
            new Op.Rename(server.entry("uid=new," + TOP).id(), outside, List.of()));
      }
      server.core.awaitCheck(checks + 3);
      server.core.release();

      assertThat(List.of(added, result)).allMatch(write -> write.join().saved());
      assertThat(server.directory.get(Dn.of("uid=new,o=h"))).isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"live", "bulk", "mount"})
  void anUndeleteCancelsTheStepsThatItHasNotSeen(String way, @TempDir Path folder)
      throws Exception {
    try (WritableStore server = new WritableStore(folder);
        WritableStore other = new WritableStore(folder, 2, server)) {
      grow(server);
      server.save(person(DEEP_PERSON), modify(NURSES, "add: member|member: " + DEEP_PERSON));
      List<Entry> back = Stream.of(TOP, "ou=f," + TOP, DEEP_PERSON).map(server::entry).toList();
      hideOnly(server);
      other.core.pull(server.core);
      finish(other);
      other.directory.tidy();
      for (Entry entry : back) {
        assertThat(other.undelete(entry.dn().toString(), entry.id()).join().saved()).isTrue();
      }
      other.directory.tidy();
      other.save(modify(DEEP_PERSON, "replace: mail|mail: back@h"));
      int known = server.core.journal().size();
      server.core.pass(60_000);
      finish(server);

      List<Change> late = server.core.journal().subList(known, server.core.journal().size());
      switch (way) {
        case "live" -> other.core.pull(server.core);
        case "bulk" -> Blocks.apply(other.directory, late, 1);
        default -> Transfers.mountAll(server.directory, other.directory);
      }
      server.core.pull(other.core);

      for (WritableStore each : List.of(server, other)) {
        Directory directory = each.directory;
        for (Runnable upkeep : List.<Runnable>of(() -> {}, directory::flush, directory::tidy)) {
          upkeep.run();
          assertThat(back).allMatch(entry -> directory.get(entry.dn()) != null);
          assertThat(each.values(NURSES, "member")).contains(DEEP_PERSON);
          assertThat(
                  directory.holding(directory.schema().type("mail"), "back@h".getBytes(UTF_8), 2))
              .hasSize(1);
          assertThat(each.entry("ou=a," + TOP)).isNull();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesThatItHadNotSeenChangeNothingOfWhatItDeletes(boolean mounted, @TempDir Path folder)
      throws Exception {
    try (WritableStore server = new WritableStore(folder);
        WritableStore other = new WritableStore(folder, 2, server)) {
      grow(server);
      // They give the list more runs than one key holds.
      for (int i = 0; i < 70; i++) {
        server.save(person("uid=in" + i + "," + TOP), person("uid=out" + i + ",o=h"));
      }
      server.save(person(DEEP_PERSON));
      long leaver = server.entry(DEEP_PERSON).id();
      other.core.pull(server.core);
      other.save(rename(DEEP_PERSON, "uid=deep", "o=h"), rename(BOB, "uid=bob", "ou=a," + TOP));
      hideOnly(server);
      if (mounted) {
        Transfers.mountAll(server.directory, other.directory);
      } else {
        other.core.pull(server.core);
      }
      assertThat(other.directory.get(leaver)).isNull();

      try (WritableStore restarted = new WritableStore(folder, 3, other)) {
        assertThat(restarted.directory.get(leaver)).isNull();
      }
      server.core.pull(other.core);
      assertThat(server.directory.get(leaver)).isNull();
      finish(server);
      assertThat(new RecycleBin(server.directory).get(leaver)).isNotNull();
      assertThat(server.directory.children(EntryId.LOST_AND_FOUND, 10))
          .containsExactly(server.entry("uid=bob,cn=LostAndFound,o=h").id());
    }
  }

  @Test
  void anotherDeleteOfTheTopNeitherEndsItNorLetsAnUndeleteThrough(@TempDir Path folder)
      throws Exception {
    try (WritableStore server = new WritableStore(folder);
        WritableStore other = new WritableStore(folder, 2, server)) {
      grow(server);
      long top = server.entry(TOP).id();
      long unit = server.entry("ou=a," + TOP).id();
      other.core.pull(server.core);
      server.save(person(DEEP_PERSON));
      long unseen = server.entry(DEEP_PERSON).id();
      assertThat(other.start(delete(TOP), TREE).join().saved()).isTrue();
      hideOnly(server);

      server.core.pull(other.core);
      assertThat(server.directory.get(unseen)).isNull();
      assertThat(server.undelete(TOP, top).join().code()).isEqualTo(ResultCode.BUSY);
      finish(server);
      assertThat(other.undelete(TOP, top).join().saved()).isTrue();
      assertThat(other.undelete("ou=a," + TOP, unit).join().saved()).isTrue();
      server.core.pull(other.core);

      RecycleBin bin = new RecycleBin(server.directory);
      assertThat(List.of(top, unit, unseen)).allMatch(id -> bin.get(id) != null);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FOURTH, Format.FIFTH})
  void itStaysEndedOnceItsTopIsPurged(int format, @TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder)) {
      server.core.format = format;
      grow(server);
      assertThat(server.start(delete(TOP), TREE).join().saved()).isTrue();
      server.purge();

      try (WritableStore restarted = new WritableStore(folder, 2, server)) {
        assertThat(restarted.directory.published().anomalies().hidden().unended()).isEmpty();
      }
    }
  }

  @Test
  void itsStepsNameTheProxyOfTheRequest(@TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder)) {
      grow(server);
      long portal = server.entry(BOB).id();
      WriteGuard guard =
          new PermissiveGuard() {
            @Override
            public long proxy() {
              return portal;
            }
          };
      int before = server.core.journal().size();
      assertThat(server.writer.write(server.parse(delete(TOP)), TREE, guard).join().saved())
          .isTrue();

      assertThat(server.core.journal().stream().skip(before))
          .hasSize(4)
          .allMatch(
              step -> Payload.provenance(step.payload(), new PlainOp()).author().proxy() == portal);
    }
  }

  /** The server loses its witness before the first step. */
  @Test
  void oneOfFormat4IsFoundUnfinishedUntilItsLastStep(@TempDir Path folder) throws Exception {
    try (WritableStore server = new WritableStore(folder)) {
      List<Dn> names = grow(server);
      OldTreeDeletes inJournal = new OldTreeDeletes(server.directory.published());
      int before = server.core.journal().size();
      server.core.format = Format.FOURTH;
      hideOnly(server);
      server.core.journal().stream().skip(before).forEach(inJournal::journaled);
      assertThat(List.of(inJournal, new OldTreeDeletes(server.directory.published())))
          .allMatch(OldTreeDeletes::anyUnfinished);

      // One that only arrives later is carried out by today's steps.
      server.core.format = Format.NEWEST;
      finish(server);
      server.core.journal().stream().skip(before).forEach(inJournal::journaled);
      assertThat(List.of(inJournal, new OldTreeDeletes(server.directory.published())))
          .noneMatch(OldTreeDeletes::anyUnfinished);
      assertThat(names).allMatch(dn -> server.directory.get(dn) == null);
    }
  }

  private static void hideOnly(WritableStore server) throws InterruptedException {
    long checks = server.core.checks();
    server.core.hold();
    var result = server.start(delete(TOP), TREE);
    server.core.awaitCheck(checks + 1);
    server.core.witnessed = false;
    server.core.release();
    assertThat(result.join().saved()).isTrue();
    server.core.witnessed = true;
  }

  private static void finish(WritableStore server) {
    server.writer.treeDeletes().takeOverStalled().join();
    server.writer.treeDeletes().takeOverStalled().join();
    assertThat(new RecycleBin(server.directory).isFilling()).isFalse();
  }

  /** A person and a group in the tree, which others name in each form. */
  private static List<Dn> growWithReferences(WritableStore server) {
    String early = "uid=early," + TOP;
    String group = "cn=g," + TOP;
    server.save(modify(NURSES, "add: member|member: " + early));
    List<Dn> names = new ArrayList<>(grow(server));
    server.save(
        person(DEEP_PERSON),
        person(early),
        "dn: " + group + "|objectClass: groupOfNames|cn: g|member: " + BOB,
        modify(
            NURSES, "add: member|member: " + DEEP_PERSON + "|-|add: owner|owner: " + DEEP_PERSON));
    server.core.format = Format.SECOND;
    server.save(modify(CAT, "add: manager|manager: " + early));
    server.core.format = Format.NEWEST;
    Stream.of(DEEP_PERSON, early, group).map(Dn::of).forEach(names::add);
    return names;
  }

  private static void assertGone(WritableStore server, List<Dn> names) {
    Directory directory = server.directory;
    assertThat(names).allMatch(dn -> directory.get(dn) == null);
    assertThat(server.values(NURSES, "member")).containsExactly(ANN);
    assertThat(server.entry(NURSES).members(MemberKind.MEMBER, 10)).hasSize(1);
    assertThat(server.values(NURSES, "owner")).isEmpty();
    assertThat(server.values(CAT, "manager")).isEmpty();
    assertThat(server.values(BOB, "memberOf")).isEmpty();
    assertThat(server.entry(BOB).groups()).isEmpty();
    assertThat(server.values("o=h", "numSubordinates")).containsExactly("4");
    assertThat(directory.holding(directory.schema().type("ou"), "a".getBytes(UTF_8), 10)).isEmpty();
    Cursor all =
        directory.search(server.entry("o=h"), Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    int found = 0;
    while (!all.done()) {
      found += all.next() == null ? 0 : 1;
    }
    assertThat(found).isEqualTo(8);
  }

  /** 9,331 entries: five levels below the top, with six children each. */
  private static List<Dn> grow(WritableStore server) {
    List<String> all = new ArrayList<>();
    List<String> level = List.of(TOP);
    for (int depth = 0; depth <= 5; depth++) {
      server.core.hold();
      var adds =
          level.stream()
              .map(dn -> server.start("dn: " + dn + "|objectClass: organizationalUnit"))
              .toList();
      server.core.release();
      assertThat(adds).allMatch(add -> add.join().saved());
      all.addAll(level);
      level =
          level.stream()
              .flatMap(dn -> "abcdef".chars().mapToObj(c -> "ou=" + (char) c + "," + dn))
              .toList();
    }
    return all.stream().map(Dn::of).toList();
  }
}
