package dev.ratchet.changelog;

import dev.ratchet.history.Event;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.MissingEvents;
import dev.ratchet.model.RunId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds what numbers stand for, in one keeper's history. Safe for any thread. */
public final class LogReader {
  private static final int SLICE_BYTES = 512 << 10;
  private static final int KEPT_CUTS = 512;
  private static final int KEPT_LISTS = 4;

  private record Found(Cut.Link link, Cut cut) {}

  private record Oldest(long start, long expiry, long number) {}

  private record Target(RunId origin, long usn, long entry) {}

  private final Cuts cuts;
  private final HistoryStore history;
  private final SequencedMap<Cut.Link, Cut> heads = new LinkedHashMap<>(16, 0.75f, true);
  private final SequencedMap<Cut.Link, List<LogRecord>> lists =
      new LinkedHashMap<>(16, 0.75f, true);
  private @Nullable Oldest oldest;

  public LogReader(Cuts cuts, HistoryStore history) {
    this.cuts = cuts;
    this.history = history;
  }

  /** See {@link LogSource#read}. It has the given status, unless it fails. */
  public synchronized Slice read(
      Cuts.Latest latest, long from, long to, int count, Slice.Status status) {
    Cut cut = Cut.decode(latest.stored());
    Found head = new Found(latest.link(cut), cut);
    long first = first(head);
    // Consumers that have read nothing ask from 0.
    long begin = from == LogSource.OLDEST || (from == 0 && first == 1) ? first : from;
    if (begin < first || begin > cut.last() + 1) {
      return new Slice(Slice.Status.OUT_OF_RANGE, first, cut.last(), begin, List.of());
    }
    long end = Math.min(Math.min(to, cut.last()), begin + count - 1);
    List<LogRecord> records = new ArrayList<>();
    try {
      for (int bytes = 0; begin + records.size() <= end && bytes < SLICE_BYTES; ) {
        Found found = find(head, begin + records.size());
        List<LogRecord> all = recordsOf(found.link);
        for (long at = begin + records.size();
            at <= Math.min(end, found.cut.last()) && bytes < SLICE_BYTES;
            at++) {
          records.add(all.get((int) (at - found.cut.first())));
          bytes += records.getLast().weight();
        }
      }
    } catch (MissingEvents e) {
      if (records.isEmpty()) {
        Slice.Status cause = e.haveExpired ? Slice.Status.OUT_OF_RANGE : Slice.Status.LACKING;
        return new Slice(cause, first, cut.last(), begin, List.of());
      }
    }
    return new Slice(status, first, cut.last(), begin, records);
  }

  private Found find(Found head, long number) {
    Found at = head;
    while (at.cut.first() > number) {
      at =
          get(
              at.cut.earlier().stream()
                  .filter(it -> it.last() >= number)
                  .findFirst()
                  .orElseThrow());
    }
    return at;
  }

  private Found get(Cut.Link link) {
    return new Found(link, remember(heads, KEPT_CUTS, link, () -> Cut.decode(cuts.get(link))));
  }

  private List<LogRecord> recordsOf(Cut.Link link) {
    return remember(lists, KEPT_LISTS, link, () -> complete(Cut.bodyOf(cuts.get(link)).items()));
  }

  private static <T> T remember(
      SequencedMap<Cut.Link, T> kept, int most, Cut.Link link, Supplier<T> make) {
    T found = kept.computeIfAbsent(link, _ -> make.get());
    if (kept.size() > most) {
      kept.pollFirstEntry();
    }
    return found;
  }

  private List<LogRecord> complete(List<Item> items) {
    Map<Target, Event> events = new HashMap<>();
    spans(items)
        .forEach((run, usns) ->
            history.read(
                run,
                usns.getMin() - 1,
                usns.getMax(),
                event -> {
                  events.put(new Target(run, event.stamp().originUsn(), event.entry()), event);
                  return true;
                }));
    return items.stream()
        .map(item ->
            item.usn() == 0
                ? item.record()
                : item.completedBy(
                    Objects.requireNonNull(
                        events.get(new Target(item.origin(), item.usn(), item.record().entry())))))
        .toList();
  }

  private static Map<RunId, LongSummaryStatistics> spans(List<Item> items) {
    return items.stream()
        .filter(item -> item.usn() > 0)
        .collect(Collectors.groupingBy(Item::origin, Collectors.summarizingLong(Item::usn)));
  }

  /** The first number of the oldest cut that has not expired. */
  private long first(Found head) {
    long expiry = history.completeFromMillis();
    if (expiry == 0) {
      return head.cut.start();
    } else if (oldest == null || oldest.start != head.cut.start() || oldest.expiry != expiry) {
      long number = head.cut.last() + 1;
      for (List<Cut.Link> links = head.cut.linksAfter(head.link); ; ) {
        Cut.Link kept = links.stream().filter(link -> !hasExpired(link)).findFirst().orElse(null);
        if (kept == null) {
          break;
        }
        try {
          Cut cut = get(kept).cut;
          number = cut.first();
          links = cut.earlier();
        } catch (MissingEvents yetToBeFetched) {
          return head.cut.start();
        }
      }
      oldest = new Oldest(head.cut.start(), expiry, number);
    }
    return oldest.number;
  }

  private boolean hasExpired(Cut.Link link) {
    try {
      spans(Cut.bodyOf(cuts.get(link)).items())
          .forEach((run, usns) -> history.read(run, usns.getMin() - 1, usns.getMax(), _ -> false));
      return false;
    } catch (MissingEvents e) {
      return e.haveExpired;
    }
  }
}
