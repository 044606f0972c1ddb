package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Works out the writes that give a group its members without the void changes. */
final class MemberUndo {
  private static final int MEMBERS_A_WRITE = 10_000;

  /** How the directory has one member value. */
  private record Held(boolean isThere, boolean isLinked, boolean wasLinked, long version) {}

  private final Subject subject;
  private final Entry group;
  private final UndoRun run;
  private final EntryEdits edits;
  private final EndUndo ends;
  private final UidTakers uidTakers;
  private final MemberKind kind;
  private final Attr attr;
  private final AttributePast past;
  private final EventText text;
  private @Nullable Set<Object> texts;

  private MemberUndo(
      Subject subject,
      UndoRun run,
      ValueUndo values,
      UidTakers uidTakers,
      MemberKind kind,
      AttributePast past) {
    this.subject = subject;
    this.run = run;
    this.uidTakers = uidTakers;
    this.kind = kind;
    this.past = past;
    group = subject.entry();
    edits = values.edits;
    ends = values.ends;
    attr = past.meanings().type().attr();
    text = past.meanings().text();
  }

  /** Adds to the edits of the other values. */
  static void plan(Subject subject, UndoRun run, ValueUndo values, UidTakers uidTakers) {
    if (subject.past().life.isAdded()) {
      return;
    }
    for (MemberKind kind : MemberKind.values()) {
      if (subject.past().attribute(kind.attribute()) instanceof AttributePast past) {
        new MemberUndo(subject, run, values, uidTakers, kind, past).plan();
      }
      listJustEnded(subject, values, kind);
    }
  }

  private void plan() {
    if (past.doubt() instanceof String doubt) {
      edits.doubt(attr, doubt);
      return;
    }
    List<Cell> due = past.due();
    for (Cell cell : due) {
      if (cell.isWanted && hasRightByVoid(cell)) {
        // It goes, and is listed, since its earlier form cannot be written.
        var _ = edits.shown(attr, List.of(cell.value), true);
        cell.isWanted = false;
      }
    }
    write(due, true);
    write(due, false);
    past.contested().stream()
        .filter(cell -> held(cell).isThere != cell.isWanted)
        .forEach(this::listAsDoubtful);
    if (past.overruledBy() instanceof Event later) {
      edits.keptFor(attr, later);
    }
  }

  private static void listJustEnded(Subject subject, ValueUndo values, MemberKind kind) {
    List<Entry> ended = values.ends.justEnded(kind);
    Set<Long> going = new HashSet<>();
    if (!ended.isEmpty()
        && subject.past().attribute(kind.attribute()) instanceof AttributePast past) {
      past.due().stream()
          .filter(cell -> !cell.isWanted)
          .forEach(cell -> past.meanings().entriesIn(cell.value).forEach(going::add));
    }
    for (Entry member : ended) {
      if (!going.contains(member.id())) {
        values.edits.problems.add(
            "left out %s, whose end has just come; run the command again".formatted(member.dn()));
      }
    }
  }

  /**
   * A write has one version, which must beat the newest value that it overwrites. On its other
   * values it then also beats older writes that have yet to arrive. So while there may be such,
   * each version gets a write of its own.
   */
  private void write(List<Cell> due, boolean present) {
    NavigableMap<Long, List<byte[]>> byVersion = new TreeMap<>();
    for (Cell cell : due) {
      if (cell.isWanted == present
          && held(cell) instanceof Held held
          && isToBeWritten(cell, held)) {
        byVersion.computeIfAbsent(held.version, _ -> new ArrayList<>(1)).add(cell.value);
      }
    }
    Map<Long, List<byte[]>> writes =
        run.sites().wereHeard() && !byVersion.isEmpty()
            ? Map.of(
                byVersion.lastKey(), byVersion.values().stream().flatMap(List::stream).toList())
            : byVersion;
    writes.forEach((version, values) ->
        edits.shown(attr, values, present).stream()
            .gather(Gatherers.windowFixed(MEMBERS_A_WRITE))
            .map(some -> new Mod(present ? Mod.Kind.ADD : Mod.Kind.DELETE, attr, some))
            .forEach(members -> edits.memberParts.add(part(members, version))));
  }

  private EntryEdits.Part part(Mod members, long version) {
    List<Mod> mods = ends.withEnds(members);
    long seen =
        Math.max(ends.versionOfOldEnds(members), group.version(mods.getLast().attr().name()));
    return new EntryEdits.Part(mods, Math.max(version, seen));
  }

  /** A void change may have turned a text that was older than its entry into a link. */
  private boolean hasRightByVoid(Cell cell) {
    return cell.isThere
        && cell.forms.size() > 1
        && edits.wouldGainRight(attr, cell.value)
        && held(cell).isLinked;
  }

  private boolean isToBeWritten(Cell cell, Held held) {
    if (held.isThere == cell.isWanted) {
      return false;
    } else if (subject.past().isUnexplained(held.version, cell.voidVersion)) {
      if (held.version < run.startMillis()) {
        listAsDoubtful(cell);
      } else {
        edits.left.add("kept a later change of the %s %s".formatted(attr, shown(cell)));
      }
    } else if (cell.isWanted && ends.hasPassed(text.entryIn(attr.type(), cell.value))) {
      edits.left.add("left out %s, whose time is up".formatted(shown(cell)));
    } else if (cell.isByEnd
        && cell.isWanted
        && !held.wasLinked
        && !edits.wouldGainRight(attr, cell.value)) {
      // The notice does not say whether the value was older than its entry.
      listAsDoubtful(cell);
    } else if (cell.isWanted
        && kind == MemberKind.MEMBER_UID
        && cell.removal instanceof Stamp removal
        && uidTakers.hasPassedOn(cell.value, removal)) {
      edits.left.add("left out the %s %s, which a newer account has".formatted(attr, shown(cell)));
    } else {
      return true;
    }
    return false;
  }

  private void listAsDoubtful(Cell cell) {
    edits.problems.add("left the %s %s, %s".formatted(attr, shown(cell), ValueUndo.UNEXPLAINED));
  }

  private String shown(Cell cell) {
    return new String(text.shown(attr.type(), cell.value), UTF_8);
  }

  private Held held(Cell cell) {
    if (UidValue.of(kind, cell.value) != null) {
      // It has no link, and its stored form has the name that its entry had then.
      byte[] shown = text.shown(attr.type(), cell.value);
      return new Held(
          cell.isMissed
              ? texts().contains(cell.meaning)
              : group.hasValue(
                  new Filter.Equal(
                      attr, shown, attr.type().normalize(shown), Dn.parseOrNull(shown))),
          false,
          false,
          cell.voidVersion);
    }
    Directory directory = run.directory();
    long id = text.entryIn(attr.type(), cell.value);
    EntryState member =
        directory.get(id) instanceof Entry live
            ? live.state()
            : Tombstone.of(directory, id) instanceof Tombstone kept ? kept.state() : null;
    MemberLink link = member == null ? null : member.link(group.id(), kind);
    boolean isLinked = link != null && link.present();
    boolean isThere = isLinked;
    long version = link == null ? 0 : link.stamp().version();
    for (byte[] form : cell.forms) {
      byte[] key = attr.type().normalize(form);
      isThere |= group.hasMemberName(kind, key);
      version = Math.max(version, group.version(kind, key));
    }
    if (cell.isMissed) {
      // It may be kept as a text that no event shows.
      isThere |= texts().contains(cell.meaning);
      version = Math.max(version, cell.voidVersion);
    }
    if (cell.isByEnd && directory.get(id) instanceof Entry live) {
      // It may still be stored, until a server discards it at a version that the history lacks.
      isThere &= Ids.contains(live.groups(), group.id());
      version = Math.max(version, cell.voidVersion);
    }
    return new Held(isThere, isLinked, link != null, version);
  }

  private Set<Object> texts() {
    if (texts == null) {
      texts =
          Members.textsEvenIfDeleted(run.directory().published(), group.id(), kind).stream()
              .map(past.meanings()::of)
              .collect(Collectors.toSet());
    }
    return texts;
  }
}
