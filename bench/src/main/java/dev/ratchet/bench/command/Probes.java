package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.backlog.Backlog;
import dev.ratchet.bench.history.Rejoin;
import dev.ratchet.bench.history.Verdict;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.probe.Clock;
import dev.ratchet.bench.probe.Parallel;
import dev.ratchet.bench.probe.RejoinProbe;
import dev.ratchet.bench.probe.ResetProbe;
import dev.ratchet.bench.probe.Settling;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.result.RecordingFile;
import dev.ratchet.bench.result.Report;
import dev.ratchet.bench.traffic.Traffic;
import dev.ratchet.bench.traffic.TrafficMeter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that time one thing while someone else supplies the load and the faults. */
final class Probes {
  private static final Duration LONGEST_WAIT = Duration.ofHours(1);

  private Probes() {}

  /** What the recording probes have in common. */
  abstract static class Probe implements Callable<Integer> {
    @Mixin final ServerOptions servers = new ServerOptions();
    @Mixin final OutputOptions output = new OutputOptions();

    @Option(names = "--out", paramLabel = "FILE", description = "Record for `report` and `check`.")
    @Nullable Path out;

    /** Checks that go on after the measuring. The recording does not wait for them. */
    final List<CompletableFuture<Verdict>> checks = new CopyOnWriteArrayList<>();

    abstract List<Recording> measure(LoadTarget target) throws IOException, LDAPException;

    @Override
    public Integer call() throws IOException, LDAPException {
      Recording all = new Recording();
      measure(servers.target()).forEach(all::addAll);
      if (out != null) {
        RecordingFile.write(all, out);
      }
      Report report = new Report().load(all);
      List<Verdict> verdicts = checks.stream().map(Parallel::await).toList();
      return output.print(verdicts.isEmpty() ? report : report.verdicts(verdicts));
    }
  }

  @Command(
      name = "time-rejoin",
      description = {
        "Time how long each server takes to save a write again.",
        "Start it before the fault, and it times from the server's last answer; or give --since."
      })
  static final class RejoinCommand extends Probe {
    @Option(
        names = "--cause",
        description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    Rejoin.Cause cause = Rejoin.Cause.REVERT;

    @Option(
        names = "--since",
        paramLabel = "EPOCH_S",
        description = "The server went down, or was started, at this time; fractions count.")
    @Nullable Double since;

    @Option(names = "--was", paramLabel = "ID", description = "With --since: the old invocationId.")
    String was = "";

    @Option(
        names = "--backlog",
        paramLabel = "FILE",
        description = "Then search at once for this backlog's last writes.")
    @Nullable Path backlog;

    @Override
    List<Recording> measure(LoadTarget target) throws IOException {
      Backlog generated = backlog == null ? null : Backlog.read(backlog);
      return Parallel.map(target.servers().all(), url -> time(target, url, generated));
    }

    private Recording time(LoadTarget target, LDAPURL url, @Nullable Backlog generated)
        throws LDAPException {
      RejoinProbe probe = new RejoinProbe(target, url).formerly(was);
      Instant start;
      if (since == null) {
        probe.prepare();
        System.err.println("Waiting for " + url + " to go down.");
        start = probe.awaitOutage();
      } else {
        start = instant(since);
      }
      Recording recording = new Recording();
      recording.history().addAll(probe.awaitSavedWrite(url.toString(), cause, start, LONGEST_WAIT));
      if (generated != null) {
        checks.add(Parallel.begin(url, _ -> probe.sample(generated)));
      }
      double seconds = recording.history().rejoins().getLast().seconds();
      System.err.printf(Locale.ROOT, "%s saved a write after %.3f s.%n", url, seconds);
      return recording;
    }
  }

  @Command(
      name = "time-reset",
      description = {
        "Time how soon a password reset on --url is in force on each --watch server.",
        "Watchers may run on other machines with --watch-only and the same --start-at."
      })
  static final class ResetCommand extends Probe {
    @Option(names = "--watch", split = ",", paramLabel = "URL", description = "Servers to watch.")
    List<String> watched = new ArrayList<>();

    @Option(names = "--watch-only", description = "Reset nothing, and watch the --url servers.")
    boolean watchOnly;

    @Option(names = "--account", description = "The probe's account (default: ${DEFAULT-VALUE}).")
    String account = "reset-probe";

    @Option(names = "--start-at", paramLabel = "EPOCH_S", description = "Default: in 3 s.")
    @Nullable Long startAt;

    @Option(names = "--seconds", description = "Ten resets in each (default: ${DEFAULT-VALUE}).")
    int seconds = 30;

    @Override
    List<Recording> measure(LoadTarget target) throws LDAPException {
      long from = startAt == null ? Instant.now().getEpochSecond() + 3 : startAt;
      ResetProbe probe = new ResetProbe(target, account, from, from + seconds);
      List<Callable<Recording>> parts = new ArrayList<>();
      for (LDAPURL url : watchOnly ? target.servers().all() : ServerOptions.parse(watched)) {
        parts.add(() -> probe.watch(url));
      }
      if (!watchOnly) {
        probe.createAccount();
        parts.add(probe::reset);
      }
      return Parallel.map(parts, Callable::call);
    }
  }

  @Command(
      name = "time-settle",
      description = "Time how long all that is saved so far takes to reach every server.")
  static final class SettleCommand implements Callable<Integer> {
    @Mixin final ServerOptions servers = new ServerOptions();
    @Mixin final OutputOptions output = new OutputOptions();

    @Option(names = "--limit", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int limit = 600;

    @Option(
        names = "--start-at",
        paramLabel = "EPOCH_S",
        description = "Connect now, and count from this time, such as a heal's; fractions count.")
    @Nullable Double startAt;

    @Option(
        names = "--detail",
        description = "Give each server's time, and also wait for what was saved meanwhile.")
    boolean detail;

    @Override
    public Integer call() throws IOException {
      LoadTarget target = servers.target();
      List<LDAPURL> urls = target.servers().all();
      Instant start = startAt == null ? Instant.now() : instant(startAt);
      List<Double> each =
          Settling.secondsEach(target.dialer(), urls, start, Duration.ofSeconds(limit));
      double last = Collections.max(each);
      Report report = new Report().remark("last_server", urls.get(each.indexOf(last)).toString());
      if (Double.isInfinite(last)) {
        return output.print(report.failure("settled", "not within " + limit + " s"));
      }
      report.figure("median_server_s", each.stream().sorted().toList().get(each.size() / 2));
      report.figure("settled_s", last);
      if (detail) {
        for (int i = 0; i < urls.size(); i++) {
          report.figure(urls.get(i).toString(), each.get(i));
        }
        double more = Settling.seconds(target.dialer(), urls, Duration.ofSeconds(limit));
        if (Double.isInfinite(more)) {
          return output.print(report.failure("current", "not within " + limit + " s more"));
        }
        report.figure("current_s", last + more);
      }
      return output.print(report);
    }
  }

  @Command(
      name = "count-traffic",
      description = {
        "Count the bytes and changes that Ratchet servers receive from their peers.",
        "The WAN figures need every server, and are exact if the count begins and ends at rest."
      })
  static final class TrafficCommand implements Callable<Integer> {
    @Mixin final OutputOptions output = new OutputOptions();

    @Option(
        names = "--console",
        required = true,
        split = ",",
        paramLabel = "URL",
        description = "Admin ports, as https://HOST:PORT. Servers may start or restart meanwhile.")
    List<URI> consoles = new ArrayList<>();

    @Option(names = "--ca", paramLabel = "FILE", description = "PEM certificates to trust.")
    @Nullable Path ca;

    @Option(names = "--seconds", description = "Default: ${DEFAULT-VALUE}.")
    int seconds = 30;

    @Option(
        names = "--every",
        paramLabel = "SECONDS",
        description = "Between readings; a server that dies loses up to this (${DEFAULT-VALUE}).")
    int every = 5;

    @Option(names = "--links", description = "Also show each pair of sites.")
    boolean links;

    @Override
    public Integer call() throws IOException {
      if (every < 1 || seconds < 1) {
        throw new IllegalArgumentException("--seconds and --every must be at least 1");
      }
      try (TrafficMeter meter = new TrafficMeter(ca)) {
        meter.begin(consoles);
        System.err.printf("Counting for %d s.%n", seconds);
        Instant start = Instant.now();
        for (long next = every; next < seconds; next += every) {
          Clock.sleepUntil(start.plusSeconds(next));
          meter.read(consoles);
        }
        Clock.sleepUntil(start.plusSeconds(seconds));
        Traffic traffic = meter.take(consoles);
        Report report = new Report();
        traffic.report("peers", links ? traffic.links(report) : report);
        return output.print(traffic.wan("wan", report));
      }
    }
  }

  private static Instant instant(double epochSeconds) {
    return Instant.ofEpochMilli((long) (epochSeconds * 1_000));
  }
}
