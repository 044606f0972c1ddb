package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which of one run's changes a keeper has recorded: all up to its head, apart from the holes. Each
 * change names the one before it, so no hole goes unnoticed.
 */
final class RunCoverage {
  static final Gap EXPIRED = new Gap(Long.MAX_VALUE, Long.MAX_VALUE);

  final RunId origin;
  private long head;
  private long headMillis;
  private List<Hole> holes = List.of();

  /** Changes up to this one may count as recorded though their events are gone. */
  private long expiredUsn;

  RunCoverage(RunId origin) {
    this.origin = origin;
  }

  static RunCoverage read(RunId origin, ByteReader in) {
    RunCoverage run = new RunCoverage(origin);
    run.head = in.varLong();
    run.headMillis = in.varLong();
    run.holes = in.list(Hole::read);
    run.expiredUsn = in.hasMore() ? in.varLong() : 0;
    return run;
  }

  byte[] encode() {
    return new ByteWriter()
        .varLong(head)
        .varLong(headMillis)
        .list(holes, Hole::write)
        .varLong(expiredUsn)
        .toArray();
  }

  List<Hole> holes() {
    return holes;
  }

  long head() {
    return head;
  }

  void expire(long usn) {
    expiredUsn = Math.max(expiredUsn, usn);
  }

  /** For a supplier to list among its holes. Its time dates none of the taker's. */
  Hole expired() {
    return new Hole(origin, 0, expiredUsn, EXPIRED);
  }

  /** Throws unless it has the events of all changes in (afterUsn, lastUsn]. */
  void require(long afterUsn, long lastUsn) {
    if (afterUsn < expiredUsn
        || lastUsn > head
        || holes.stream().anyMatch(hole -> hole.within(afterUsn, lastUsn) != null)) {
      throw new MissingEvents(afterUsn < expiredUsn);
    }
  }

  boolean holds(long usn) {
    return usn <= head
        && holes.stream().noneMatch(hole -> hole.afterUsn() < usn && usn <= hole.lastUsn());
  }

  void record(Change change) {
    long millis = change.stamp().timeMillis();
    var _ = expect(change.previousUsn(), millis);
    if (change.previousUsn() < head) {
      fill(change.previousUsn(), change.originUsn());
    }
    if (change.originUsn() >= head) {
      head = change.originUsn();
      headMillis = millis;
    }
  }

  /** The run had made its changes up to that USN by that time. Says whether that is news. */
  boolean expect(long usn, long millis) {
    if (usn <= head) {
      return false;
    }
    holes =
        Stream.concat(
                holes.stream(), Stream.of(new Hole(origin, head, usn, new Gap(headMillis, millis))))
            .toList();
    head = usn;
    return true;
  }

  void fill(long afterUsn, long lastUsn) {
    holes = holes.stream().flatMap(hole -> hole.without(afterUsn, lastUsn)).toList();
  }

  /** The parts of another keeper's hole that are recorded here. */
  List<Hole> heldOf(Hole wanted) {
    Stream<Hole> parts = Stream.ofNullable(wanted.within(0, head));
    for (Hole own : holes) {
      parts = parts.flatMap(part -> part.without(own.afterUsn(), own.lastUsn()));
    }
    return parts.toList();
  }

  /**
   * Another keeper lacks these changes too, and may know that they are older than it seems here.
   */
  void date(Hole theirs) {
    holes =
        holes.stream()
            .map(own ->
                own.lastUsn() <= theirs.lastUsn()
                        && own.time().toMillis() > theirs.time().toMillis()
                    ? new Hole(
                        origin,
                        own.afterUsn(),
                        own.lastUsn(),
                        new Gap(own.time().fromMillis(), theirs.time().toMillis()))
                    : own)
            .toList();
  }
}
