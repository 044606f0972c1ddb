package dev.ratchet.admin.status;

import static java.util.Map.entry;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.archive.wire.ArchiveMarks;
import dev.ratchet.directory.Directory;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.serving.LdapMetrics;
import dev.ratchet.ldap.serving.SlowRequests;
import dev.ratchet.peer.PeerBytes;
import dev.ratchet.platform.Periodic;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.follower.ReadOnlyServer;
import dev.ratchet.readonly.source.FollowerStatus;
import dev.ratchet.readonly.source.Source;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Setting;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;

/** One scrape, in Prometheus's text format. It holds no directory text, so it needs no sign-in. */
public final class Metrics {
  /** For the figures that the server and the store hand over by name. */
  private static final Map<String, String> HELP =
      Map.ofEntries(
          entry("uptime_seconds", "Since the process started."),
          entry("runs_total", "Openings of the disk: the start, token changes, re-seeds, retries."),
          entry("run_failures_total", "Runs that ended in a fault, which the log names."),
          entry("peer_sent_bytes_total", "Sent to all peers in this run."),
          entry("peer_received_bytes_total", "Received from all peers in this run."),
          entry("disk_free_bytes", "Free space on the data directory's file system."),
          entry("disk_used_bytes", "The data directory's size."),
          entry("audit_syslog_failing", "Whether the audit log does not reach its collector."),
          entry("disk_full", "Whether less than min-free-space is left."),
          entry("seed_copied_bytes", "What has arrived of a copy of a peer's files."),
          entry("seed_size_bytes", "The size of that copy."),
          entry("store_applied_usn", "How much of the journal the entries include."),
          entry("store_durable_usn", "How much of that a crash would not have to replay."),
          entry("store_entries_estimate", "Roughly how many entries there are."),
          entry("store_untidied_changes", "Applied changes whose clean-up is still to come."),
          entry("store_tombstones_purged_total", "Marks of deleted entries that have expired."),
          entry("store_cache_hits_total", "Lookups that the cache answered."),
          entry("store_cache_misses_total", "Lookups that it did not; see cache-size."),
          entry("damage_found_total", "Times that damage was found in this server's files."),
          entry("disk_damaged", "Whether the server waits for a copy to replace damaged files."),
          entry("scrubbed_bytes_total", "Bytes that the scrub has read against their checksums."),
          entry("store_indexes_building", "Indexes that searches cannot use yet."),
          entry("store_disk_bytes", "Entries and indexes on disk, without the journal."),
          entry("store_write_buffer_bytes", "Memory for changes that are not yet in tables."),
          entry("store_table_index_bytes", "Memory for the tables' indexes and filters."),
          entry("store_compaction_debt_bytes", "What compaction has yet to rewrite."));

  private final Exposition out = new Exposition();

  private Metrics() {}

  public static String scrape(
      Server server,
      Replicas replicas,
      ReadinessCheck readiness,
      BackgroundComparison watch,
      long commandsWithSecret) {
    Metrics m = new Metrics();
    m.out.info("build", "The running version.", Labels.of("version", Replicas.VERSION));
    m.out.info("server", "This server's site.", siteLabel(replicas.self().site()));
    m.value("ready", readiness.obstacle().isEmpty() ? 1 : 0, "Whether /ready answers 200.");
    Drain.Stage drain = server.drainStage();
    m.value("drained", drain == Drain.Stage.NONE ? 0 : 1, "Whether an operator has drained it.");
    m.value(
        "ldap_port_open",
        server.serving() && drain != Drain.Stage.CLOSED && !server.ldap().sendsClientsAway()
            ? 1
            : 0,
        "Whether clients can connect.");
    try {
      ReplicaStatus status = replicas.status();
      m.replica(status);
      m.reach(status.inSite(), status.lastUsn());
      m.links(status, server.traffic());
      ArchiveMarks archive = replicas.archive();
      m.value(
          "archive_behind",
          archive.isBehind() ? 1 : 0,
          "Whether the archive is over a minute behind.");
      m.value(
          "archive_gap", archive.hasRecentGap() ? 1 : 0, "Whether it has had a gap within a day.");
      m.value(
          "archive_in_step_timestamp_seconds",
          archive.inStepMillis() / 1000,
          "When it last reported having every write, or 0.");
      m.value(
          "last_backup_timestamp_seconds",
          new SafeguardMarks(replicas).read().lastBackupMillis() / 1000,
          "When the cluster's last good backup was finished, or 0.");
      m.value(
          "removed_servers_with_secret",
          replicas.removedWithSecret().size(),
          "Removed servers whose cluster secret this server still accepts.");
    } catch (HttpRefusal betweenRuns) {
      m.serving(false);
    }
    m.value("secret_commands_total", commandsWithSecret, "Commands that used the cluster secret.");
    m.value("differing_entries", watch.differingEntries(), "Unequal despite equal changes.");
    m.value("compared_entries_total", watch.comparedEntries(), "Compared with a witness.");
    m.value(
        "conflicts",
        replicas.conflicts(),
        "Entries that lost a name or parent, or share a number.");
    m.value("clock_seconds", Instant.now().getEpochSecond(), "This machine's clock.");
    m.certificate(new CertificateWatch(server));
    m.value(
        "read_only_followers",
        Source.of(server).map(Source::followers).orElse(List.of()).stream()
            .filter(FollowerStatus::linked)
            .count(),
        "Read-only servers that follow this one.");
    Map<String, Long> counters = new TreeMap<>(server.counters());
    counters.put("audit_syslog_failing", replicas.hasSyslogTrouble() ? 1L : 0L);
    m.process(server.ldapMetrics(), counters, server.directory());
    return m.out.text();
  }

  public static String scrape(ReadOnlyServer server, boolean syslogFails) {
    Metrics m = new Metrics();
    ReadOnlyServer.Status status = server.status();
    FollowerState state = status.state();
    m.out.info("build", "The running version.", Labels.of("version", Replicas.VERSION));
    m.out.info("read_only", "This read-only server's state.", Labels.of("state", state.toString()));
    m.value(
        "ready",
        state == FollowerState.SERVING || state == FollowerState.CUT_OFF ? 1 : 0,
        "Whether /ready answers 200.");
    m.value(
        "read_only_linked", status.source().isEmpty() ? 0 : 1, "Whether it follows a full server.");
    m.value(
        "read_only_stale_seconds",
        status.sinceCaughtUp().toSeconds(),
        "Since it last had all that its source had.");
    m.value(
        "read_only_offline_limit_seconds",
        server.config().duration(Setting.OFFLINE_LIMIT).toSeconds(),
        "It closes once it is this stale.");
    m.value("read_only_passwords", status.passwords(), "Accounts whose passwords it holds.");
    m.certificate(new CertificateWatch(server));
    m.process(
        server.ldap().metrics(),
        Map.of(
            "audit_syslog_failing",
            syslogFails ? 1L : 0L,
            "disk_free_bytes",
            server.config().data().toFile().getUsableSpace()),
        server.directory());
    return m.out.text();
  }

  private void certificate(CertificateWatch watch) {
    if (watch.certificate().orElse(null) instanceof X509Certificate shown) {
      value(
          "certificate_start_timestamp_seconds",
          shown.getNotBefore().toInstant().getEpochSecond(),
          "When the tls-certificate began.");
      value(
          "certificate_expiry_timestamp_seconds",
          shown.getNotAfter().toInstant().getEpochSecond(),
          "When the tls-certificate ends.");
    }
  }

  private void process(LdapMetrics ldap, Map<String, Long> named, Optional<Directory> directory) {
    ldap(ldap);
    Runtime runtime = Runtime.getRuntime();
    value("heap_used_bytes", runtime.totalMemory() - runtime.freeMemory(), "Java heap in use.");
    value("heap_max_bytes", runtime.maxMemory(), "The Java heap's limit.");
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    value("cpu_milliseconds_total", cpu.toMillis(), "Processor time of all threads.");
    value("task_failures_total", Periodic.failures(), "Turns of background tasks that failed.");
    Map<String, Long> counters = new TreeMap<>(named);
    directory
        .map(Directory::metrics)
        .ifPresent(store -> store.forEach((name, value) -> counters.put("store_" + name, value)));
    counters.forEach(
        (name, value) -> value(name, value, HELP.getOrDefault(name, name.replace('_', ' '))));
  }

  private void serving(boolean serving) {
    value("serving", serving ? 1 : 0, "Whether the server has passed the gate.");
  }

  private void replica(ReplicaStatus s) {
    serving(s.state() == ReplicaStatus.State.SERVING);
    value("suspect", s.identity().suspect() ? 1 : 0, "Reverted or cloned, and not yet cleared.");
    value(
        "identity_changed_timestamp_seconds",
        s.identity().changedMillis() / 1000,
        "When the invocation ID last changed.");
    value("last_usn", s.lastUsn(), "The end of the journal.");
    value("confirmed_usn", s.confirmedUsn(), "How much of the journal a witness holds.");
    value("applied_usn", s.appliedUsn(), "How much of the journal clients can read.");
    value("trimmed_usn", s.trimmedUsn(), "The start of the journal.");
    value("lag_changes", Replicas.lag(s), "Changes known to be missing or not yet applied.");
    value(
        "catch_up_changes_per_second",
        s.catchUp() instanceof ReplicaStatus.CatchUp catchUp ? catchUp.perSecond() : 0,
        "How fast a large backlog is being applied.");
    value("witnesses", s.witnesses().size(), "Servers on the witness list.");
    value("witness_in_reach", s.witnessInReach() ? 1 : 0, "Whether writes can be saved.");
    value("voters", s.voters().size(), "The size of the voter set.");
    value("servers", s.servers().size(), "Servers in the cluster.");
    value("links", s.links().size(), "Open connections to peers.");
    value("gate_waiting_for", s.waitingFor().size(), "Servers that the gate waits for.");
    value("ids_in_reserve", s.idsInReserve(), "Numbers left in this run's pools.");
    value("ids_lacking", s.lacksIds() ? 1 : 0, "Whether it has none, though it asked for some.");
    value("vector_runs", s.runs(), "Runs in the vector, retired ones included.");
    value("changes_received_total", s.changesReceived(), "Changes from peers.");
    value("duplicates_received_total", s.duplicatesReceived(), "Of those, already held.");
  }

  private void reach(ReplicaStatus.SiteStatus site, long lastUsn) {
    value("site_cut_off", site.cutOff() ? 1 : 0, "Whether writes get no copy in another site.");
    value(
        "changes_in_one_site",
        site.twoSites() ? Math.max(0, lastUsn - site.offSiteUsn()) : 0,
        "Changes not yet known to be in another site.");
    value(
        "site_mates_missing", site.missing().size(), "Servers of this site that are out of reach.");
    value("isolated", site.isolated() ? 1 : 0, "Whether it serves but reaches no other server.");
    value(
        "behind",
        site.behind() ? 1 : 0,
        "Whether requests wait for writes that its site has saved.");
  }

  /** By the peer's site, so that the number of series does not grow with the cluster. */
  private void links(ReplicaStatus s, Map<String, PeerBytes> byPeer) {
    out.info(
        "run",
        "This server's site and run. A new run counts traffic from zero.",
        siteLabel(s.site()).add("run", s.run().toString()));
    Map<String, String> sites = new HashMap<>();
    s.servers().forEach(entry -> sites.put(entry.address(), entry.site()));
    value("sites", sites.values().stream().distinct().count(), "Sites in the cluster.");
    out.series(
        "site_servers",
        "Servers in each of the cluster's sites.",
        sites.values().stream().collect(groupingBy(Metrics::siteLabel, counting())));
    long outward = s.links().stream().filter(link -> !link.site().equals(s.site())).count();
    out.series(
        "links_to_other_sites",
        "Open connections from this site to any other.",
        Map.of(siteLabel(s.site()), outward));
    bySite("link_sent_bytes_total", byPeer, sites, PeerBytes::sentBytes);
    bySite("link_received_bytes_total", byPeer, sites, PeerBytes::receivedBytes);
    bySite("link_received_changes_total", byPeer, sites, PeerBytes::receivedChanges);
  }

  private void bySite(
      String name,
      Map<String, PeerBytes> byPeer,
      Map<String, String> sites,
      ToLongFunction<PeerBytes> count) {
    Map<Labels, Long> sums = new HashMap<>();
    byPeer.forEach((address, traffic) ->
        sums.merge(
            siteLabel(sites.getOrDefault(address, "")), count.applyAsLong(traffic), Long::sum));
    out.series(name, "By the peer's site, which is empty for a peer that is not listed.", sums);
  }

  private static Labels siteLabel(String site) {
    return Labels.of("site", site);
  }

  private void ldap(LdapMetrics ldap) {
    value("ldap_connections", ldap.openConnections(), "Open client connections.");
    value("ldap_connections_accepted_total", ldap.acceptedConnections(), "Accepted connections.");
    value(
        "ldap_connections_refused_total",
        ldap.refusedConnections(),
        "Refused or closed at the limit.");
    value("ldap_connections_dropped_total", ldap.droppedConnections(), "Malformed or idle.");
    double[] bounds =
        DoubleStream.concat(
                LdapMetrics.BUCKET_MICROS.stream().mapToDouble(micros -> micros / 1e6),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    Map<Labels, Long> results = new HashMap<>();
    List<HistogramDataPointSnapshot> durations = new ArrayList<>();
    for (RequestKind operation : RequestKind.values()) {
      Labels labels = Labels.of("operation", operation.name().toLowerCase(Locale.ROOT));
      ldap.results(operation).forEach((code, n) -> results.put(labels.add("code", "" + code), n));
      LdapMetrics.Latency latency = ldap.latency(operation);
      durations.add(
          HistogramDataPointSnapshot.builder()
              .labels(labels)
              .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, latency.buckets()))
              .sum((double) latency.totalNanos() / 1e9)
              .build());
    }
    out.series("ldap_results_total", "Answers by operation and LDAP result code.", results);
    out.histograms(
        "ldap_duration_seconds", "From reading a request to sending its result.", durations);
    slowRequests(ldap.slow);
  }

  private void slowRequests(SlowRequests slow) {
    Map<Labels, Long> counts = new HashMap<>();
    Map<Labels, Double> seconds = new HashMap<>();
    Map<Labels, Double> paused = new HashMap<>();
    for (RequestKind operation : RequestKind.values()) {
      Labels labels = Labels.of("operation", SlowRequests.label(operation));
      SlowRequests.Totals totals = slow.totals(operation);
      counts.put(labels, totals.count());
      paused.put(labels, (double) totals.pausedNanos() / 1e9);
      totals
          .stageNanos()
          .forEach((stage, nanos) ->
              seconds.put(labels.add("stage", SlowRequests.label(stage)), (double) nanos / 1e9));
    }
    out.series("ldap_slow_requests_total", "Requests that took 20 ms or more.", counts);
    out.series("ldap_slow_seconds_total", "The slow requests' time, by stage.", seconds);
    out.series("ldap_slow_paused_seconds_total", "The collector's pauses within it.", paused);
  }

  private void value(String name, long value, String help) {
    out.series(name, help, Map.of(Labels.EMPTY, value));
  }
}
