package dev.ratchet.changelog;

import dev.ratchet.history.Event;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.model.RunId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * The oldest of the events that have no numbers yet.
 *
 * @param events by time, and each run's in its own order
 * @param heads how far that takes the runs that it moves
 * @param isAll false if more events wait
 */
record Backlog(List<Event> events, Map<RunId, Long> heads, boolean isAll) {
  private static final int LEAST_READ = 64;

  /** The unread changes of one run. */
  private static final class Run {
    final RunId origin;
    final long head;
    final ArrayDeque<Event> events = new ArrayDeque<>();
    long readUsn;

    Run(RunId origin, long readUsn, long head) {
      this.origin = origin;
      this.readUsn = readUsn;
      this.head = head;
    }

    /** It ends with a whole change. Says whether any event is left. */
    boolean fill(HistoryStore history, int count) {
      if (events.isEmpty() && readUsn < head) {
        long from = readUsn;
        readUsn = head;
        history.read(
            origin,
            from,
            head,
            event -> {
              if (events.size() >= count && usnOf(event) != usnOf(events.getLast())) {
                readUsn = usnOf(events.getLast());
                return false;
              }
              return event.kind() == Event.Kind.MEMBERSHIP
                  || event.kind() == Event.Kind.CUT
                  || events.add(event);
            });
      }
      return !events.isEmpty();
    }
  }

  /** About that many. Throws {@link MissingEvents} if the history lacks any of the backlog. */
  static Backlog after(Frontier done, HistoryStore history, int count) {
    List<Run> runs = new ArrayList<>();
    history
        .heads()
        .forEach((origin, head) -> {
          if (head > done.head(origin)) {
            runs.add(new Run(origin, done.head(origin), head));
          }
        });
    int share = Math.max(LEAST_READ, count / Math.max(1, runs.size()));
    PriorityQueue<Run> waiting =
        new PriorityQueue<>(
            Comparator.comparingLong((Run run) -> run.events.getFirst().stamp().timeMillis())
                .thenComparing(run -> run.events.getFirst().stamp()));
    runs.stream().filter(run -> run.fill(history, share)).forEach(waiting::add);
    List<Event> taken = new ArrayList<>();
    while (taken.size() < count && waiting.poll() instanceof Run run) {
      long usn = usnOf(run.events.getFirst());
      while (!run.events.isEmpty() && usnOf(run.events.getFirst()) == usn) {
        taken.add(run.events.removeFirst());
      }
      if (run.fill(history, share)) {
        waiting.add(run);
      }
    }
    Map<RunId, Long> heads = new HashMap<>();
    for (Run run : runs) {
      heads.put(run.origin, run.events.isEmpty() ? run.head : usnOf(run.events.getFirst()) - 1);
    }
    return new Backlog(taken, heads, waiting.isEmpty());
  }

  private static long usnOf(Event event) {
    return event.stamp().originUsn();
  }
}
