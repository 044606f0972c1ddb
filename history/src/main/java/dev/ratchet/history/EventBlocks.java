package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.state.change.EntryId;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Stores a run's events in blocks, by USN and entry. The blocks of one period never overlap, so an
 * event is in the first block whose key is not before its own.
 */
final class EventBlocks {
  private static final int BLOCK_BYTES = 4 << 10;

  private static final Comparator<Event> ORDER =
      Comparator.comparingLong((Event event) -> event.stamp().originUsn())
          .thenComparingLong(Event::entry);

  private EventBlocks() {}

  /** The events are of one run, and no other event of it lies between them. It sorts the list. */
  static void write(List<Event> stretch, WriteBatch batch) throws RocksDBException {
    stretch.sort(ORDER);
    ByteWriter block = new ByteWriter();
    ByteWriter body = new ByteWriter();
    for (int i = 0; i < stretch.size(); i++) {
      Event event = stretch.get(i);
      long usn = event.stamp().originUsn();
      block.varLong(usn).varLong(event.entry()).bytes(event.writeBody(body.clear()));
      if (block.size() >= BLOCK_BYTES
          || i + 1 == stretch.size()
          || period(stretch.get(i + 1)) != period(event)) {
        batch.put(
            EventKeys.event(period(event), event.stamp().origin(), usn, event.entry()),
            block.toArray());
        block.clear();
      }
    }
  }

  /**
   * Visits the period's events of that run, from that USN and entry on, until the visitor says
   * false.
   */
  static void read(
      HistoryFiles files,
      int period,
      RunId origin,
      long fromUsn,
      long fromEntry,
      Predicate<Event> visitor) {
    var _ =
        files.scan(
            EventKeys.event(period, origin, fromUsn, fromEntry),
            EventKeys.event(period, origin, Long.MAX_VALUE, EntryId.NONE),
            false,
            (_, block) -> {
              for (ByteReader in = new ByteReader(block); in.hasMore(); ) {
                long usn = in.varLong();
                long entry = in.varLong();
                int length = in.varInt();
                if (usn < fromUsn || (usn == fromUsn && entry < fromEntry)) {
                  in.skip(length);
                } else if (!visitor.test(Event.readBody(entry, origin, usn, in))) {
                  return false;
                }
              }
              return true;
            });
  }

  /** The same up to a USN, across these periods. A clock can go back, so they may interleave. */
  static void readInOrder(
      HistoryFiles files,
      List<Integer> periods,
      RunId origin,
      long fromUsn,
      long lastUsn,
      Predicate<Event> visitor) {
    record Start(int period, long usn) {}
    PriorityQueue<Start> starts = new PriorityQueue<>(Comparator.comparingLong(Start::usn));
    periods.forEach(period -> starts.add(new Start(period, fromUsn)));
    boolean[] isWanted = {true};
    while (isWanted[0] && starts.poll() instanceof Start start) {
      read(
          files,
          start.period,
          origin,
          start.usn,
          EntryId.NONE,
          event -> {
            long usn = event.stamp().originUsn();
            if (usn > lastUsn) {
              return false;
            } else if (starts.peek() instanceof Start other && other.usn < usn) {
              return !starts.add(new Start(start.period, usn));
            }
            isWanted[0] = visitor.test(event);
            return isWanted[0];
          });
    }
  }

  /** Visits the period's events, run by run. */
  static void readAll(HistoryFiles files, int period, Consumer<Event> visitor) {
    var _ =
        files.scan(
            EventKeys.start(period),
            EventKeys.afterEvents(period),
            false,
            (key, block) -> {
              RunId origin = EventKeys.originOfEvents(key);
              for (ByteReader in = new ByteReader(block); in.hasMore(); ) {
                long usn = in.varLong();
                long entry = in.varLong();
                var _ = in.varInt();
                visitor.accept(Event.readBody(entry, origin, usn, in));
              }
              return true;
            });
  }

  static int period(Event event) {
    return EventKeys.period(event.stamp().timeMillis());
  }
}
