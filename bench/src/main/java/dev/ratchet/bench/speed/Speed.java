package dev.ratchet.bench.speed;

import dev.ratchet.bench.load.Job;
import dev.ratchet.bench.load.Load;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.load.Stream;
import dev.ratchet.bench.load.Workload;
import dev.ratchet.bench.probe.Clock;
import dev.ratchet.bench.probe.Settling;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.result.Report;
import dev.ratchet.client.Dialer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Throughput and latency of the everyday requests. Reads go to one server, and writes to all. */
public final class Speed {
  /** What can be measured, in the order of a full run. */
  public enum Case {
    SEARCH,
    SEARCH_PIPELINED,
    SIGN_IN,
    SIGN_IN_BY_NAME,
    SIGN_IN_NEW_CONNECTION,
    SIGN_IN_TLS,
    SEARCH_PLAIN_CLIENT,
    SIGN_IN_PLAIN_CLIENT,
    OVERLOAD,
    LOOKUP_LATENCY,
    WRITE_LATENCY,
    WRITES;

    String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** How each case is run. */
  public record Settings(
      int sessions, int writers, int depth, double peakWrites, int warmUp, int seconds) {}

  private static final int FLOODING_SESSIONS = 256;
  private static final int FLOOD_DEPTH = 1024;
  private static final int MATES_WRITES_A_SECOND = 200;
  private static final Duration LONGEST_CATCH_UP = Duration.ofMinutes(5);

  private final LoadTarget all;
  private final LoadTarget first;
  private final Settings settings;
  private final boolean uneven;
  private final Report report;
  private double searchesPerSecond;

  public Speed(LoadTarget target, Settings settings, boolean uneven, Report report) {
    this.all = target;
    this.first = target.only(List.of(target.servers().all().getFirst()));
    this.settings = settings;
    this.uneven = uneven;
    this.report = report;
  }

  public void run(Case what) {
    switch (what) {
      case SEARCH -> searchesPerSecond = rate(what, first, Kind.LOOKUP, flatOut(Job.FIND_BY_UID));
      case SEARCH_PIPELINED ->
          rate(what, first, Kind.LOOKUP, flatOut(Job.FIND_BY_UID).pipelined(settings.depth()));
      case SIGN_IN -> rate(what, first, Kind.SIGN_IN, flatOut(Job.AUTHENTICATE));
      case SIGN_IN_NEW_CONNECTION ->
          rate(what, first, Kind.SIGN_IN, flatOut(Job.AUTHENTICATE_ON_NEW_CONNECTION));
      case SIGN_IN_TLS ->
          rate(what, withTls(), Kind.SIGN_IN, flatOut(Job.AUTHENTICATE_ON_NEW_CONNECTION));
      case SEARCH_PLAIN_CLIENT, SIGN_IN_PLAIN_CLIENT ->
          report.figure(
              what.key() + "_per_s",
              PlainClients.perSecond(first, what == Case.SIGN_IN_PLAIN_CLIENT, settings));
      case SIGN_IN_BY_NAME -> rate(what, first, Kind.SIGN_IN, flatOut(Job.AUTHENTICATE_BY_NAME));
      case OVERLOAD -> overload();
      case LOOKUP_LATENCY -> lookupLatency();
      case WRITE_LATENCY -> {
        latency("write", measure(what, all, settings.warmUp(), peakWrites()), Kind.WRITE);
        settle();
      }
      case WRITES -> writes();
    }
  }

  private double rate(Case what, LoadTarget target, Kind kind, Stream stream) {
    double perSecond = measure(what, target, settings.warmUp(), stream).perSecond(kind);
    report.figure(what.key() + "_per_s", perSecond);
    return perSecond;
  }

  /** Five times what the server managed flat out, while another server takes a few writes. */
  private void overload() {
    if (searchesPerSecond == 0) {
      run(Case.SEARCH);
    }
    Stream flood =
        Stream.of(Job.FIND_UNLESS_BUSY, 5 * searchesPerSecond, FLOODING_SESSIONS)
            .pipelined(FLOOD_DEPTH);
    LoadTarget mate = all.only(List.of(all.servers().all().getLast()));
    Stream writes = Stream.of(Job.RESET_PASSWORD, MATES_WRITES_A_SECOND, settings.sessions());
    Supplier<Recording> writing = () -> measure(Case.OVERLOAD, mate, settings.warmUp(), writes);
    latency("calm_mate_write", writing.get(), Kind.WRITE);
    try (Load load = new Load(first, Workload.of(flood), 0, Load.OPEN_ENDED)) {
      latency("overload_mate_write", writing.get(), Kind.WRITE);
      Load.Ended before = load.ended();
      Instant start = Instant.now();
      Clock.sleepMillis(1000L * settings.seconds());
      Load.Ended after = load.ended();
      double seconds = Clock.secondsSince(start);
      report.figure("overload_answered_per_s", (after.well() - before.well()) / seconds);
      report.figure("overload_refused_per_s", (after.badly() - before.badly()) / seconds);
      if (after.wrongly() > 0) {
        report.failure("overload_wrong_answers", "" + after.wrongly());
      }
    }
  }

  /** At half of what the server managed flat out, beside the peak rate of writes. */
  private void lookupLatency() {
    if (searchesPerSecond == 0) {
      run(Case.SEARCH);
    }
    Stream lookups = Stream.of(Job.FIND_BY_UID, searchesPerSecond / 2, settings.sessions());
    Recording both = measure(Case.LOOKUP_LATENCY, first, settings.warmUp(), lookups, peakWrites());
    latency("half_load_lookup", both, Kind.LOOKUP);
    report.figure("half_load_writes_per_s", both.perSecond(Kind.WRITE));
    settle();
  }

  /** Starts and ends with the replicas level, so that no work is left out of the time. */
  private void writes() {
    Stream resets = Stream.of(Job.RESET_PASSWORD, Stream.FLAT_OUT, settings.writers());
    if (settings.warmUp() > 0) {
      Load.run(all, Workload.of(resets), 0, settings.warmUp());
    }
    settle();
    Recording written = measure(Case.WRITES, all, 0, resets);
    double lag = settle();
    report.figure("writes_acknowledged_per_s", written.perSecond(Kind.WRITE));
    report.figure(
        "writes_applied_on_all_per_s",
        written.measured(Kind.WRITE).succeeded() / (written.seconds() + lag));
  }

  private void latency(String name, Recording recording, Kind kind) {
    report.figure(name + "_per_s", recording.perSecond(kind));
    report.figure(name + "_p50_ms", recording.measured(kind).millisAt(50));
    report.figure(name + "_p99_ms", recording.measured(kind).millisAt(99));
    report.figure(
        name + "_generator_lag_p99_ms", recording.measured(Kind.GENERATOR_LAG).millisAt(99));
  }

  private Recording measure(Case what, LoadTarget target, int warmUp, Stream... streams) {
    Workload workload = Workload.of(streams).withUnevenKeys(uneven);
    Recording recording = Load.run(target, workload, warmUp, settings.seconds());
    if (recording.wrongAnswers() > 0) {
      report.failure(what.key() + "_wrong_answers", recording.notes().toString());
    } else if (recording.savedAlone() > 0) {
      report.failure(what.key() + "_saved_alone", recording.savedAlone() + " writes");
    } else if (!recording.notes().isEmpty()) {
      report.remark(what.key() + "_notes", recording.notes().toString());
    }
    return recording;
  }

  private double settle() {
    var urls = all.servers().all();
    return urls.size() == 1 ? 0 : Settling.seconds(all.dialer(), urls, LONGEST_CATCH_UP);
  }

  private Stream flatOut(Job job) {
    return Stream.of(job, Stream.FLAT_OUT, settings.sessions());
  }

  private Stream peakWrites() {
    return Stream.of(Job.RESET_PASSWORD, settings.peakWrites(), settings.sessions());
  }

  private LoadTarget withTls() {
    Dialer plain = first.dialer();
    return first.through(
        new Dialer(plain.bindDn(), plain.password(), plain.caFile(), true, plain.timeout()));
  }
}
