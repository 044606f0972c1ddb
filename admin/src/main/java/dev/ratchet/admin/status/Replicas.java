package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Event;
import dev.ratchet.admin.api.Messages.Events;
import dev.ratchet.admin.api.Reach;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.archive.wire.ArchiveMarks;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.model.Format;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.reconcile.api.Refusal;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.Outage;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.config.SettingReport;
import dev.ratchet.store.StoreClosedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** What operators ask of this server's replica. All of it works at the gate. */
public final class Replicas {
  static final String VERSION =
      Objects.requireNonNullElse(Replicas.class.getPackage().getImplementationVersion(), "");

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(30);

  private static final int LARGEST_USERS = 5;

  private static final String NO_TOKEN =
      "With token = none, a resumed memory snapshot can sign in deleted users, and every restart counts as a possible revert. Set a token source (docs/token.md).";

  final Server server;
  private final NumberClashes clashes;
  private final Map<String, String> alarms = new ConcurrentHashMap<>();
  private final Progress progress = new Progress();
  private volatile String syslogTrouble = "";

  public Replicas(Server server, NumberClashes clashes) {
    this.server = server;
    this.clashes = clashes;
  }

  /** Waits for another thread's answer, and turns its refusal into an HTTP one. */
  public static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.get(ANSWER_LIMIT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw HttpRefusal.of(Refusal.of(e));
    } catch (TimeoutException | InterruptedException e) {
      throw new HttpRefusal(503, "the server is too busy to answer");
    }
  }

  public ReplicaStatus status() {
    return ask(Replica::status);
  }

  /** Returns once this server shows every write that its site has acknowledged. */
  public void awaitCurrent() {
    ReplicaHandle run = server.handle().orElseThrow(HttpRefusal::notServing);
    if (!run.isCurrent()) {
      CompletableFuture<Boolean> current = new CompletableFuture<>();
      run.awaitCurrent(current::complete);
      if (!await(current)) {
        String refusal = status().inSite().refusal();
        throw new HttpRefusal(
            503, refusal.isEmpty() ? "this server is catching up with its site" : refusal);
      }
    }
  }

  /** Returns once this server shows all that a session has seen. Its token is base64, or empty. */
  public ReplicaHandle awaitSession(String token) {
    ReplicaHandle run = server.handle().orElseThrow(HttpRefusal::notServing);
    if (!token.isEmpty()) {
      SessionToken seen = SessionToken.parse(token);
      if (!run.covers(seen)) {
        CompletableFuture<Boolean> covered = new CompletableFuture<>();
        run.await(seen, covered::complete);
        if (!await(covered)) {
          throw new HttpRefusal(
              503,
              "this server lacks the command's earlier writes; if they are lost, as after a whole restore, start the command again");
        }
      }
    }
    return run;
  }

  public Member self() {
    return Member.of(
        server.config().address(), server.config().text(Setting.SITE), server.details());
  }

  /** Those that serve and have a link to this server, its own site's first. */
  public List<Member> servingPeers() {
    ReplicaStatus status = status();
    return status.servers().stream()
        .filter(entry ->
            status.links().stream()
                .anyMatch(link -> link.serving() && link.address().equals(entry.address())))
        .sorted(Comparator.comparing(entry -> !entry.site().equals(status.site())))
        .map(Replicas::member)
        .toList();
  }

  /** Raises an alarm of some kind, or with an empty text clears it. */
  void alarm(String kind, String text) {
    alarms.compute(kind, (_, _) -> text.isEmpty() ? null : text);
  }

  /** A warning and no alarm, so that a dead collector holds up no maintenance. Empty clears it. */
  public void syslogTrouble(String text) {
    syslogTrouble = text;
  }

  boolean hasSyslogTrouble() {
    return !syslogTrouble.isEmpty();
  }

  /** For those that need not know whether it is ready. */
  public ServerReport report() {
    return report("", UnaryOperator.identity());
  }

  /** With the {@link ReadinessCheck#obstacle}, and clients' names as the caller may see them. */
  public ServerReport report(String obstacle, UnaryOperator<String> names) {
    ReplicaStatus status;
    List<String> removed;
    List<Member> everyone;
    ServerReport.Downtime downtime;
    ArchiveMarks archive;
    try {
      archive = archive();
      status = status();
      removed = removedWithSecret();
      everyone = possibleCertificateOwners();
      downtime =
          ask(replica -> {
            Outage last = Outage.in(replica.ledger());
            long start = replica.timeMillis() - server.uptimeMillis();
            return new ServerReport.Downtime(
                last.fromMillis(), Math.min(start, last.untilMillis()));
          });
    } catch (HttpRefusal betweenRuns) {
      return ServerReport.without(self(), "restarting", String.valueOf(betweenRuns.getMessage()));
    }
    Map<String, Long> counters = server.counters();
    List<String> raised = new ArrayList<>(alarms.values());
    raised.addAll(server.secret().alarms(removed));
    raised.addAll(server.twinAlarms());
    raised.addAll(Periodic.alarms());
    if (isDiskFull()) {
      raised.add(ServerReport.DISK_FULL);
    }
    raised.addAll(clientAlarms(obstacle));
    if (status.lacksIds()) {
      raised.add(
          "It cannot give out numbers, so adds are refused. Check that it reaches most voters.");
    }
    raised.addAll(new CertificateWatch(server).alarms(everyone));
    if (status.state() == ReplicaStatus.State.SERVING && !status.knowsTime()) {
      raised.add("The clocks in its reach disagree, so it refuses writes. Set them right.");
    }
    String state = status.state().name().toLowerCase(Locale.ROOT).replace('_', '-');
    Progress.Outlook outlook = progress.of(status, counters);
    String nextStep = outlook.nextStep();
    if (status.state() == ReplicaStatus.State.ENDED) {
      state = "restarting";
    } else if (server.drainStage() != Drain.Stage.NONE) {
      state = ServerReport.DRAINED;
      nextStep =
          "Drained for maintenance. A revert or a restart ends that, and so does: ratchet drain --end";
    }
    return new ServerReport(
        self(),
        state,
        VERSION,
        status.identity().invocationId().toString(),
        status.identity().reason(),
        status.identity().changedMillis(),
        status.lastUsn(),
        status.appliedUsn(),
        lag(status),
        outlook.secondsLeft(),
        count(Directory::size),
        status.witnesses(),
        status.witnessInReach(),
        status.voters(),
        status.idsInReserve(),
        status.waitingFor(),
        nextStep,
        raised,
        warnings(status, archive),
        status.links().stream()
            .map(
                l -> new ServerReport.Link(l.address(), l.pulling(), l.supplying(), l.lagChanges()))
            .toList(),
        reach(status),
        new ServerReport.Formats(status.format(), Format.NEWEST),
        downtime,
        new ServerReport.Clients(
            obstacle,
            server.ldap().largestUsers(LARGEST_USERS).stream()
                .map(user ->
                    new ServerReport.Clients.User(names.apply(user.name()), user.connections()))
                .toList()),
        SettingReport.of(server.config(), server.clusterSettings()));
  }

  private List<String> clientAlarms(String obstacle) {
    if (server.ldap().sendsClientsAway()) {
      return List.of(ServerReport.PORT_CLOSED);
    } else if (server.ldap().isFull()) {
      return List.of(ServerReport.FULL);
    }
    return obstacle.startsWith(ReadinessCheck.SLOW)
        ? List.of("It is far slower than the rest of its site, so /ready fails. Check its machine.")
        : List.of();
  }

  ArchiveMarks archive() {
    return ask(replica -> ArchiveMarks.of(replica, server.secret().clusterId()));
  }

  private List<String> warnings(ReplicaStatus status, ArchiveMarks archive) {
    List<String> warnings =
        new ArrayList<>(server.hasTokenSource() ? List.of() : List.of(NO_TOKEN));
    warnings.addAll(status.warnings());
    warnings.addAll(server.clusterSettings().faults());
    warnings.addAll(archive.warnings());
    warnings.add(syslogTrouble);
    warnings.add(StartUpCache.warning());
    warnings.removeIf(String::isEmpty);
    return warnings;
  }

  Reach reach(ReplicaStatus status) {
    ReplicaStatus.SiteStatus site = status.inSite();
    return new Reach(
        site.cutOff(),
        site.refusesWrites(),
        site.missing(),
        site.isolated(),
        site.behind() || !site.refusal().isEmpty());
  }

  private long count(ToLongFunction<Directory> counter) {
    try {
      return server.directory().map(counter::applyAsLong).orElse(0L);
    } catch (StoreClosedException betweenRuns) {
      return 0;
    }
  }

  public RosterReport roster() {
    ReplicaStatus status = status();
    return new RosterReport(
        members(status),
        status.identityChanges().stream().map(Replicas::identityChange).toList(),
        conflicts(),
        ask(replica -> server.secretHolders(replica).behind()),
        new SafeguardMarks(this).read());
  }

  List<String> removedWithSecret() {
    return ask(replica -> server.secretHolders(replica).removedWithSecret());
  }

  public List<Member> members() {
    return members(status());
  }

  /** With the servers that were removed, or have left by their silence. */
  public List<Member> pastAndPresent() {
    return ask(replica -> replica.operator().pastAndPresent()).stream()
        .map(Replicas::member)
        .toList();
  }

  /**
   * The servers whose certificate this one may have by mistake. An image outlasts its server, so
   * for a clone those that have left count too. For any other, their names are free for a balancer.
   */
  public List<Member> possibleCertificateOwners() {
    String address = server.config().address();
    boolean original =
        ask(replica -> replica.operator().pastAndPresent()).stream()
            .anyMatch(entry -> entry.address().equals(address) && !entry.cloned());
    return original ? members() : pastAndPresent();
  }

  static List<Member> members(ReplicaStatus status) {
    return status.servers().stream().map(Replicas::member).toList();
  }

  long conflicts() {
    return server.serving() ? count(ConflictReport::displaced) + clashes.count() : 0;
  }

  public Events events() {
    return new Events(
        ServerLog.recentEvents().stream()
            .map(r -> new Event(r.getMillis(), r.getLevel().getName(), "" + r.getMessage()))
            .toList());
  }

  /** A server that is only open for reads may lack any number of saved writes. */
  public void requirePastGate() {
    if (status().state() != ReplicaStatus.State.SERVING) {
      throw HttpRefusal.notServing();
    }
  }

  boolean isDiskFull() {
    return server.counters().getOrDefault("disk_full", 0L) > 0;
  }

  public static Member member(ServerEntry entry) {
    return Member.of(entry.address(), entry.site(), entry.details());
  }

  private static RosterReport.IdentityChange identityChange(ServerEntry entry) {
    boolean first = entry.identityChangedMillis() <= entry.joinedMillis();
    return new RosterReport.IdentityChange(
        entry.identityChangedMillis(),
        member(entry),
        first
            ? (entry.cloned() ? "cloned" : "joined")
            : RosterReport.IdentityChange.kindOf(entry.reason()),
        entry.invocationId().toString(),
        entry.reason());
  }

  public static long lag(ReplicaStatus status) {
    return status.backlog() + status.lastUsn() - status.appliedUsn();
  }

  <T> T ask(Function<Replica, T> question) {
    return await(server.ask(question));
  }
}
