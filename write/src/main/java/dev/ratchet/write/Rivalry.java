package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Says by keys when one change is another's rival: it has touched something that the other
 * overwrites, deletes or finds by name.
 */
final class Rivalry {
  /** Every change touches it. A delete that does not list its entries relies on it. */
  private static final ReadKey ANY_ENTRY = ReadKey.contents(EntryId.NONE);

  /** Every change touches it that may make a name mean another entry. */
  private static final ReadKey ANY_PLACE = ReadKey.part(EntryId.NONE, "any place");

  /** The keys of a write that has no plan here. They are coarser than its operations' would be. */
  record Outline(Set<ReadKey> reliedOn, Set<ReadKey> touched) {}

  /** Additions give the same values in any order, and so do removals. */
  private enum Effect {
    ADDS,
    REMOVES,
    REPLACES;

    Stream<Effect> rivals() {
      return Stream.of(values()).filter(other -> other != this || this == REPLACES);
    }

    /** Where a replace is recorded value by value, no other edit can be told from one. */
    static Effect of(Edit edit) {
      return switch (edit) {
        case Edit.Value it when !Edit.perValue(it.attribute()) -> it.present() ? ADDS : REMOVES;
        case Edit.RemovedSpellings _ -> REMOVES;
        default -> REPLACES;
      };
    }

    static Effect of(Mod mod) {
      return mod.kind() == Mod.Kind.ADD
          ? ADDS
          : mod.kind() == Mod.Kind.DELETE && !mod.values().isEmpty() ? REMOVES : REPLACES;
    }
  }

  private final Directory directory;

  Rivalry(Directory directory) {
    this.directory = directory;
  }

  void touchedBy(List<Op> ops, Consumer<ReadKey> keys) {
    keys.accept(ANY_ENTRY);
    for (Op op : ops) {
      keys.accept(ReadKey.contents(op.id()));
      if (!(op instanceof Op.Modify)) {
        keys.accept(ReadKey.place(op.id()));
        keys.accept(ANY_PLACE);
      }
      names(op, keys);
      for (Edit edit : op instanceof Op.Add ? List.<Edit>of() : edits(op)) {
        key(op.id(), edit, Effect.of(edit)).ifPresent(keys);
        if (MemberValue.of(edit) instanceof MemberValue value) {
          keys.accept(members(op.id(), value.kind(), edit instanceof Edit.Member));
        }
      }
      for (Edit edit : edits(op)) {
        if (edit instanceof Edit.Member member) {
          // A membership goes with its member's delete.
          keys.accept(ReadKey.contents(member.target()));
        }
      }
    }
  }

  /** {@code mods} are those of the request, which may ask for what the entry holds already. */
  Set<ReadKey> reliedOnBy(List<Op> ops, List<Mod> mods) {
    Set<ReadKey> keys = new HashSet<>();
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    for (Op op : ops) {
      path(op.id(), keys);
      names(op, keys::add);
      switch (op) {
        case Op.Delete _ -> keys.add(ReadKey.contents(op.id()));
        case Op.HideTree _ -> keys.add(ANY_ENTRY);
        case Op.Add add -> path(add.name().parent(), keys);
        case Op.Rename rename -> path(rename.name().parent(), keys);
        default -> {}
      }
      for (Edit edit : edits(op)) {
        Effect.of(edit).rivals().forEach(rival -> key(op.id(), edit, rival).ifPresent(keys::add));
        if (MemberValue.of(edit) instanceof MemberValue value) {
          // One member may be kept by reference in one edit, and as text in another.
          keys.add(members(op.id(), value.kind(), !(edit instanceof Edit.Member)));
        }
        namedBy(edit, resolver).forEach(id -> path(id, keys));
      }
    }
    for (Mod mod : mods) {
      Effect.of(mod)
          .rivals()
          .forEach(rival -> keys.add(attribute(ops.getFirst().id(), mod.attr().name(), rival)));
    }
    return keys;
  }

  Outline outline(ParsedWrite update, boolean treeDelete) {
    Set<ReadKey> reliedOn = new HashSet<>();
    Set<ReadKey> own = new HashSet<>();
    boolean adds = update instanceof ParsedWrite.Add;
    if (directory.get(adds ? update.dn().parent() : update.dn()) instanceof Entry found) {
      path(found.id(), reliedOn);
      own.addAll(
          adds
              ? List.of(ReadKey.name(found.id(), update.dn().rdn().normalized()))
              : List.of(ReadKey.contents(found.id()), ReadKey.place(found.id())));
    } else {
      own.add(ANY_PLACE);
    }
    if (update.mods().isEmpty() || update.mods().stream().anyMatch(Rivalry::namesEntries)) {
      own.add(ANY_PLACE);
    }
    if (treeDelete
        || update instanceof ParsedWrite.Renumber
        || update instanceof ParsedWrite.Joint) {
      own.add(ANY_ENTRY);
    }
    reliedOn.addAll(own);
    own.add(ANY_ENTRY);
    return new Outline(reliedOn, own);
  }

  private static boolean namesEntries(Mod mod) {
    AttributeType type = mod.attr().type();
    return type.holdsNames()
        || MemberKind.of(type.name()) != null
        || type.equals(Types.MEMBER_END)
        || type.equals(BoundUrls.ATTR.type());
  }

  /** The places of the entries by whose names a write has found its entry, parent and values. */
  Set<ReadKey> placesFound(ParsedWrite update, List<Edit> edits) {
    Set<ReadKey> places = new HashSet<>();
    List<Dn> named =
        switch (update) {
          case ParsedWrite.Add add -> List.of(add.dn().parent());
          case ParsedWrite.Rename rename -> List.of(rename.dn(), rename.newDn().parent());
          default -> List.of(update.dn());
        };
    named.stream()
        .flatMap(dn -> Stream.ofNullable(directory.get(dn)))
        .forEach(entry -> path(entry.id(), places));
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    edits.forEach(edit -> namedBy(edit, resolver).forEach(id -> path(id, places)));
    return places;
  }

  /** The entry and those above it, since a name that has changed hands may mean another entry. */
  private void path(long id, Set<ReadKey> keys) {
    for (long at = id; keys.add(ReadKey.place(at)) && directory.get(at) instanceof Entry entry; ) {
      at = entry.parentId();
    }
  }

  static void names(Op op, Consumer<ReadKey> keys) {
    switch (op) {
      case Op.Add add -> keys.accept(ReadKey.name(add.name()));
      case Op.Rename rename -> keys.accept(ReadKey.name(rename.name()));
      case Op.HeldName held -> keys.accept(ReadKey.name(held.name()));
      default -> {}
    }
  }

  private static List<Edit> edits(Op op) {
    return switch (op) {
      case Op.Add add -> add.edits();
      case Op.Modify modify -> modify.edits();
      case Op.Rename rename -> rename.edits();
      default -> List.of();
    };
  }

  private Optional<ReadKey> key(long id, Edit edit, Effect effect) {
    return Optional.ofNullable(
        switch (edit) {
          case Edit.SeenMoves _, Edit.Condense _ -> null;
          case Edit.RemovedSpellings it -> attribute(id, it.attribute(), effect);
          case Edit.Replace it -> attribute(id, it.attribute(), effect);
          case Edit.Value it -> attribute(id, it.attribute(), effect);
          case Edit.NamingValue it -> attribute(id, it.attribute(), effect);
          case Edit.Restate it -> attribute(id, it.attribute(), effect);
          case Edit.Member it -> ReadKey.part(id, it.kind().attribute() + "=" + it.target());
          case Edit.MemberName it ->
              ReadKey.part(id, it.kind().attribute() + ":" + MemberValue.of(it).key().text());
        });
  }

  private ReadKey attribute(long id, String description, Effect effect) {
    String type = directory.schema().attr(description).type().key();
    return ReadKey.part(id, type + " " + effect);
  }

  private static ReadKey members(long group, MemberKind kind, boolean byReference) {
    return ReadKey.part(group, kind.attribute() + (byReference ? " by reference" : " as text"));
  }

  /** The IDs of the entries that an edit adds or removes as values. */
  private static List<Long> namedBy(Edit edit, NameResolver resolver) {
    if (edit instanceof Edit.Member member) {
      return List.of(member.target());
    }
    List<byte[]> values =
        switch (edit) {
          case Edit.Value value -> List.of(value.value());
          case Edit.Replace replace -> replace.values();
          default -> List.of();
        };
    return values.stream()
        .filter(value -> StrayReferences.looksBound(value, 0, value.length))
        .map(resolver::idOf)
        .toList();
  }
}
