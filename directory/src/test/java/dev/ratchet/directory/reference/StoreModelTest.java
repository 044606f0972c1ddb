package dev.ratchet.directory.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.verify.EntryDigests;
import dev.ratchet.disk.DamagedException;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three real stores with their file journals take random steps, and each answer is compared with a
 * {@link Model}. A seed fixes the steps, though not the timing of the store's own threads.
 *
 * <p>{@code -Dseeds=N} runs more seeds, and {@code -DfirstSeed=N} says where they begin. To cover
 * something new, add a line to {@link #steps}, a filter to {@link Query}, an operation to {@link
 * Workload} and {@link Model}, or a {@link Client}.
 */
@Execution(ExecutionMode.CONCURRENT)
class StoreModelTest {
  private static final int STEPS = 120;

  /** Something that happens to a server, perhaps with another's help. */
  private interface Action {
    void run(ModelledServer server, ModelledServer other) throws IOException;
  }

  private record Step(String name, int weight, Action action) {}

  private final List<Step> steps =
      new ArrayList<>(
          List.of(
              new Step("write", 16, (server, _) -> write(server, 1 + random(3))),
              new Step("write many", 10, (server, _) -> write(server, 20 + random(100))),
              new Step("flood", 1, (server, _) -> write(server, 600)),
              new Step("change an index", 6, (server, _) -> changeIndex(server)),
              new Step("pull", 10, (server, other) -> pull(server, other, 1 + random(700))),
              new Step(
                  "pull in bulk",
                  5,
                  (server, other) -> server.takeInBulk(server.lackingFrom(other))),
              new Step("catch up", 4, this::catchUp),
              new Step("heal", 6, this::heal),
              new Step("tidy", 12, (server, _) -> server.directory().tidy()),
              new Step("write and tidy between pages", 4, (server, _) -> writeBetweenPages(server)),
              new Step("write between polls", 3, (server, _) -> writeBetweenPolls(server)),
              new Step("fold", 4, (server, _) -> fold(server)),
              new Step("merge layers", 4, (server, _) -> mergeLayers(server)),
              new Step("flush", 4, (server, _) -> server.directory().flush()),
              new Step("crash", 2, (server, _) -> server.crash()),
              new Step("re-seed", 1, ModelledServer::reseedFrom),
              new Step("flip a bit", 1, this::flipBit),
              new Step("search", 6, (server, _) -> search(server)),
              new Step("begin paged searches", 6, (server, _) -> beginPagedSearches(server)),
              new Step("turn pages", 12, (server, _) -> turnPages(server)),
              new Step("poll", 4, (server, _) -> poll(server)),
              new Step("read everything", 2, (server, _) -> checkEverything(server))));

  /** What takes other ways than a small change from a neighbour. */
  private final List<Step> unusualSteps =
      List.of(
          new Step("give up a long name", 8, (server, _) -> giveUpLongName(server)),
          new Step("make a large change", 8, (server, _) -> makeLargeChange(server)),
          new Step("heal in turn", 16, this::healInTurn),
          new Step("change the schema", 6, (server, _) -> changeSchema(server)));

  /** These are taken in order, before the random ones. */
  private final List<Step> opening = new ArrayList<>();

  @TempDir Path temp;
  private final List<ModelledServer> servers = new ArrayList<>();
  private final Map<ModelledServer, Client> syncClients = new HashMap<>();
  private final Map<RunId, Long> originUsns = new HashMap<>();
  private final List<String> taken = new ArrayList<>();

  /** Later than the import, which dates its entries by the real clock. */
  private volatile Instant now = Instant.parse("2100-01-01T00:00:00Z");

  private volatile long purgeHorizon;
  private Random random;
  private Workload workload;
  private int people;
  private long purges;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsTheModels(long seed) throws IOException {
    run(seed, false, STEPS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItIsAfterUnusualSteps(long seed) throws IOException {
    steps.addAll(unusualSteps);
    // A mount takes short cuts while there is no conflict, which the usual steps soon make.
    opening.addAll(unusualSteps);
    run(seed, false, STEPS / 3);
  }

  @Test
  void oneServerPurgesOldTombstonesWhileNewOnesAreUndeleted() throws IOException {
    run(Long.getLong("firstSeed", 0), true, STEPS / 4);
  }

  private void run(long seed, boolean expires, int length) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    workload = new Workload(random);
    workload.undeletes |= expires;
    purgeHorizon = workload.undeletes ? 0 : Long.MAX_VALUE;
    // The planner takes other ways past 4,096 candidates.
    people = seed % 8 == 3 ? 6_500 : 300;
    workload.load(temp.resolve("import"), people);
    try {
      for (int i = 0; i < 3; i++) {
        servers.add(newServer(i));
      }
      for (Step step : opening) {
        taken.add(servers.getFirst() + " " + step.name);
        step.action.run(servers.getFirst(), servers.get(1));
      }
      ModelledServer purger = servers.getFirst();
      for (int i = 0; i < (people > 300 ? STEPS / 4 : length); i++) {
        takeStep();
        if (expires && i % 6 == 5) {
          expireTombstones(purger);
        }
      }
      settle();
      assertThat(!expires || purges > 0).as("a tombstone was purged").isTrue();
    } catch (AssertionError | IOException | RuntimeException e) {
      throw new AssertionError("-Dseeds=1 -DfirstSeed=" + seed + " fails after " + taken, e);
    } finally {
      for (ModelledServer server : servers) {
        server.close();
      }
    }
  }

  /** One may purge tombstones early, one has small bulk rounds, and one has little cache. */
  private ModelledServer newServer(int number) throws IOException {
    StoreSettings usual = StoreSettings.forMemory(0);
    StoreSettings settings =
        new StoreSettings(
            number == 2 ? 256 << 10 : usual.entryCacheBytes(),
            usual.blockCacheBytes(),
            usual.writeBufferBytes(),
            number == 1 ? 16_000 : usual.portionBytes(),
            number == 0 ? Duration.ofSeconds(5) : usual.tombstoneLifetime(),
            () -> now,
            () -> purgeHorizon);
    RunId run = new RunId(number, (number + 1L) << 40);
    Path place = temp.resolve("s" + number);
    return new ModelledServer(
        run, place, temp.resolve("import"), workload.newModel(), settings, random);
  }

  /** A server stays in focus for a while, so that its steps meet each other. */
  private void takeStep() throws IOException {
    now = now.plusMillis(random(1_000));
    if (random(6) == 0) {
      Collections.shuffle(servers, random);
    }
    int ticket = random(steps.stream().mapToInt(Step::weight).sum());
    for (Step step : steps) {
      ticket -= step.weight;
      if (ticket < 0) {
        taken.add(servers.getFirst() + " " + step.name);
        step.action.run(servers.getFirst(), servers.get(1 + random(2)));
        return;
      }
    }
  }

  /** As in a cluster, every undelete has arrived before its tombstone would be purged. */
  private void expireTombstones(ModelledServer purger) {
    taken.add("expire");
    write(purger, 40);
    servers.forEach(other -> pull(purger, other, 500));
    servers.forEach(other -> pull(other, purger, 500));
    servers.forEach(this::poll);
    workload.expire(purger.model);
    purgeHorizon = now.getEpochSecond() + 1;
    now = now.plusSeconds(10);
    long purged = purger.directory().published().purgedTombstones();
    purger.directory().tidy();
    purges += purger.directory().published().purgedTombstones() - purged;
    checkEverything(purger);
  }

  private void settle() {
    taken.add("settle");
    for (ModelledServer server : servers) {
      servers.forEach(other -> pull(server, other, 500));
      while (!server.searches.isEmpty()) {
        turnPages(server);
      }
      poll(server);
      checkEverything(server);
    }
    assertThat(servers.stream().map(StoreModelTest::digest).distinct()).hasSize(1);
  }

  private void write(ModelledServer server, int count) {
    commit(server, workload.changes(server.model, server.run, now.toEpochMilli(), count));
  }

  /** The searches are those that are hardest to keep whole: an OR, and walks by name. */
  private void writeBetweenPages(ModelledServer server) {
    beginPagedSearch(server, Query.everywhere("(|(ou=ward0)(ou=ward2)(ou=ward3))"));
    for (int i = 0; i < Workload.UNITS; i++) {
      if (server.model.tree().get(Dn.of(Workload.unit(i))) instanceof ExpectedEntry unit) {
        beginPagedSearch(server, new Query(unit.id, Scope.SUBTREE, "(objectClass=*)"));
      }
    }
    write(server, 200);
    server.directory().tidy();
    turnPages(server);
  }

  /** One at a time, since a change that reshapes the tree makes its whole batch drop caches. */
  private void writeBetweenPolls(ModelledServer server) {
    poll(server);
    for (int i = 0; i < 8; i++) {
      write(server, 1);
    }
    poll(server);
  }

  private void changeIndex(ModelledServer server) {
    commit(server, List.of(List.of(workload.indexChange()), List.of(workload.indexChange())));
  }

  /** Clocks differ, so a later change need not have the higher stamp. */
  private void commit(ModelledServer server, List<List<Op>> payloads) {
    List<Change> changes = new ArrayList<>();
    for (List<Op> ops : payloads) {
      long usn = originUsns.merge(server.run, 1L, Long::sum);
      long millis = now.toEpochMilli() - random(3_000);
      Stamp stamp = new Stamp(millis, millis, server.run, usn);
      changes.add(new Change(stamp, usn - 1, false, Payload.encode(ops)));
    }
    server.take(changes);
  }

  private void pull(ModelledServer server, ModelledServer source, int batchSize) {
    List<Change> changes = server.lackingFrom(source);
    int size = Math.max(batchSize, changes.size() / 10);
    for (int from = 0; from < changes.size(); from += size) {
      server.take(changes.subList(from, Math.min(changes.size(), from + size)));
    }
  }

  /** A backlog that arrives before the server serves, which a crash may cut short. */
  private void catchUp(ModelledServer server, ModelledServer source) throws IOException {
    poll(server);
    server.crash();
    write(source, 400);
    ModelledServer.Fetched fetched = server.fetchFrom(source);
    if (fetched == null) {
      server.takeInBulk(server.lackingFrom(source));
      server.crash();
    } else {
      server.directory().layers().prepare(fetched.layers()).join();
      mount(server, fetched, random(5));
    }
    checkEverything(server);
    poll(server);
  }

  /** It crashes before the step with that number, if there is one. */
  private void mount(ModelledServer server, ModelledServer.Fetched fetched, int crash)
      throws IOException {
    List<Runnable> stages =
        List.of(
            () -> server.journal(fetched),
            () -> server.replay(_ -> {}),
            () -> server.directory().flush(),
            () -> server.directory().layers().deleteMounted());
    stages.stream().limit(crash).forEach(Runnable::run);
    if (crash < stages.size()) {
      server.crash();
    }
  }

  /** Later changes stay above what is folded, and a crash may leave the fold half done. */
  private void fold(ModelledServer server) throws IOException {
    server.directory().flush();
    write(server, random(80));
    boolean crashes = random(3) == 0;
    try {
      server
          .directory()
          .upkeep()
          .foldLayers(() -> {
            server.directory().upkeep().mergeLayers();
            if (crashes) {
              server.directory().published().store().database().base().flush();
              throw new CancellationException();
            }
          });
    } catch (CancellationException crash) {
      server.crash();
    }
    checkEverything(server);
  }

  private void mergeLayers(ModelledServer server) {
    for (int i = 0; i < 4; i++) {
      write(server, 30);
      server.directory().flush();
    }
    server.directory().upkeep().mergeLayers();
    checkEverything(server);
  }

  /** A mount that this server's own writes, reads and tidying overtake. */
  private void heal(ModelledServer server, ModelledServer source) throws IOException {
    write(source, 1 + random(2) * random(400) + random(8));
    poll(server);
    checkEverything(server);
    ModelledServer.Fetched fetched = server.fetchFrom(source);
    if (fetched == null) {
      return;
    }
    CompletableFuture<?> prepared = server.serving().layers().prepare(fetched.layers());
    overtake(server, prepared);
    prepared.join();
    int fate = random(12);
    if (fate == 11) {
      server.directory().layers().discardIncoming();
    } else {
      mount(server, fetched, fate);
    }
    checkEverything(server);
    poll(server);
  }

  private void giveUpLongName(ModelledServer server) {
    commit(server, workload.longName(server.run));
  }

  private void changeSchema(ModelledServer server) {
    commit(server, List.of(List.of(workload.schemaChange())));
  }

  private void makeLargeChange(ModelledServer server) {
    poll(server);
    commit(server, List.of(workload.largeChange(server.model, server.run)));
    checkEverything(server);
    poll(server);
  }

  /**
   * The source hears of this server's later edit through the third, and strips its own layer by it.
   * This server then mounts that layer, and skips the one that it has.
   */
  private void healInTurn(ModelledServer server, ModelledServer source) throws IOException {
    ModelledServer third = servers.get(servers.indexOf(source) == 1 ? 2 : 1);
    pull(server, third, 500);
    pull(server, source, 500);
    pull(source, server, 500);
    long group = workload.someGroup(server.model);
    for (ModelledServer writer : List.of(source, server)) {
      writer.directory().flush();
      now = now.plusSeconds(5);
      commit(writer, List.of(List.of(workload.uidChange(group))));
      writer.directory().flush();
    }
    poll(server);
    pull(third, server, 500);
    pull(source, third, 500);
    source.directory().flush();
    source.directory().upkeep().mergeLayers();
    if (server.fetchFrom(source) instanceof ModelledServer.Fetched fetched) {
      mount(server, fetched, Integer.MAX_VALUE);
    }
    checkEverything(server);
    poll(server);
  }

  private void overtake(ModelledServer server, CompletableFuture<?> prepared) {
    write(server, random(3));
    if (random(5) > 0) {
      prepared.join();
    }
    write(server, random(2) * random(30));
    now = now.plusSeconds(random(8) == 0 ? 125 : 2);
    if (random(3) == 0) {
      server.directory().tidy();
    }
    checkEverything(server);
    poll(server);
  }

  /** The damage may go unnoticed or be reported, but it must not change an answer. */
  private void flipBit(ModelledServer server, ModelledServer source) throws IOException {
    try {
      server.flipBit();
      checkEverything(server);
    } catch (DamagedException | IOException | UncheckedIOException reported) {
      taken.add(reported.getMessage());
    }
    server.reseedFrom(source);
  }

  private void search(ModelledServer server) {
    ExpectedTree tree = server.model.tree();
    for (int i = 0; i < 4; i++) {
      Answers.checkSearch(Query.random(random, tree), server.directory(), tree);
    }
  }

  private void beginPagedSearches(ModelledServer server) {
    for (int i = 0; i < 4; i++) {
      beginPagedSearch(server, Query.random(random, server.model.tree()));
    }
  }

  private void beginPagedSearch(ModelledServer server, Query query) {
    ExpectedTree tree = server.model.tree();
    Client search = new PagedSearch(query, 1 + random(people / 6), server.serving(), tree);
    if (search.visit(server.serving(), tree)) {
      server.searches.add(search);
    }
  }

  private void turnPages(ModelledServer server) {
    server.searches.removeIf(search -> !search.visit(server.serving(), server.model.tree()));
  }

  private void poll(ModelledServer server) {
    syncClients
        .computeIfAbsent(server, _ -> new SyncClient(() -> now))
        .visit(server.serving(), server.model.tree());
  }

  private void checkEverything(ModelledServer server) {
    Answers.checkEverything(server.directory(), server.model.tree());
  }

  private static Map<Long, Long> digest(ModelledServer server) {
    Map<Long, Long> hashes = new HashMap<>();
    EntryDigests.scan(
        server.directory(), 0, Long.MAX_VALUE, (id, hash) -> hashes.put(id, hash) == null);
    return hashes;
  }

  private int random(int bound) {
    return random.nextInt(bound);
  }
}
