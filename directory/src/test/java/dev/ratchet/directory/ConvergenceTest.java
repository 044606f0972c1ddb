package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.bytes;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.recycle.OldUndeletes;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Removals;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three servers write at random on few names, exchange changes in different causal orders and batch
 * sizes, and tidy, purge and restart at random. They must end up alike, and at every check each
 * index and each walk must agree with a plain scan. {@code -Dseeds=N} runs more.
 */
@Execution(ExecutionMode.CONCURRENT)
class ConvergenceTest {
  private static final int STEPS = 400;
  private static final List<String> FILTERS =
      List.of(
          "(cn=n1)",
          "(cn=n2*)",
          "(sn=*lue1*)",
          "(sn=*e2)",
          "(sn=*)",
          "(uidNumber>=2)",
          "(&(uidNumber>=1)(uidNumber<=2))",
          "(objectClass=device)",
          "(memberUid=u1)",
          "(|(sn=value0)(&(cn=n0)(objectClass=device)))",
          "(member=cn=n1,dc=x)",
          "(memberOf=cn=n2,dc=x)",
          "(memberOf:1.2.840.113556.1.4.1941:=cn=n0,dc=x)",
          "(member:1.2.840.113556.1.4.1941:=cn=n3,dc=x)",
          "(uSNChanged>=150)",
          "(uSNChanged>=500)",
          "(modifyTimestamp>=20000101000000Z)",
          "(cn=*CNF:*)");

  @TempDir Path temp;
  private Random random;
  private long step;

  /** Odd seeds undelete, which a purge must not race with. */
  private boolean undeletes;

  private final List<Long> deleted = new ArrayList<>();

  private final class Server {
    final RunId run;
    final Path path;
    final List<Change> journal = new ArrayList<>();
    final Set<Stamp> held = new HashSet<>();
    Fixture store;

    Server(int number) {
      run = new RunId(number, (number + 1L) << 40);
      path = temp.resolve("s" + number);
    }

    /**
     * Only the first server purges tombstones, and does so at once. The second's pulls are long.
     */
    void open() throws IOException {
      InstantSource ahead = InstantSource.offset(InstantSource.system(), Duration.ofDays(1));
      store =
          new Fixture(
              path,
              run.high() == 0 && !undeletes
                  ? Fixture.SETTINGS.withClock(ahead).withTombstoneLifetime(Duration.ofDays(-1))
                  : Fixture.SETTINGS.withPortionBytes(run.high() == 1 ? 1500 : 1 << 20));
    }

    void take(List<Change> changes) {
      take(changes, false);
    }

    void take(List<Change> changes, boolean inBulk) {
      changes.forEach(change -> held.add(change.stamp()));
      journal.addAll(changes);
      if (inBulk) {
        store.applyInBulk(changes);
      } else {
        store.apply(changes);
      }
    }

    void pull(Server source) {
      List<Change> missing =
          source.journal.stream()
              .filter(change -> !change.control() && !held.contains(change.stamp()))
              .toList();
      for (int from = 0, to; from < missing.size(); from = to) {
        to = Math.min(missing.size(), from + 1 + random.nextInt(30));
        take(missing.subList(from, to), run.high() == 1);
      }
    }

    void crash() throws IOException {
      store.close();
      open();
      assertThat(store.directory.reachedUsn()).isLessThanOrEqualTo(journal.size());
      for (int from = (int) store.directory.appliedUsn(), to; from < journal.size(); from = to) {
        to = Math.min(journal.size(), from + 1 + random.nextInt(200));
        store.apply(List.copyOf(journal.subList(from, to)));
      }
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void serversEndUpAlike(long seed) throws IOException {
    random = new Random(seed);
    undeletes = seed % 2 == 1;
    List<Server> servers = new ArrayList<>(List.of(new Server(0), new Server(1), new Server(2)));
    try (Fixture founder =
        Fixture.of(
            temp.resolve("founder"),
            "cn=n0,dc=x|member=cn=n1,dc=x|memberUid=u1",
            "cn=n1,dc=x|sn=value1",
            "cn=n2,cn=n1,dc=x")) {
      for (Server server : servers) {
        founder.directory.checkpoint(server.path);
        server.open();
      }
    }
    try {
      for (step = 1; step <= STEPS; step++) {
        Collections.shuffle(servers, random);
        act(servers.get(0), servers.get(1));
      }
      pullAll(servers);
      for (long id : undeletes ? deleted : List.<Long>of()) {
        if (Tombstone.of(servers.getLast().store.directory, id) instanceof Tombstone kept) {
          write(servers.getLast(), 20 + step++, kept.undeletion(kept.name()));
        }
      }
      pullAll(servers);
      servers.getFirst().store.directory.tidy();
      for (Server server : servers) {
        checkReads(server.store);
        assertThat(server.store.dump()).isEqualTo(servers.getFirst().store.dump());
        assertThat(server.store.digest()).isEqualTo(servers.getFirst().store.digest());
      }
    } finally {
      servers.forEach(server -> server.store.close());
    }
  }

  private static void pullAll(List<Server> servers) {
    for (int round = 0; round < 2; round++) {
      servers.forEach(server -> servers.forEach(server::pull));
    }
  }

  private void write(Server server, long version, List<Op> ops) {
    Stamp stamp = new Stamp(version, version * 1000, server.run, step);
    server.take(List.of(new Change(stamp, 0, false, Payload.encode(ops))));
  }

  private void act(Server server, Server other) throws IOException {
    int choice = random.nextInt(200);
    if (choice < 10) {
      server.pull(other);
      if (choice < 3) {
        server.crash();
      }
      checkReads(server.store);
    } else if (choice < 18) {
      var before = server.store.dump();
      server.store.directory.tidy();
      assertThat(server.store.dump()).isEqualTo(before);
    } else if (choice == 18) {
      server.store.directory.flush();
    } else if (choice == 19) {
      server.crash();
    } else {
      // Clocks differ, so a later change need not have the higher stamp.
      long version = step + random.nextInt(20);
      Tombstone kept =
          undeletes && choice < 30 && !deleted.isEmpty()
              ? Tombstone.of(server.store.directory, deleted.get(random.nextInt(deleted.size())))
              : null;
      write(
          server,
          version,
          kept == null
              ? List.of(op(server))
              : OldUndeletes.of(kept, version % 2 == 0 ? Format.FOURTH : Format.FIFTH));
    }
  }

  private Op op(Server server) {
    List<Entry> entries =
        server.store.all().stream().filter(entry -> entry.id() != EntryId.LOST_AND_FOUND).toList();
    Entry entry = entries.get(random.nextInt(entries.size()));
    Entry other =
        random.nextInt(4) == 0 ? entries.getFirst() : entries.get(random.nextInt(entries.size()));
    String rdn = "cn=n" + random.nextInt(4);
    int choice = entry.id() == EntryId.BASE ? 0 : random.nextInt(20);
    if (choice < 4) {
      return Fixture.add(EntryId.created(server.run, step), other.id(), rdn, edit(other));
    } else if (choice < 9 && !other.isWithin(entry.id())) {
      return Fixture.rename(entry.id(), other.id(), rdn);
    } else if (choice < 11 && !entry.hasChildren()) {
      deleted.add(entry.id());
      return new Op.Delete(entry.id(), random.nextInt(4) == 0 ? null : other.id());
    } else if (choice < 13 && entry.conflicted()) {
      return new Op.Mark(entry.id(), entry.nameStamp());
    }
    if (choice == 13) {
      return new Op.Vacate(entry.id(), Removals.hash(bytes(rdn + ",dc=x")));
    }
    return Fixture.modify(entry.id(), choice < 17 ? valueEdit() : edit(other));
  }

  private Edit valueEdit() {
    int n = random.nextInt(4);
    return switch (random.nextInt(4)) {
      case 0 -> set("cn", "n" + n);
      case 1 -> new Edit.Value("cn", bytes("n" + n), random.nextBoolean());
      default ->
          new Edit.Value(
              "sn", bytes((random.nextBoolean() ? "value" : "VALUE") + n), random.nextBoolean());
    };
  }

  private Edit edit(Entry other) {
    int n = random.nextInt(4);
    boolean present = random.nextInt(3) > 0;
    return switch (random.nextInt(7)) {
      case 0 -> present ? set("sn", "Value" + n, "other" + random.nextInt(3)) : set("sn");
      case 1 -> set("uidNumber", "" + n);
      case 2 ->
          new Edit.Value(
              "objectClass", bytes(List.of("device", "DEVICE", "person", "room").get(n)), present);
      case 3 -> new Edit.MemberName(MemberKind.MEMBER_UID, bytes("u" + n), bytes("u" + n), present);
      case 4 -> Fixture.memberName("cn=n" + n + ",dc=x", present);
      default -> Fixture.member(other.id(), present);
    };
  }

  private void checkReads(Fixture store) {
    List<Entry> all = store.all();
    Set<Long> seen = new HashSet<>(Set.of(EntryId.NONE));
    for (Entry entry : all) {
      assertThat(seen).as("parents come first").contains(entry.parentId());
      assertThat(seen.add(entry.id())).as("%s comes once", entry).isTrue();
      assertThat(store.directory.get(entry.dn()))
          .as("%s by name", entry)
          .extracting(Entry::id)
          .isEqualTo(entry.id());
      if (entry.id() >= EntryId.FIRST_IMPORTED) {
        assertThat(entry.values(Types.CN.attr()))
            .as("%s holds its name", entry)
            .contains(entry.dn().rdn().avas().getFirst().value());
      }
      assertThat(store.directory.get(entry.uuid())).hasToString(entry.dn().toString());
      assertThat(store.directory.children(entry.id(), 1000))
          .containsExactlyInAnyOrder(
              all.stream().filter(e -> e.parentId() == entry.id()).mapToLong(Entry::id).toArray());
    }
    Entry base = all.get(random.nextInt(all.size()));
    assertThat(store.search(base.toString(), Scope.SUBTREE, "(objectClass=*)"))
        .containsExactlyInAnyOrderElementsOf(
            all.stream()
                .filter(entry -> entry.dn().isWithin(base.dn()))
                .map(Entry::toString)
                .toList());
    for (String text : FILTERS) {
      Filter filter = store.filter(text);
      assertThat(store.search(text))
          .as(text)
          .containsExactlyInAnyOrderElementsOf(
              all.stream().filter(filter::matches).map(Entry::toString).toList());
    }
  }
}
