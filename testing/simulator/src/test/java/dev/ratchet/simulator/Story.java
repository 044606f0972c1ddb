package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.GateTiming;
import dev.ratchet.replication.port.LinkTiming;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.OwnerTiming;
import dev.ratchet.replication.port.Patience;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.port.VoterTiming;
import dev.ratchet.replication.port.WanTiming;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The words for a scripted history. Servers are the letters A, B, C..., in one site, and each lists
 * its neighbours in the alphabet as witnesses. The first three or five are the voters. All checkers
 * watch throughout, so a broken promise ends a story wherever it happens. -Dtrace or
 * -Dtrace=messages tells it aloud.
 */
final class Story {
  private static final long PATIENCE = 20 * SECOND;
  private static final int FREE_POOLS = 2000;
  private static final int TAKEN_POOLS = 60_000;

  private static final Timing LONG_LEASES =
      new Timing(
          250,
          1500,
          820,
          800,
          821,
          1005,
          50,
          500,
          60,
          2000,
          2000,
          10_000,
          400,
          3000,
          3000,
          86_400_000,
          2000,
          3000,
          5000,
          10_000,
          60_000,
          Patience.DEFAULT,
          VoterTiming.DEFAULT,
          OwnerTiming.DEFAULT,
          GateTiming.DEFAULT,
          WanTiming.DEFAULT,
          LinkTiming.DEFAULT);

  final Cluster cluster;
  private final List<String> notices = new ArrayList<>();
  private final Map<String, String> lastTexts = new HashMap<>();

  /** Departures from the default tuning. */
  enum Setting {
    /** The journal keeps a change for a second. */
    SHORT_RETENTION,
    /** The stores keep no more layers than they must. */
    FEW_LAYERS,
    /** A voter that is silent for four seconds is replaced. */
    IMPATIENT_VOTERS,
    /** A pool has one ID. */
    SMALL_POOLS,
    /** A pool has one ID, and nearly every claim draws the first free pool. */
    EQUAL_DRAWS,
    /** Every pool of the ordinary range was claimed before the story began. */
    DRAINED,
    /** Three changes are a backlog, which goes the bulk way. */
    SMALL_BACKLOGS,
    /** A sync takes 20 ms, or fifty round trips. */
    SLOW_DISKS,
    /** A clone that is silent for ten seconds expires. */
    SHORT_EXPIRY,
    /** A new clone is as good a witness and voter as any server. */
    NO_PROBATION,
    /** A site that is cut off refuses writes. */
    STRICT,
    /** A lease lasts a second, which is longer than a restart or a rescue. */
    LONG_LEASES
  }

  private Story(int servers, int sites, List<Setting> settings) {
    Tuning usual = Tuning.DEFAULT;
    boolean equalDraws = settings.contains(Setting.EQUAL_DRAWS);
    Tuning tuning =
        new Tuning(
            settings.contains(Setting.SHORT_RETENTION) ? 1000 : usual.retentionMillis(),
            usual.summaryEveryChanges(),
            equalDraws || settings.contains(Setting.SMALL_POOLS) ? 1 : usual.poolSize(),
            equalDraws ? TAKEN_POOLS + FREE_POOLS : usual.poolCount(),
            settings.contains(Setting.SMALL_BACKLOGS) ? 3 : usual.bulkBacklog(),
            usual.healBacklog(),
            usual.bulkSlots(),
            usual.bulkBytesPerSecond(),
            settings.contains(Setting.NO_PROBATION) ? 0 : usual.probationMillis(),
            settings.contains(Setting.IMPATIENT_VOTERS) ? 4000 : usual.voterPatienceMillis(),
            settings.contains(Setting.SHORT_EXPIRY) ? 10_000 : usual.expiryMillis(),
            settings.contains(Setting.LONG_LEASES) ? LONG_LEASES : Timing.DEFAULT);
    Conditions conditions =
        settings.contains(Setting.SLOW_DISKS)
            ? Conditions.CALM.withSyncDelay(20 * MILLISECOND)
            : Conditions.CALM;
    cluster = new Cluster(1, conditions, tuning, true);
    if (System.getProperty("trace") != null) {
      cluster.world.traceTo(System.out::println, System.getProperty("trace").equals("messages"));
    }
    cluster.world.watch(
        new Observer() {
          @Override
          public void noted(Machine machine, Notice notice, String text) {
            notices.add(letter(machine.address()) + " " + notice);
            lastTexts.put(notices.getLast(), text);
          }
        });
    if (settings.contains(Setting.STRICT)) {
      cluster.refuseWhenCutOff();
    }
    int taken =
        settings.contains(Setting.DRAINED) ? usual.poolCount() : equalDraws ? TAKEN_POOLS : 0;
    List<Batch> history = taken > 0 ? Cluster.poolsTaken(taken) : List.of();
    cluster.found(servers, sites, Cluster.Start.COPIED, history);
    if (settings.contains(Setting.FEW_LAYERS)) {
      cluster.world.dropOldLayers();
    }
  }

  /** Servers whose disks are made, but that have not started. */
  static Story unstarted(int servers) {
    return unstarted(servers, 1);
  }

  static Story unstarted(int servers, int sites) {
    return new Story(servers, sites, List.of());
  }

  static Story of(int servers, Setting... settings) {
    return inSites(servers, 1, settings);
  }

  /** The letters are dealt out to the sites in turn: with two, ACE... and BDF... */
  static Story inSites(int servers, int sites, Setting... settings) {
    Story story = new Story(servers, sites, List.of(settings));
    // One by one, so that the voters rank in the order of the alphabet.
    for (Machine machine : story.cluster.world.machines()) {
      machine.start();
      story.seconds(0.1);
    }
    story.settle();
    return story;
  }

  /** Adds clones of A as the next letters. Older servers lean on them only when they must. */
  Story withClones(int count) {
    for (int i = 0; i < count; i++) {
      cluster.launch("site0", snapshot("A"));
      settle();
    }
    return this;
  }

  Machine server(String letter) {
    return cluster.machine("s" + (letter.charAt(0) - 'A'));
  }

  ReplicaStatus status(String server) {
    return Cluster.status(server(server));
  }

  String witnesses(String server) {
    return letters(status(server).witnesses());
  }

  String voters(String server) {
    return letters(status(server).voters());
  }

  long notices(String server, Notice notice) {
    return notices.stream().filter((server + " " + notice)::equals).count();
  }

  /** The servers that the last such notice names, in its order. */
  List<String> serversIn(String server, Notice notice) {
    return Pattern.compile("s\\d+")
        .matcher(lastTexts.get(server + " " + notice))
        .results()
        .map(found -> letter(found.group()))
        .toList();
  }

  /** From now on two servers can talk only if they share a group, as in "AB CD" or "AB BC". */
  void network(String groups) {
    cluster.world.wires.heal();
    cluster.world.tell("", "network: " + groups);
    for (Machine from : cluster.world.machines()) {
      for (Machine to : cluster.world.machines()) {
        if (Arrays.stream(groups.split(" "))
            .noneMatch(
                g -> g.contains(letter(from.address())) && g.contains(letter(to.address())))) {
          cluster.world.wires.cut(from, to);
        }
      }
    }
    cluster.world.wires.refuseCuts();
  }

  /** Holds back what one server sends to another, with the link left open. */
  void stall(String from, String to) {
    cluster.world.wires.cut(server(from), server(to));
  }

  DiskImage snapshot(String server) {
    return server(server).snapshotDisk();
  }

  void revert(String server, DiskImage snapshot) {
    cluster.revert(server(server), snapshot);
  }

  void restart(String server) {
    server(server).crash();
    server(server).start();
  }

  /** A read, after which the server holds its leases and takes the next request at once. */
  void warm(String server) {
    SimRequest read = send(server, null);
    until(read::answered);
    seconds(0.005);
  }

  SimRequest send(String server, SimEdit.Kind kind) {
    return cluster.send(server(server), new SimSession(), kind, 0);
  }

  /** Sends a write and waits until it is answered, or would have been. */
  SimRequest attempt(String server) {
    SimRequest request = send(server, SimEdit.Kind.MODIFY);
    cluster.runUntil(request::answered, 11 * SECOND);
    return request;
  }

  Fact save(String server) {
    return save(server, new SimSession(), SimEdit.Kind.MODIFY);
  }

  Fact save(String server, SimSession session, SimEdit.Kind kind) {
    SimRequest request = cluster.send(server(server), session, kind, 0);
    until(request::answered);
    if (!request.succeeded()) {
      throw ServiceGoesOn.never(server(server), "saved a write");
    }
    return request.fact();
  }

  /**
   * A write on a server that has no quorum. It is never acknowledged, but its server and a witness
   * hold it, and its server shows it, so the checkers still forbid its loss.
   */
  Fact strand(String server) {
    SimRequest request = cluster.sendPastLeases(server(server), SimEdit.Kind.MODIFY);
    until(
        () -> request.journaled(cluster.world.facts) instanceof Fact write && shows(server, write));
    seconds(0.005);
    return request.journaled(cluster.world.facts);
  }

  /** Saves a write, or strands it on a server that says it has no quorum. */
  Fact write(String server) {
    return status(server).inSite().refusal().isEmpty() ? save(server) : strand(server);
  }

  SimRequest read(String server) {
    SimRequest read = send(server, null);
    until(read::answered);
    return read;
  }

  String members(String server) {
    return letters(status(server).inSite().members());
  }

  long timeToSave(String server) {
    long began = cluster.now();
    save(server);
    return cluster.now() - began;
  }

  /** Adds entries, far more than the IDs in reserve, and returns how many got an ID. */
  long useUpPools(String server) {
    List<SimRequest> adds = new ArrayList<>();
    while (adds.size() < 60) {
      adds.add(cluster.sendPastLeases(server(server), SimEdit.Kind.ADD));
    }
    cluster.runUntil(() -> adds.stream().allMatch(SimRequest::answered), SECOND);
    return adds.stream().filter(add -> add.journaled(cluster.world.facts) != null).count();
  }

  /** Whether a server can get IDs beyond those that it has in reserve. */
  boolean getsPools(String server) {
    long reserve = status(server).idsInReserve();
    return useUpPools(server) > reserve;
  }

  boolean shows(String server, Fact write) {
    return server(server).serving() && server(server).entries().get(write.index());
  }

  /** Whether the server is still at its gate after every timeout has passed. */
  boolean staysAtGate(String server) {
    return !cluster.runUntil(server(server)::serving, 10 * SECOND);
  }

  long proposals() {
    long count = 0;
    for (int i = 0; i < cluster.world.facts.size(); i++) {
      var change = cluster.world.facts.get(i).change();
      count +=
          change.control() && Control.decode(change.payload()) instanceof Control.Proposal ? 1 : 0;
    }
    return count;
  }

  boolean hasLink(String from, String to) {
    return status(from).links().stream().anyMatch(link -> letter(link.address()).equals(to));
  }

  void seconds(double seconds) {
    cluster.run((long) (seconds * SECOND));
  }

  /** Stops at the very event that makes the condition true. */
  void until(BooleanSupplier condition) {
    long deadline = cluster.now() + PATIENCE;
    while (!condition.getAsBoolean()) {
      assertThat(cluster.world.scheduler.step(deadline)).as("the story goes on").isTrue();
    }
  }

  /** Heals everything, checks every promise, and lets witness lists and voters come to rest. */
  void settle() {
    cluster.settle();
    cluster.run(1500 * MILLISECOND);
  }

  private static String letters(List<String> addresses) {
    return addresses.stream().map(Story::letter).sorted().collect(Collectors.joining());
  }

  static String letter(String address) {
    return Character.toString('A' + Integer.parseInt(address.substring(1)));
  }
}
