package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.wire.Message.Late;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Names the servers that lag behind a quorum, so that their leases run out. Load alone leaves
 * nobody out, and neither does a wait for another site.
 */
final class Latecomers {
  private static final int PROBES_PER_LATE = 4;

  /** What a quorum showed of each origin at some time, and others did not. */
  private record Probe(Map<Integer, Long> heads, long at) {}

  private final Timing timing;
  private final AwakeClock clock;
  private final Tempo tempo;
  private final Map<RunId, Reporter> reporters;

  /**
   * Each probe is judged twice: soon for {@link Stragglers}, and then for servers that are late.
   */
  private final Deque<Probe> freshProbes = new ArrayDeque<>();

  private final Deque<Probe> probes = new ArrayDeque<>();
  private final Stragglers stragglers;
  private final Map<RunId, Long> namedAt = new HashMap<>();
  private Map<Integer, Long> unprobed = new HashMap<>();
  private long probedAt;

  Latecomers(
      Timing timing,
      AwakeClock clock,
      Tempo tempo,
      MemberLists lists,
      Map<RunId, Reporter> reporters) {
    this.timing = timing;
    this.clock = clock;
    this.tempo = tempo;
    this.reporters = reporters;
    stragglers =
        new Stragglers(
            timing.patience().warmUp(),
            run ->
                reporters.get(run) instanceof Reporter it
                    && lists.members().contains(it.mate.address()),
            run -> reporters.get(run) instanceof Reporter it && it.mate.stillLags());
  }

  /** The reporters may have changed. */
  void regroup() {
    stragglers.retain(reporters.keySet());
    reporters.keySet().forEach(run -> stragglers.joined(run, clock.awake()));
  }

  void quorumShows(int origin, long usn) {
    unprobed.put(origin, usn);
  }

  /** Returns the origins that are still held up, and so have to be probed again. */
  BitSet advance(long offSiteMillis, IntToLongFunction commonUsn) {
    findStragglers(Beat.MILLIS + 2 * tempo.pauseMillis() + offSiteMillis);
    long lateMillis = timing.late() + 2 * tempo.pauseMillis();
    BitSet heldUp = new BitSet();
    while (!probes.isEmpty() && clock.reached(probes.element().at + lateMillis)) {
      judge(probes.remove(), commonUsn, heldUp);
    }
    if (!unprobed.isEmpty() && clock.reached(probedAt + lateMillis / PROBES_PER_LATE)) {
      probedAt = clock.awake();
      probes.add(new Probe(unprobed, probedAt));
      freshProbes.add(probes.getLast());
      unprobed = new HashMap<>();
      clock.reached(probes.element().at + lateMillis);
    }
    return heldUp;
  }

  private void judge(Probe probe, IntToLongFunction commonUsn, BitSet heldUp) {
    Set<RunId> late = lacking(probe);
    late.addAll(stragglers.found());
    probe.heads.forEach((origin, usn) -> {
      if (commonUsn.applyAsLong(origin) < usn) {
        heldUp.set(origin);
      }
    });
    if (!heldUp.isEmpty()) {
      for (Reporter reporter : reporters.values()) {
        Stream.concat(reporter.holders.stream(), reporter.panels.stream().flatMap(List::stream))
            .filter(run -> !reporters.containsKey(run))
            .forEach(late::add);
      }
    }
    // A verdict lasts for the probation. Repeating it sooner would only add to the site's load.
    namedAt.values().removeIf(at -> clock.awake() - at >= timing.lease());
    late.removeIf(run -> namedAt.putIfAbsent(run, clock.awake()) != null);
    if (!late.isEmpty()) {
      Late message = new Late(List.copyOf(late));
      reporters.values().forEach(reporter -> reporter.mate.send(message));
    }
  }

  private void findStragglers(long lagMillis) {
    while (!freshProbes.isEmpty() && clock.reached(freshProbes.element().at + lagMillis)) {
      Set<RunId> missed = lacking(freshProbes.remove());
      // Its roles may be what swamps a server. It finds that out itself, and gives them up.
      missed.removeIf(run ->
          reporters.get(run) instanceof Reporter it && it.mate.isSwamped() && !it.mate.lags());
      stragglers.probed(missed, clock.awake());
    }
  }

  private Set<RunId> lacking(Probe probe) {
    Set<RunId> lacking = new LinkedHashSet<>();
    probe.heads.forEach((origin, usn) -> {
      for (Reporter reporter : reporters.values()) {
        if (reporter.head(origin) < usn && !waitsForWan(reporter)) {
          lacking.add(reporter.mate.run());
        }
      }
    });
    return lacking;
  }

  /**
   * A server that waits is heard asking for leases. Between two waits it applies what has crossed.
   */
  boolean waitsForWan(Reporter reporter) {
    return (reporter.queued || clock.awake() - reporter.queuedUntil < timing.late())
        && !(reporter.mate.peer() instanceof Peer peer && peer.quietMillis() > timing.hold());
  }
}
