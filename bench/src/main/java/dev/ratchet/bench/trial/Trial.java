package dev.ratchet.bench.trial;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.backlog.Backlog;
import dev.ratchet.bench.backlog.BacklogJournal;
import dev.ratchet.bench.history.History;
import dev.ratchet.bench.history.Rejoin;
import dev.ratchet.bench.load.Job;
import dev.ratchet.bench.load.Load;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.load.Stream;
import dev.ratchet.bench.load.Workload;
import dev.ratchet.bench.probe.Clock;
import dev.ratchet.bench.probe.FinalCheck;
import dev.ratchet.bench.probe.Parallel;
import dev.ratchet.bench.probe.RejoinProbe;
import dev.ratchet.bench.probe.Settling;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.result.Report;
import dev.ratchet.client.Servers;
import dev.ratchet.lab.HostLimits;
import dev.ratchet.lab.Lab;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The steps that scenarios are made of. Whatever they do ends up in one checked history. */
public final class Trial implements AutoCloseable {
  /** The shift change that runs during a trial. */
  public record Shift(
      double writesPerSecond,
      double readsPerSecond,
      int sessions,
      int warmUp,
      boolean unevenKeys) {}

  static final Duration LONGEST_WAIT = Duration.ofMinutes(20);

  private static final String IMAGE = "bench";
  private static final int BACKLOG_SESSIONS = 512;

  final Lab lab;
  final Shift shift;
  final Report report = new Report();
  final Recording recording = new Recording();

  private final LoadTarget target;
  private final int scans;
  private final Consumer<String> narrator;
  private final List<Load> loads = new ArrayList<>();
  private final List<LoadTarget> loaded = new ArrayList<>();
  private String imageId = "";
  private @Nullable Backlog generated;

  /** The target's servers are the lab's. At the end, {@code scans} of them are read whole. */
  public Trial(Lab lab, LoadTarget target, Shift shift, int scans, Consumer<String> narrator) {
    this.lab = lab;
    this.target = target;
    this.shift = shift;
    this.scans = scans;
    this.narrator = narrator;
  }

  public static List<LDAPURL> urls(List<LabServer> servers) {
    return servers.stream().map(server -> Servers.url(server.ldapUrl())).toList();
  }

  static List<URI> consoles(List<LabServer> servers) {
    return servers.stream().map(server -> URI.create(server.consoleUrl())).toList();
  }

  LoadTarget target() {
    return target;
  }

  void say(String line) {
    narrator.accept(line);
  }

  /** Starts the shift change, split between groups of servers, and waits out its warm-up. */
  void startShift(List<List<LabServer>> groups) {
    startShift(groups, shift.readsPerSecond());
  }

  void startShift(List<List<LabServer>> groups, double readsPerSecond) {
    int count = groups.size();
    say(
        "A shift change begins: %,.0f writes and %,.0f reads a second."
            .formatted(shift.writesPerSecond(), readsPerSecond));
    Workload workload =
        Workload.shiftChange(
                shift.writesPerSecond() / count,
                readsPerSecond / count,
                Math.max(1, shift.sessions() / count))
            .withUnevenKeys(shift.unevenKeys());
    for (int i = 0; i < count; i++) {
      LoadTarget part = target.only(urls(groups.get(i))).asShard(i, count);
      loaded.add(part);
      loads.add(new Load(part, workload, shift.warmUp(), Load.OPEN_ENDED));
    }
    run(shift.warmUp() + 1);
  }

  /** Lets the shift change's sessions move to these servers too. */
  void sendClientsTo(List<LabServer> servers) {
    urls(servers).forEach(loaded.getFirst().servers()::prefer);
  }

  void run(double seconds) {
    Clock.sleepMillis((long) (seconds * 1_000));
  }

  long savedWrites() {
    return loads.stream().mapToLong(Load::savedWrites).sum();
  }

  /**
   * Writes flat out to evenly spread keys, outside the history. It must not overlap a shift change,
   * whose keys have one writer each.
   */
  long writeBacklog(LoadTarget through, long changes) {
    Map<Job, Double> weights = new EnumMap<>(Workload.WRITES);
    weights.remove(Job.RESET_PASSWORD_IN_CLEAR);
    int sessions = Math.min(BACKLOG_SESSIONS, target.hospital().users() / through.shards());
    Stream writes = new Stream(weights, Stream.FLAT_OUT, sessions).endingAfter(changes);
    say("Writing a backlog of %,d changes.".formatted(changes));
    Recording written = Load.run(through, Workload.of(writes), 0, Load.OPEN_ENDED);
    long saved = written.measured(Kind.WRITE).succeeded();
    say("Saved %,d of them in %d s.".formatted(saved, written.seconds()));
    return saved;
  }

  /**
   * Stops these servers, puts a backlog into the first one's journal, and returns when they all
   * serve again. No shift change may be running.
   */
  void generateBacklog(List<LabServer> servers, long changes) throws IOException {
    say("Generating a backlog of %,d changes.".formatted(changes));
    List<String> names = servers.stream().map(LabServer::name).toList();
    lab.stop(names);
    generated = new Backlog(changes, shift.unevenKeys(), Clock.micros());
    BacklogJournal.append(servers.getFirst().data(), target.hospital(), generated);
    lab.start(names);
    lab.awaitServing(names, LONGEST_WAIT);
  }

  /** Seconds until all that was saved so far is on every server. */
  double settle() throws IOException {
    return Settling.seconds(target.dialer(), urls(lab.servers()), LONGEST_WAIT);
  }

  void snapshot(LabServer server) throws IOException, LDAPException {
    try (LDAPConnection connection = target.dialer().connect(Servers.url(server.ldapUrl()))) {
      imageId = RejoinProbe.invocationId(connection);
    }
    lab.snapshot(server.name(), IMAGE);
    say("The host takes a snapshot of %s.".formatted(server.name()));
  }

  Rejoin revert(LabServer server) throws IOException, LDAPException {
    return revert(server, HostLimits.NONE);
  }

  Rejoin revert(LabServer server, HostLimits limits) throws IOException, LDAPException {
    RejoinProbe probe = probe(server).prepare();
    say("The host reverts %s to its snapshot.".formatted(server.name()));
    lab.revert(server.name(), IMAGE, false, limits);
    Rejoin rejoin = keep(await(probe, server, Rejoin.Cause.REVERT));
    if (generated != null) {
      report.verdicts(List.of(probe.sample(generated)));
    }
    return rejoin;
  }

  void revertBehindCut(LabServer server, int seconds) throws IOException, LDAPException {
    if (seconds == 0) {
      revert(server);
      return;
    }
    RejoinProbe probe = probe(server).prepare();
    say("The host reverts %s, which reaches nobody for %d s.".formatted(server.name(), seconds));
    lab.kill(List.of(server.name()));
    lab.partition(List.of(List.of(server.name())));
    lab.revert(server.name(), IMAGE, false, HostLimits.NONE);
    run(seconds);
    lab.heal();
    keep(await(probe, server, Rejoin.Cause.REVERT));
  }

  Rejoin restart(LabServer server) throws IOException, LDAPException {
    RejoinProbe probe = probe(server).prepare();
    lab.stop(List.of(server.name()));
    lab.start(List.of(server.name()));
    return keep(await(probe, server, Rejoin.Cause.RESTART));
  }

  /** Returns when every clone has saved a write. */
  List<LabServer> startClones(LabServer source, int count) throws IOException {
    say("The host starts %d clones of the snapshot of %s.".formatted(count, source.name()));
    List<LabServer> clones = lab.clone(source.name(), IMAGE, newNames(count));
    Parallel.map(clones, clone -> await(probe(clone).formerly(imageId), clone, Rejoin.Cause.CLONE))
        .forEach(this::keep);
    return clones;
  }

  List<String> newNames(int count) throws IOException {
    List<String> taken = lab.servers().stream().map(LabServer::name).toList();
    List<String> names = new ArrayList<>();
    for (int number = 0; names.size() < count; number++) {
      if (!taken.contains("c" + number)) {
        names.add("c" + number);
      }
    }
    return names;
  }

  RejoinProbe probe(LabServer server) {
    return new RejoinProbe(target, Servers.url(server.ldapUrl()));
  }

  /** Timed from the start of the server's process, which is when the host wrote its pid. */
  History await(RejoinProbe probe, LabServer server, Rejoin.Cause cause)
      throws IOException, LDAPException {
    Instant started = Files.getLastModifiedTime(server.directory().resolve("pid")).toInstant();
    while (!server.serving() && Instant.now().isBefore(started.plus(LONGEST_WAIT))) {
      if (!lab.running(server.name())) {
        lab.awaitServing(List.of(server.name()), Duration.ZERO);
      }
      Clock.sleepMillis(20);
    }
    return probe.awaitSavedWrite(server.name(), cause, started, LONGEST_WAIT);
  }

  void endShift() {
    List<Recording> parts = Parallel.map(loads, Load::stop);
    parts.forEach(recording::addAll);
    close();
  }

  /** Ends the shift change if it still runs, and checks the promises on every server. */
  Report finish() throws IOException {
    endShift();
    say("Comparing what clients were told with what the replicas hold.");
    LoadTarget all = target.only(urls(lab.servers()));
    return report
        .load(recording)
        .verdicts(FinalCheck.run(all, recording.history(), scans, generated));
  }

  @Override
  public void close() {
    loads.forEach(Load::close);
    loads.clear();
  }

  private Rejoin keep(History history) {
    recording.history().addAll(history);
    return history.rejoins().getLast();
  }
}
