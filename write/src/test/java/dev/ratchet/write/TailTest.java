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
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.model.Change;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that meet journaled changes which are not shown yet, from this server or another. */
class TailTest {
  @TempDir Path folder;
  @AutoClose WritableStore server;
  @AutoClose WritableStore other;

  @BeforeEach
  void start() throws Exception {
    server = new WritableStore(folder);
    other = new WritableStore(folder, 2, server);
  }

  @Test
  void incrementsOfOneEntryDoNotWaitForEachOther() {
    WriteOptions read = new WriteOptions(null, true, true, false, false);
    server.core.hold();
    var results =
        IntStream.range(0, 600)
            .mapToObj(_ -> server.start(modify(ANN, "increment: gidNumber|gidNumber: 1"), read))
            .toList();
    assertThat(server.core.journal()).hasSize(600);
    server.core.release();
    for (int i = 0; i < results.size(); i++) {
      assertThat(server.values(results.get(i).join().preRead(), "gidNumber"))
          .containsExactly("" + (50 + i));
      assertThat(server.values(results.get(i).join().postRead(), "gidNumber"))
          .containsExactly("" + (51 + i));
    }
    assertThat(server.values(ANN, "gidNumber")).containsExactly("650");
  }

  @Test
  void writesInFlightSeeAnEarlierChangeThatWasTooLargeForTheTail() {
    String group = "cn=all,o=h";
    String increment = modify(group, "increment: shadowMax|shadowMax: 1");
    server.save(
        "dn: " + group + "|objectClass: posixGroup|objectClass: extensibleObject|shadowMax: 1");
    assertThat(together(increment, increment)).containsOnly(0);
    String members =
        IntStream.range(0, 40_000).mapToObj(i -> "|memberUid: u" + i).collect(Collectors.joining());
    server.save(modify(group, "replace: shadowMax|shadowMax: 100|-|add: memberUid" + members));

    assertThat(together(modify(group, "add: description|description: all"), increment))
        .containsOnly(0);

    assertThat(server.values(group, "shadowMax")).containsExactly("101");
  }

  @Test
  void aWriteThatReliesOnAnotherEntrySeesItsUnshownChange() {
    WriteOptions relies = WriteOptions.ifUnchanged(List.of(server.directory.get(Dn.of(ANN))));
    server.core.hold();
    var change = server.start(modify(ANN, "increment: gidNumber|gidNumber: 1"), WriteOptions.NONE);
    var delete = server.start(delete(BOB), relies);
    server.core.release();
    assertThat(change.join().saved()).isTrue();
    assertThat(delete.join().code()).isEqualTo(ResultCode.ASSERTION_FAILED);

    relies = WriteOptions.ifUnchanged(List.of(server.directory.get(Dn.of(ANN))));
    assertThat(server.start(delete(BOB), relies).join().saved()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"changetype: modify|add: member", "objectClass: groupOfNames"})
  void aDeleteOfAnUnchangedEntrySeesItsNewMembershipShownOrNot(String kind)
      throws InterruptedException {
    String group = kind.startsWith("changetype") ? NURSES : "cn=new,o=h";
    WriteOptions relies = WriteOptions.ifUnchanged(List.of(server.directory.get(Dn.of(CAT))));
    server.core.hold();
    long checks = server.core.checks();
    var join = server.start("dn: %s|%s|member: %s".formatted(group, kind, CAT), WriteOptions.NONE);
    server.core.awaitCheck(checks + 1);
    var delete = server.start(delete(CAT), relies);
    server.core.awaitCheck(checks + 2);
    server.core.release();

    assertThat(join.join().saved()).isTrue();
    assertThat(delete.join().code()).isEqualTo(ResultCode.ASSERTION_FAILED);
    assertThat(server.start(delete(CAT), relies).join().code())
        .isEqualTo(ResultCode.ASSERTION_FAILED);
    relies = WriteOptions.ifUnchanged(List.of(server.directory.get(Dn.of(CAT))));
    assertThat(server.start(delete(CAT), relies).join().saved()).isTrue();
  }

  @Test
  void aWriteThatMeansAnEntryByItsNameSeesItsUnshownRename() {
    Dn ann = Dn.of(ANN);
    WriteOptions means = WriteOptions.ifStillNamed(Map.of(server.directory.get(ann).id(), ann));
    server.core.hold();
    var rename = server.start(rename(ANN, "uid=married", null), WriteOptions.NONE);
    var write = server.start(modify(BOB, "replace: seeAlso|seeAlso: " + ANN), means);
    server.core.release();
    assertThat(rename.join().saved()).isTrue();
    assertThat(write.join().code()).isEqualTo(ResultCode.ASSERTION_FAILED);
  }

  @Test
  void noIncrementIsLostWhileTheTailIsAppliedAndTrimmed() {
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      for (int i = 0; i < 2000; i++) {
        threads.execute(() -> server.save(modify(ANN, "increment: gidNumber|gidNumber: 1")));
      }
    }
    assertThat(server.values(ANN, "gidNumber")).containsExactly("2050");
  }

  @Test
  void memberEditsSeeThoseInFlight() {
    String add = modify(NURSES, "add: member|member: " + BOB);
    String remove = modify(NURSES, "delete: member|member: " + BOB);
    assertThat(
            together(
                add,
                add,
                remove,
                remove,
                add,
                modify(NURSES, "delete: member|member: " + ANN),
                remove,
                modify(NURSES, "replace: member|member: " + CAT)))
        .containsExactly(0, 20, 0, 16, 0, 0, 65, 0);
    assertThat(server.values(NURSES, "member")).containsExactly(CAT);
  }

  /** Seeded edits, all in flight at once, against a plain set. */
  @Test
  void memberEditsAgreeWithASet() throws InterruptedException {
    List<String> people = List.of(ANN, BOB, CAT, "cn=nobody", "cn=nobody else");
    Set<String> expected = new HashSet<>(Set.of(ANN));
    Random random = new Random(7);
    for (int i = 0; i < 600; i++) {
      if (i % 10 == 0) {
        server.core.release();
        assertThat(server.values(NURSES, "member"))
            .map(String::toLowerCase)
            .containsExactlyInAnyOrderElementsOf(expected);
        server.core.hold();
      }
      Set<String> next = new HashSet<>(expected);
      StringBuilder mods = new StringBuilder();
      boolean valid = true;
      for (int mod = random.nextInt(3); mod >= 0; mod--) {
        String kind = List.of("add", "delete", "replace").get(random.nextInt(3));
        mods.append(kind).append(": member|");
        if (kind.equals("replace")) {
          next.clear();
        }
        int first = random.nextInt(people.size());
        for (String person :
            people.subList(first, Math.min(people.size(), first + 1 + random.nextInt(2)))) {
          valid &= kind.equals("delete") ? next.remove(person) : next.add(person);
          mods.append("member: ")
              .append(random.nextInt(4) == 0 ? person.toUpperCase(Locale.ROOT) : person)
              .append('|');
        }
        mods.append(mod > 0 ? "-|" : "-");
      }
      valid &= !next.isEmpty();
      int journaled = server.core.journal().size();
      long checks = server.core.checks();
      var _ = server.start(modify(NURSES, mods.toString()));
      server.core.awaitCheck(checks + 1);
      assertThat(server.core.journal())
          .as("%s on %s", mods, expected)
          .hasSize(journaled + (valid ? 1 : 0));
      expected = valid ? next : expected;
    }
    server.core.release();
  }

  @Test
  void aRefusalThatRestsOnTheTailWaitsUntilItIsShown() {
    server.core.hold();
    var results =
        Stream.of(
                person("uid=x,o=h"),
                person("uid=x,o=h"),
                modify(BOB, "add: mail|mail: b@h"),
                modify(BOB, "add: mail|mail: b@h"))
            .map(server::start)
            .toList();
    assertThat(results).noneMatch(CompletableFuture::isDone);
    server.core.release();
    assertThat(results)
        .extracting(result -> result.join().code().intValue())
        .containsExactly(0, 68, 0, 20);
  }

  @Test
  void theTreeStaysWhole() {
    assertThat(together(unit("ou=a,o=h"), unit("ou=b,ou=a,o=h"))).containsExactly(0, 0);
    assertThat(together(unit("ou=c," + BOB), delete(BOB))).containsExactly(0, 66);
    assertThat(together(delete(CAT), unit("ou=c," + CAT), modify(CAT, "replace: sn|sn: x")))
        .containsExactly(0, 32, 32);
    assertThat(
            together(
                rename("ou=a,o=h", "ou=a", "ou=lab,o=h"),
                rename("ou=lab,o=h", "ou=lab", "ou=b,ou=a,o=h")))
        .containsExactly(0, 32);
    assertThat(server.entry("cn=LostAndFound,o=h")).isNull();
  }

  /** One server's own writes never need the rules that repair a partition. */
  @Test
  void racingWritesLeaveNoConflictOrphanOrClash() {
    AtomicInteger saved = new AtomicInteger();
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      for (int i = 0; i < 2000; i++) {
        Random random = new Random(i * 0x9E3779B9L);
        threads.execute(() -> {
          server.core.hold();
          var result =
              server.start(
                  randomWrite(random),
                  new WriteOptions(null, false, false, false, random.nextInt(4) == 0));

          while (!result.isDone()) {
            LockSupport.parkNanos(200_000);
            server.core.release();
          }
          saved.addAndGet(result.join().saved() ? 1 : 0);
        });
      }
    }
    assertThat(saved.get()).isGreaterThan(100).isEqualTo(server.core.journal().size());
    for (Change change : server.core.journal()) {
      other.directory.apply(other.directory.appliedUsn() + 1, List.of(change)).join();
      assertThat(ConflictReport.conflicts(other.directory)).isEmpty();
      assertThat(ConflictReport.orphans(other.directory)).isEmpty();
      assertThat(ConflictReport.numberClashes(other.directory)).isEmpty();
    }
  }

  private static String randomWrite(Random random) {
    String dn = "cn=" + random.nextInt(3) + "," + randomParent(random);
    return switch (random.nextInt(5)) {
      case 0, 1 -> "dn: " + dn + "|objectClass: posixGroup|gidNumber: " + random.nextInt(30);
      case 2 -> delete(dn);
      case 3 -> modify(dn, "replace: gidNumber|gidNumber: " + random.nextInt(30));
      default -> rename(dn, "cn=" + random.nextInt(3), randomParent(random));
    };
  }

  private static String randomParent(Random random) {
    return random.nextBoolean() ? "o=h" : "cn=" + random.nextInt(3) + "," + randomParent(random);
  }

  @Test
  void numbersInFlightAreTaken() {
    String group = ",o=h|objectClass: posixGroup";
    assertThat(
            together(
                "dn: cn=a" + group + "|gidNumber: 100000001",
                "dn: cn=b" + group + "|gidNumber: 100000001",
                "dn: cn=c" + group))
        .containsExactly(0, 19, 0);
    assertThat(server.values("cn=c,o=h", "gidNumber")).containsExactly("100000002");
  }

  @Test
  void aWriteBeatsAnUnshownChangeFromAFasterClock() {
    other.core.pass(Duration.ofDays(1).toMillis());
    other.save(modify(BOB, "replace: sn|sn: Ahead"), modify(NURSES, "add: member|member: " + BOB));
    server.core.hold();
    server.core.pull(other.core);
    assertThat(
            together(
                modify(BOB, "replace: sn|sn: Later"),
                modify(NURSES, "delete: member|member: " + BOB)))
        .containsExactly(0, 0);
    other.core.pull(server.core);
    for (WritableStore each : List.of(server, other)) {
      assertThat(each.values(BOB, "sn")).containsExactly("Later");
      assertThat(each.values(NURSES, "member")).containsExactly(ANN);
    }
  }

  @Test
  void anUnshownLoserChangesNothing() {
    other.save(modify(BOB, "replace: sn|sn: Old"), modify(NURSES, "add: member|member: " + BOB));
    server.core.pass(1000);
    server.save(
        modify(BOB, "replace: sn|sn: New"),
        modify(NURSES, "add: member|member: " + BOB),
        modify(NURSES, "delete: member|member: " + BOB));
    server.core.hold();
    server.core.pull(other.core);
    assertThat(
            together(
                modify(BOB, "add: sn|sn: New"), modify(NURSES, "delete: member|member: " + BOB)))
        .containsExactly(20, 16);
  }

  @Test
  void theLoserOfANameDoesNotInheritIt() {
    other.save(person("uid=x,o=h"));
    long loser = other.entry("uid=x,o=h").id();
    server.core.pass(1000);
    server.save(person("uid=x,o=h"));
    server.core.pull(other.core);
    server.save(delete("uid=x,o=h"));
    other.core.pull(server.core);
    assertThat(other.entry("uid=x,o=h")).isNull();
    String marked = other.directory.get(loser).dn().toString();
    assertThat(other.entry(marked).conflicted()).isTrue();

    other.save(modify(marked, "replace: sn|sn: Kept"), rename(marked, "uid=x", null));
    assertThat(other.entry("uid=x,o=h").id()).isEqualTo(loser);
    assertThat(other.values("uid=x,o=h", "uid")).containsExactly("x");
  }

  @Test
  void anOrphanCanBeMovedOutOfLostAndFound() {
    other.save(unit("ou=c," + BOB));
    server.save(delete(BOB));
    server.core.pull(other.core);
    assertThat(server.code(unit("ou=d,cn=LostAndFound,o=h"))).isEqualTo(53);
    String orphan =
        server
            .directory
            .get(server.directory.children(EntryId.LOST_AND_FOUND, 1)[0])
            .dn()
            .toString();
    server.save(
        modify(orphan, "add: description|description: found"), rename(orphan, "ou=c", "o=h"));
    assertThat(server.values("ou=c,o=h", "description")).containsExactly("found");
    assertThat(server.entry("cn=LostAndFound,o=h")).isNull();
  }

  /** Submits all before any is shown. */
  private List<Integer> together(String... ldifs) {
    server.core.hold();
    var results = Stream.of(ldifs).map(server::start).toList();
    server.core.release();
    return results.stream().map(result -> result.join().code().intValue()).toList();
  }
}
