package dev.ratchet.history;

import dev.ratchet.model.RunId;
import dev.ratchet.state.change.EntryId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Remembers each run's last USN in each period, so that reading a run's latest events need not look
 * into hundreds of periods. For one thread at a time.
 */
final class RunEnds {
  private static final int KEPT_RUNS = 2048;

  private final HistoryFiles files;
  private final SequencedMap<RunId, Map<Integer, Long>> known =
      new LinkedHashMap<>(16, 0.75f, true);

  RunEnds(HistoryFiles files) {
    this.files = files;
  }

  /** It is 0 if the period has none of the run's events. */
  long lastUsn(RunId origin, int period) {
    Map<Integer, Long> ofRun = known.computeIfAbsent(origin, _ -> new HashMap<>());
    if (known.size() > KEPT_RUNS) {
      known.pollFirstEntry();
    }
    return ofRun.computeIfAbsent(period, _ -> read(origin, period));
  }

  /** The run has got more events in that period. */
  void forget(RunId origin, int period) {
    if (known.get(origin) instanceof Map<Integer, Long> ofRun) {
      ofRun.remove(period);
    }
  }

  long read(RunId origin, int period) {
    long[] usn = {0};
    var _ =
        files.scan(
            EventKeys.event(period, origin, 0, EntryId.NONE),
            EventKeys.event(period, origin, Long.MAX_VALUE, EntryId.NONE),
            true,
            (key, _) -> {
              usn[0] = EventKeys.lastUsnOfEvents(key);
              return false;
            });
    return usn[0];
  }
}
