package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The up-to-dateness vector. For each run it has a position ("I hold everything that its journal
 * held up to here") and a head (its newest change held), so that a gap shows as a mismatch.
 *
 * <p>Entries are ordered by when they last moved, and everything sent in steady state is read from
 * the recent end. Retired runs sink to the other end, where they cost only memory.
 */
public final class Vector {

  private static final class Slot {
    final RunId run;
    long position;
    long head;
    long movedAtUsn;
    long movedAtTick;

    Slot(RunId run) {
      this.run = run;
    }
  }

  private final LinkedHashMap<RunId, Slot> slots = new LinkedHashMap<>();
  private long tick;

  public long position(RunId run) {
    Slot slot = slots.get(run);
    return slot == null ? 0 : slot.position;
  }

  public long head(RunId run) {
    Slot slot = slots.get(run);
    return slot == null ? 0 : slot.head;
  }

  public boolean holds(Collection<Position> heads) {
    return heads.stream().allMatch(head -> head(head.run()) >= head.usn());
  }

  public int size() {
    return slots.size();
  }

  /** A counter that rises whenever an entry moves. */
  public long tick() {
    return tick;
  }

  /** The positions that moved after a tick, oldest first. */
  public List<Position> positionsSince(long sinceTick) {
    return recent(false, 0, sinceTick, Long.MAX_VALUE);
  }

  List<Position> positionsFrom(long usn, int recentRuns) {
    return recent(false, recentRuns, Long.MAX_VALUE, usn);
  }

  List<Position> recentHeads(int recentRuns) {
    return recent(true, recentRuns, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  public List<Position> headsSince(long sinceTick) {
    return recent(true, 0, sinceTick, Long.MAX_VALUE);
  }

  private List<Position> recent(boolean heads, int atLeast, long sinceTick, long fromUsn) {
    List<Position> found = new ArrayList<>();
    int seen = 0;
    for (Slot slot : slots.sequencedValues().reversed()) {
      if (seen++ >= atLeast && slot.movedAtTick <= sinceTick && slot.movedAtUsn < fromUsn) {
        break;
      }
      long usn = heads ? slot.head : slot.position;
      if (usn > 0) {
        found.add(new Position(slot.run, usn));
      }
    }
    Collections.reverse(found);
    return found;
  }

  boolean raise(RunId run, long position, long atUsn) {
    if (position <= position(run)) {
      return false;
    }
    move(run, atUsn).position = position;
    return true;
  }

  void advance(Change change, long atUsn) {
    Slot slot = move(change.origin(), atUsn);
    slot.head = change.originUsn();
    slot.position = Math.max(slot.position, slot.head);
  }

  private Slot move(RunId run, long atUsn) {
    Slot slot = slots.computeIfAbsent(run, Slot::new);
    slots.putLast(run, slot);
    slot.movedAtUsn = atUsn;
    slot.movedAtTick = ++tick;
    return slot;
  }

  void write(ByteWriter out) {
    out.varLong(slots.size());
    for (Slot slot : slots.values()) {
      slot.run.write(out);
      out.varLong(slot.position).varLong(slot.head).varLong(slot.movedAtUsn);
    }
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      RunId run = RunId.read(in);
      long position = in.varLong();
      long head = in.varLong();
      Slot slot = move(run, in.varLong());
      slot.position = position;
      slot.head = head;
    }
  }
}
