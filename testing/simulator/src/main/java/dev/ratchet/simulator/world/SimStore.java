package dev.ratchet.simulator.world;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.replication.port.Store;
import dev.ratchet.replication.record.Mount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One process's entries: a prefix of its journal, of which a shorter prefix is flushed. */
final class SimStore implements Store {

  /** The clients' changes that are applied. */
  final BitSet entries = new BitSet();

  private final DiskImage image;
  private final SimLayers layers;
  private final ReplicaProcess process;
  private final Deque<Long> outstanding = new ArrayDeque<>();
  private final List<Change> tailWithValues = new ArrayList<>();
  private long appliedUsn;
  private long lastEditUsn;
  private long requestedUsn;
  private long tailFromUsn;
  private long tailUntilUsn;
  private boolean readable;
  private boolean bulk;
  private long bulkUsn;
  private int heldBack;
  private long heldWeight;

  SimStore(DiskImage image, ReplicaProcess process) {
    this.image = image;
    this.layers = new SimLayers(image, process);
    this.process = process;
    this.requestedUsn = image.storedUsn;
    Violation.unless(requestedUsn <= image.facts.size(), "the store is not past the journal's end");
    advanceTo(requestedUsn);
  }

  /** As in a real store, it names the batch that is being written. */
  @Override
  public long seenUsn() {
    return outstanding.isEmpty() ? appliedUsn : outstanding.element();
  }

  @Override
  public long durableUsn() {
    return image.storedUsn;
  }

  @Override
  public void journaled(long usn, Change change) {
    if (tailUntilUsn == 0) {
      tailFromUsn = usn;
    } else {
      Violation.unless(usn == tailUntilUsn + 1, "write checks hear of every change, in order");
    }
    tailUntilUsn = usn;
    if (process.guest != null) {
      process.guest.journaled(usn, change);
    } else if (SimValues.of(change) != null) {
      tailWithValues.add(change);
    }
  }

  @Override
  public List<Cell> cellsOf(Change change, LongPredicate entries) {
    if (process.guest != null) {
      return process.guest.cellsOf(change, entries);
    }
    return SimValues.of(change) instanceof SimValues values
        ? values.edits().stream()
            .filter(edit -> edit.step() == null && entries.test(edit.cell().entry()))
            .map(SimValues.Edit::cell)
            .toList()
        : List.of();
  }

  /** The clients' changes that reads see. */
  List<Change> shown() {
    return changesOf(image.facts.subList(0, (int) appliedUsn)).toList();
  }

  /** Those that a check sees. Some come twice. */
  List<Change> held() {
    return Stream.concat(changesOf(image.facts), tailWithValues.stream()).toList();
  }

  private static Stream<Change> changesOf(List<Fact> facts) {
    return facts.stream().filter(fact -> fact.edit() != null).map(Fact::change);
  }

  long unappliedTail() {
    return LongStream.rangeClosed(Math.max(appliedUsn + 1, tailFromUsn), tailUntilUsn)
        .filter(usn -> image.mountHolding(usn) == null)
        .count();
  }

  @Override
  public void journaledInBulk(long lastUsn) {
    tailFromUsn = tailUntilUsn == 0 ? appliedUsn + 1 : tailFromUsn;
    tailUntilUsn = lastUsn;
    if (process.guest != null) {
      process.guest.journaledInBulk(lastUsn);
    }
  }

  @Override
  public void apply(long firstUsn, List<Change> changes) {
    Violation.unless(!bulk, "a bulk apply ends before a live one");
    Violation.unless(
        outstanding.stream().filter(usn -> usn > bulkUsn).count() < 2,
        "at most two applies are outstanding");
    request(firstUsn, changes);
    start();
  }

  @Override
  public void applyBulk(long firstUsn, ChangeBlock block) {

    Violation.unless(!readable, "no client reads during a bulk apply");
    bulk = true;
    request(firstUsn, block.changes());
    bulkUsn = requestedUsn;
    heldWeight += block.weight();
    if (heldWeight >= bulkWindow() / 2) {
      start();
    }
  }

  @Override
  public void mount(long firstUsn, Mount mount) {
    Violation.unless(!bulk, "a bulk apply ends before a mount");
    Violation.unless(firstUsn == requestedUsn + 1, "changes are applied in order, once");
    Violation.unless(image.fetched.containsAll(mount.layers()), "a mount's files are on its disk");
    requestedUsn += mount.count();
    start();
  }

  @Override
  public SimLayers layers() {
    return layers;
  }

  @Override
  public void endBulk() {
    bulk = false;
    if (heldBack > 0) {
      start();
    }
  }

  @Override
  public long bulkWindow() {
    return process.machine.world.conditions.erratic() ? 1000 : 2 << 20;
  }

  private void request(long firstUsn, List<Change> changes) {
    Violation.unless(firstUsn == requestedUsn + 1, "changes are applied in order, once");
    for (Change change : changes) {
      Violation.unless(
          requestedUsn < image.facts.size()
              && image.facts.get((int) requestedUsn++).change().stamp().equals(change.stamp()),
          "what is applied is what was journaled");
    }
    heldBack += changes.size();
  }

  private void start() {
    outstanding.add(requestedUsn);
    process.startApply(new Input.Applied(requestedUsn), heldBack);
    heldBack = 0;
    heldWeight = 0;
  }

  void finishApply(long usn) {
    outstanding.remove();
    advanceTo(usn);
  }

  void flush() {
    if (process.machine.flushes) {
      image.storedUsn = appliedUsn;
      image.servedUsn = readable ? appliedUsn : image.servedUsn;
    }
  }

  /** Shows all that was applied behind the gate. */
  void openToClients() {
    Violation.unless(appliedUsn >= bulkUsn, "a bulk apply is over before clients read");
    if (!readable) {
      readable = true;
      image.facts.subList(0, (int) appliedUsn).forEach(this::show);
    }
  }

  /** That of the last applied change that a client can see. */
  long lastEditUsn() {
    return lastEditUsn;
  }

  long appliedUsn() {
    return appliedUsn;
  }

  /** Whether a write check sees every change before that USN, applied or in the tail. */
  boolean knowsAllBefore(long usn) {
    return appliedUsn == usn - 1 || (tailUntilUsn == usn - 1 && tailFromUsn <= appliedUsn + 1);
  }

  /** The last applied fact of that kind, or -1. */
  int newest(SimEdit.Kind kind) {
    for (int usn = (int) appliedUsn; usn > 0; usn--) {
      Fact fact = image.facts.get(usn - 1);
      if (fact.edit() != null && fact.edit().kind() == kind) {
        return fact.index();
      }
    }
    return -1;
  }

  private void advanceTo(long usn) {
    if (process.guest != null && appliedUsn < usn) {
      process.guest.apply(
          image.facts.subList((int) appliedUsn, (int) usn).stream().map(Fact::change).toList());
    }
    while (appliedUsn < usn) {
      Fact fact = image.facts.get((int) appliedUsn++);
      entries.set(fact.index(), fact.edit() != null);
      lastEditUsn = fact.edit() == null ? lastEditUsn : appliedUsn;
      if (readable) {
        show(fact);
      }
    }
  }

  private void show(Fact fact) {
    if (fact.edit() != null && !process.runsUnderOldToken()) {
      for (Observer observer : process.observers()) {
        observer.shown(process.machine, fact);
      }
    }
  }
}
