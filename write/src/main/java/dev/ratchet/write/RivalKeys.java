package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.ShownEnds;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.ParsedWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what a change touches, and whether a late write would undo any of that. Where values merge,
 * each has a key of its own.
 */
final class RivalKeys {
  private static final int MOST_QUICK_PARTS = 256;

  private final Directory directory;

  RivalKeys(Directory directory) {
    this.directory = directory;
  }

  /** Whether {@link #touchedBy} gives few keys, and reads no entry for them. */
  static boolean areQuickToFind(List<Op> ops) {
    return ChangeSize.parts(ops) <= MOST_QUICK_PARTS
        && ops.stream()
            .filter(op -> !(op instanceof Op.Add))
            .flatMap(op -> ChangeSize.editsOf(op).stream())
            .noneMatch(edit ->
                (edit instanceof Edit.MemberName text && text.kind().namesEntries())
                    || Types.MEMBER_END.name().equals(Cells.attributeOf(edit)));
  }

  void touchedBy(List<Op> ops, @Nullable Provenance said, Consumer<ReadKey> keys) {
    // What a server writes of its own accord, as when an end comes, is no reason to keep an entry.
    boolean asked = said == null || !said.author().isServer();
    for (Op op : ops) {
      if (asked) {
        keys.accept(ReadKey.contents(op.id()));
      }
      keys.accept(anyPart(op.id()));
      if (op instanceof Op.Add || op instanceof Op.Rename) {
        keys.accept(ReadKey.place(op.id()));
      }
      Rivalry.names(op, keys);
      for (Edit edit : ChangeSize.editsOf(op)) {
        if (edit instanceof Edit.Member link && asked) {
          // A membership goes with its member's delete.
          keys.accept(ReadKey.contents(link.target()));
          keys.accept(some(link.target(), Types.MEMBER_OF.attr()));
        }
        // Whoever edits a new entry has found it by its place.
        if (!(op instanceof Op.Add) && attrOf(edit) instanceof Attr attr) {
          keys.accept(some(op.id(), attr));
          subjects(op.id(), edit, attr).forEach(keys);
        }
      }
    }
    for (String set : said == null ? List.<String>of() : said.wholeSets()) {
      keys.accept(whole(ops.getFirst().id(), directory.schema().attr(set)));
      keys.accept(some(ops.getFirst().id(), directory.schema().attr(set)));
    }
  }

  /**
   * Whether a late write would undo a newer one. The time that a tree delete takes to list its
   * entries does not make it late for them, or a busy subtree could never be deleted.
   *
   * @param places the entries by whose names it has found what it writes
   */
  boolean anyUndoneBy(
      List<Op> ops, Plan plan, WriteJob job, Set<ReadKey> places, RivalWrites.Newer newer) {
    List<ReadKey> names = new ArrayList<>(places);
    List<Op> judged = ops;
    if (!(job.update() instanceof ParsedWrite.Delete)) {
      ops.forEach(op -> Rivalry.names(op, names::add));
    } else if (!job.beganLate() && plan.before() instanceof Entry top) {
      judged = List.of(new Op.Delete(top.id()));
    }
    Predicate<AttributeType> read = Condition.judgedBy(job);
    return names.stream().anyMatch(newer::touched)
        || judged.stream().anyMatch(op -> undoes(op, plan, read, newer))
        || (newer.anyForgotten() && mayUndoForgotten(judged, plan, places, newer));
  }

  /** Whether a newer change may have raised the version that a name or an edit of these gets. */
  static boolean mayBorrow(List<Op> ops, RivalWrites.Newer newer) {
    return ops.stream()
        .anyMatch(op ->
            newer.touched(anyPart(op.id()))
                && (op instanceof Op.Rename
                    || Lists.any(ChangeSize.editsOf(op), Cells::hasChangesStamp)));
  }

  private boolean undoes(
      Op op, Plan plan, Predicate<AttributeType> judged, RivalWrites.Newer newer) {
    long id = op.id();
    if (op instanceof Op.HideTree hide) {
      return newer.touchedAny(other -> other != id && hide.names(other))
          || destroys(id, plan, judged, newer);
    } else if (op instanceof Op.Delete) {
      return destroys(id, plan, judged, newer);
    }
    return !(op instanceof Op.Add)
        && ChangeSize.editsOf(op).stream()
            .anyMatch(edit ->
                attrOf(edit) instanceof Attr attr
                    && !judged.test(attr.type())
                    && overwrites(id, edit, attr, newer));
  }

  private boolean overwrites(long id, Edit edit, Attr attr, RivalWrites.Newer newer) {
    if (edit instanceof Edit.Replace || edit instanceof Edit.Restate) {
      return newer.touched(some(id, attr));
    }
    return newer.touched(whole(id, attr))
        || ((isEnd(attr) || newer.touched(some(id, attr)))
            && subjects(id, edit, attr).anyMatch(newer::touched));
  }

  private boolean destroys(
      long id, Plan plan, Predicate<AttributeType> judged, RivalWrites.Newer newer) {
    if (!newer.touched(ReadKey.contents(id))) {
      return false;
    }
    if (!(plan.before() instanceof Entry entry) || entry.id() != id) {
      return true;
    }
    List<Attr> held =
        Stream.of(
                entry.state().attributes().stream().map(AttributeState::name),
                Stream.of(MemberKind.values()).map(MemberKind::attribute),
                Stream.of(Types.MEMBER_OF.name()))
            .flatMap(names -> names)
            .map(directory.schema()::attr)
            .toList();
    return held.stream().map(Attr::type).noneMatch(judged)
        || held.stream()
            .anyMatch(attr -> !judged.test(attr.type()) && newer.touched(some(id, attr)));
  }

  /** For the changes that the table lacks, the entries themselves must do. */
  private boolean mayUndoForgotten(
      List<Op> ops, Plan plan, Set<ReadKey> places, RivalWrites.Newer newer) {
    return newer.mayLack(plan.seenVersion(), plan.seenVersion())
        || ops.stream().anyMatch(op -> mayUndoForgotten(op, newer))
        || places.stream()
            .flatMap(place -> Stream.ofNullable(directory.get(place.id())))
            .map(entry -> entry.nameStamp().timeMillis())
            .anyMatch(millis -> newer.mayLack(millis, millis));
  }

  private boolean mayUndoForgotten(Op op, RivalWrites.Newer newer) {
    return switch (op) {
      case Op.HideTree _ -> true;
      case Op.Delete _ ->
          directory.get(op.id()) instanceof Entry entry
              && newer.mayLack(0, entry.row().modifiedSeconds() * 1000 + 999);
      // A newer replace of such a set leaves no stamp on the values that it did not list.
      case Op.Modify modify ->
          modify.edits().stream()
              .anyMatch(edit ->
                  MemberValue.of(edit) != null
                      || (edit instanceof Edit.Value it
                          && (Edit.perValue(it.attribute())
                              || it.attribute().equals(Types.MEMBER_END.name()))));
      default -> false;
    };
  }

  private @Nullable Attr attrOf(Edit edit) {
    boolean marksBreak = edit instanceof Edit.Member link && link.kind() == MemberLink.BREAK;
    return !marksBreak && Cells.attributeOf(edit) instanceof String name
        ? directory.schema().attr(name)
        : null;
  }

  /** What an edit is about. A member is the same in each of its forms, and so are all its ends. */
  private Stream<ReadKey> subjects(long id, Edit edit, Attr attr) {
    return switch (edit) {
      case Edit.Member link -> Stream.of(member(id, attr, link.target()));
      case Edit.MemberName text -> {
        long named =
            text.kind().namesEntries()
                ? new NameResolver(finder()).idOf(text.value())
                : EntryId.NONE;
        ReadKey own = value(id, attr, text.key());
        yield named == EntryId.NONE ? Stream.of(own) : Stream.of(own, member(id, attr, named));
      }
      case Edit.Value it when isEnd(attr) -> ends(id, attr, it.value());
      case Edit.Value it -> Stream.of(value(id, attr, attr.type().prepare(it.value())));
      case Edit.NamingValue it -> Stream.of(value(id, attr, attr.type().prepare(it.value())));
      default -> Stream.of(whole(id, attr));
    };
  }

  private Stream<ReadKey> ends(long id, Attr attr, byte[] value) {
    if (!(new ShownEnds(finder()).whose(value) instanceof UUID whose)) {
      return Stream.of(value(id, attr, value));
    }
    long member = directory.get(whose) instanceof Entry entry ? entry.id() : EntryId.NONE;
    return Stream.concat(
        Stream.of(part(id, attr, "=" + whose)),
        MemberKind.OF_ENTRIES.stream()
            .filter(_ -> member != EntryId.NONE)
            .map(kind -> member(id, directory.schema().attr(kind.attribute()), member)));
  }

  private EntryFinder finder() {
    return new EntryFinder(directory.published());
  }

  private static boolean isEnd(Attr attr) {
    return attr.type().equals(Types.MEMBER_END);
  }

  private static ReadKey anyPart(long id) {
    return ReadKey.part(id, "*");
  }

  private static ReadKey whole(long id, Attr attr) {
    return part(id, attr, "");
  }

  /** Any edit of the attribute touches it. */
  private static ReadKey some(long id, Attr attr) {
    return part(id, attr, "*");
  }

  private static ReadKey member(long id, Attr attr, long member) {
    return part(id, attr, "#" + member);
  }

  /** Values that share a hash only cost a refusal, while a photo as a key would cost much room. */
  private static ReadKey value(long id, Attr attr, byte[] value) {
    return part(id, attr, ":" + Arrays.hashCode(value));
  }

  private static ReadKey part(long id, Attr attr, String which) {
    return ReadKey.part(id, attr.name().toLowerCase(Locale.ROOT) + which);
  }
}
