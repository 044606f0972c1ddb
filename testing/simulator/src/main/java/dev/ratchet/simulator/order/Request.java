package dev.ratchet.simulator.order;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.Lift;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Step;
import dev.ratchet.model.Versions;
import dev.ratchet.model.Write.Draft;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.model.Write.Verdict;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Script;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import dev.ratchet.simulator.world.SimValues;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's request, and what became of it. Its check does for a few cells what the directory's
 * does for an entry, and leaves every choice of a version to {@link Versions}.
 */
final class Request implements Script {
  enum Kind {
    READ,
    PLAIN,
    /** The owner makes it, though it has no condition. */
    PASSED,
    /** It writes only if a cell is still as its client saw it. */
    SWAP,
    /** It reads a cell and writes, whatever it finds. */
    INCREMENT
  }

  enum Result {
    UNKNOWN,
    SAVED,
    /** Its condition did not hold. */
    FAILED,
    REFUSED
  }

  final int number;
  final Kind kind;
  final List<Cell> written;

  /** What its condition reads. */
  final Cell tested;

  final Machine server;
  final long sentAt;

  /** The request ahead of it on its connection. */
  final @Nullable Request earlier;

  /** That of the server which took it, and later of the one which answered. */
  String site;

  /** The value that a swap expects, or that an increment has read. */
  int found = Stored.FIRST;

  Result result = Result.UNKNOWN;
  long endedAt = Long.MAX_VALUE;
  long stampedAt = Long.MAX_VALUE;
  boolean noticed;
  @Nullable Stored seen;

  /** By how much the clocks that dated it were behind and ahead, in milliseconds. */
  long leastError;

  long mostError;
  Consumer<Machine> onStamp = _ -> {};
  private long arrivedMillis;
  private long leadMillis;
  private boolean conditionFailed;

  Request(
      int number,
      Kind kind,
      List<Cell> written,
      Cell tested,
      Machine server,
      long sentAt,
      @Nullable Request earlier) {
    this.number = number;
    this.kind = kind;
    this.written = written;
    this.tested = tested;
    this.server = server;
    site = server.site();
    this.sentAt = sentAt;
    this.earlier = earlier;
  }

  /** Whatever time has passed since {@link #sentAt}, it has waited in its server. */
  void send(SimSession session) {
    SimEdit.Kind edit = isByOwner() ? SimEdit.Kind.CONDITIONAL : SimEdit.Kind.MODIFY;
    SimRequest request =
        new SimRequest(number, server.now(), session, kind == Kind.READ ? null : edit, 0);
    server.ask(request.readingAll().following(this));
  }

  boolean isConditional() {
    return kind == Kind.SWAP || kind == Kind.INCREMENT;
  }

  boolean isByOwner() {
    return isConditional() || kind == Kind.PASSED;
  }

  boolean writes(Cell cell) {
    return written.stream().anyMatch(cell::overlaps);
  }

  /** Whether its edit of a cell rests on what its condition has read. */
  boolean rests(Cell cell) {
    return isConditional() && whole(cell).equals(whole(tested));
  }

  @Override
  public List<WriteNotice> notices(Machine machine, long clockMillis) {
    arrivedMillis = arrival(machine, clockMillis);
    return written.stream().anyMatch(this::rests)
        ? List.of(new WriteNotice(whole(tested), arrivedMillis))
        : List.of();
  }

  private long arrival(Machine machine, long clockMillis) {
    long error = clockMillis - Machine.EPOCH_MILLIS - machine.now() / MILLISECOND;
    leastError = Math.min(leastError, error);
    mostError = Math.max(mostError, error);
    return clockMillis - (machine.now() - sentAt) / MILLISECOND;
  }

  @Override
  public Verdict check(Machine machine, Draft draft, List<Change> held) {
    List<Change> all = new ArrayList<>(held);
    all.addAll(draft.intended());
    Stored stored = new Stored(all);
    long now = draft.timeMillis();
    long arrivedHere = arrival(machine, now);
    long date =
        Versions.date(isByOwner() ? Math.min(now, arrivedMillis) : arrivedHere, now, isByOwner());
    int value = stored.last(tested).request();
    conditionFailed = kind == Kind.SWAP && value != found;
    if (conditionFailed) {
      return new Verdict.Refuse(draft.intended().isEmpty() ? draft.usn() - 1 : Long.MAX_VALUE);
    }
    long seenVersion = 0;
    long noticedMillis = 0;
    for (Cell cell : written.stream().filter(it -> !rests(it)).toList()) {
      long notice = isByOwner() ? 0 : WriteNotice.latest(draft.notices(), cell);
      if (Versions.isOvertaken(date, now, Math.max(notice, stored.newestDate(cell)))) {
        return new Verdict.Refuse(0);
      }
      seenVersion = Math.max(seenVersion, stored.highestVersion(cell));
      noticedMillis = Math.max(noticedMillis, notice);
    }
    long version = Versions.ofChange(date, seenVersion, noticedMillis);
    List<SimValues.Edit> edits = new ArrayList<>();
    List<Lift> lifts = new ArrayList<>();
    long shown = WriteNotice.latest(draft.notices(), tested);
    for (Cell cell : written) {
      if (!rests(cell)) {
        edits.add(new SimValues.Edit(cell, null));
        continue;
      }
      boolean lifted = false;
      for (Stored.Word read : overwritten(stored, cell)) {
        Step least = read.stamp().next();
        Step place = Versions.ofConditional(version, date, least, shown);
        edits.add(new SimValues.Edit(read.cell(), place));
        lifted |= !least.equals(place);
        if (lifted) {
          lifts.add(new Lift(read.cell(), read.stamp(), Math.min(date, shown)));
        }
      }
    }
    found = value;
    noticed = shown >= date;
    leadMillis = Versions.awaitedLead(version, now);
    stampedAt = machine.now();
    onStamp.accept(machine);
    SimEdit.Kind made = isByOwner() ? SimEdit.Kind.CONDITIONAL : SimEdit.Kind.MODIFY;
    return new Verdict.Accept(version, new SimValues(number, date, edits).encode(made), lifts);
  }

  /** A replace follows the last replace, and overrules each later edit of a value by itself. */
  private static List<Stored.Word> overwritten(Stored stored, Cell cell) {
    if (cell.value() != Cell.ALL) {
      Stored.Word last = stored.last(cell);
      return List.of(new Stored.Word(cell, last.stamp(), last.request(), last.dateMillis()));
    }
    List<Stored.Word> read = new ArrayList<>(List.of(stored.lastReplace(cell)));
    Stamp replaced = read.getFirst().stamp();
    Race.cells(cell.entry()).stream()
        .filter(each -> each.value() != Cell.ALL && each.overlaps(cell))
        .map(stored::last)
        .filter(last -> last.stamp().beats(replaced))
        .forEach(read::add);
    return read;
  }

  static Cell whole(Cell cell) {
    return new Cell(cell.entry(), cell.attribute(), Cell.ALL);
  }

  @Override
  public long leadMillis() {
    return leadMillis;
  }

  @Override
  public void read(List<Change> shown) {
    seen = new Stored(shown);
  }

  @Override
  public void answered(Machine machine, boolean success, @Nullable Outcome outcome) {
    endedAt = machine.now();
    site = machine.site();
    if (outcome != Outcome.UNKNOWN) {
      boolean failed = outcome == Outcome.REFUSED && conditionFailed;
      result = success ? Result.SAVED : failed ? Result.FAILED : Result.REFUSED;
    }
  }

  @Override
  public String toString() {
    return "%d: %s of %s in %s, tests %s for %d, sent %.3f, stamped %.3f, %s at %.3f%s"
        .formatted(
            number,
            kind,
            written.stream().map(Request::name).toList(),
            site,
            name(tested),
            found,
            sentAt / 1e6,
            stampedAt == Long.MAX_VALUE ? Double.NaN : stampedAt / 1e6,
            result,
            endedAt == Long.MAX_VALUE ? Double.NaN : endedAt / 1e6,
            noticed ? ", noticed" : "");
  }

  static String name(Cell cell) {
    return cell.attribute() + (cell.value() == Cell.ALL ? "" : "." + cell.value());
  }
}
