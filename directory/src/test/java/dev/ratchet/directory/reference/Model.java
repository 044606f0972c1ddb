package dev.ratchet.directory.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BinaryOperator;

/**
 * The merge rules, written as plainly as they can be: every write is kept with its stamp, and the
 * highest wins. It shares no code with the store but the operations themselves.
 */
final class Model {
  /** A group's member by reference. */
  record Membership(MemberKind kind, long target) {}

  /** A group's member by name. */
  record MemberKey(MemberKind kind, String key) {}

  /** The last write of one value. */
  record Written(String value, boolean present, Stamp stamp, boolean forName) {
    Written(String value, boolean present, Stamp stamp) {
      this(value, present, stamp, false);
    }
  }

  /** All that was ever written to one entry. */
  static final class Node {
    final long id;
    UUID uuid;
    Name name;
    Stamp nameStamp;
    boolean erased;
    final Set<Stamp> deletes = new TreeSet<>();
    final Set<Stamp> everDeleted = new TreeSet<>();

    /** It hides its subtree until it has had so many deletes. */
    int hiddenUntil;

    final Map<String, List<Removals>> condensed = new HashMap<>();
    final Set<Stamp> marks = new HashSet<>();
    final Map<String, Stamp> replaced = new HashMap<>();
    final Map<String, Map<String, Written>> values = new HashMap<>();
    final Map<Membership, Written> links = new HashMap<>();
    final Map<MemberKey, Written> namedMembers = new HashMap<>();

    Node(long id) {
      this.id = id;
    }

    boolean live() {
      return uuid != null && !erased && deletes.isEmpty();
    }

    boolean hides() {
      return everDeleted.size() < hiddenUntil;
    }

    boolean marked() {
      return marks.contains(nameStamp);
    }

    /** A replace removes every value with a lower stamp. */
    List<String> liveValues(String attribute) {
      Stamp floor = replaced.get(attribute);
      return values.get(attribute).values().stream()
          .filter(each -> each.present && (floor == null || !floor.beats(each.stamp)))
          .filter(each -> !each.forName || !nameStamp.beats(each.stamp))
          .filter(each -> !isCondensed(attribute, each))
          .map(Written::value)
          .toList();
    }

    private boolean isCondensed(String attribute, Written written) {
      return condensed.getOrDefault(attribute, List.of()).stream()
          .anyMatch(removals -> removals.covers(hash(written.value), written.stamp.version()));
    }
  }

  private final Map<Long, Node> nodes = new TreeMap<>();

  /** By the hash of a DN, the highest version at which an entry gave it up. */
  private final Map<Long, Long> vacated = new HashMap<>();

  private ExpectedTree tree;

  void apply(Change change) {
    if (!change.control()) {
      Payload.decode(change.payload()).forEach(op -> apply(op, change.stamp()));
    }
  }

  void apply(Op op, Stamp stamp) {
    tree = null;
    Node node = nodes.computeIfAbsent(op.id(), Node::new);
    switch (op) {
      case Op.Add add -> {
        node.uuid = add.uuid();
        rename(node, add.name(), stamp);
        edit(node, add.edits(), stamp);
      }
      case Op.Rename rename -> {
        rename(node, rename.name(), stamp);
        edit(node, rename.edits(), stamp);
      }
      case Op.Modify modify -> edit(node, modify.edits(), stamp);
      case Op.Delete delete when delete.author() == null -> node.erased = true;
      case Op.Delete _ -> {
        node.deletes.add(stamp);
        node.everDeleted.add(stamp);
      }
      case Op.Undelete undelete -> undelete.deletes().forEach(node.deletes::remove);
      case Op.Merge _ -> throw new IllegalArgumentException("no journal holds a merge");
      case Op.Vacate vacate -> vacated.merge(vacate.dnHash(), stamp.version(), Math::max);
      case Op.HeldName _ -> {} // No value has such a name here. NamesModelTest covers those.
      case Op.HideTree hide -> node.hiddenUntil = Math.max(node.hiddenUntil, hide.deletes() + 1);
      case Op.Mark mark -> node.marks.add(mark.nameStamp());
    }
  }

  /** What clients should see now. */
  ExpectedTree tree() {
    if (tree == null) {
      tree = new ExpectedTree(nodes.values().stream().filter(Node::live).toList(), vacated);
    }
    return tree;
  }

  /** The tops of the hidden trees. */
  List<Node> hiding() {
    return nodes.values().stream().filter(node -> node.live() && node.hides()).toList();
  }

  Op hide(long id) {
    return new Op.HideTree(id, EntryId.BASE, nodes.get(id).everDeleted.size());
  }

  /** The deleted entries that can come back. */
  List<Node> tombstones() {
    return nodes.values().stream().filter(node -> !node.erased && !node.deletes.isEmpty()).toList();
  }

  private static void rename(Node node, Name name, Stamp stamp) {
    if (node.name == null || stamp.beats(node.nameStamp)) {
      node.name = name;
      node.nameStamp = stamp;
    }
  }

  private static void edit(Node node, List<Edit> edits, Stamp change) {
    for (Edit edit : edits) {
      Stamp stamp = edit.stampIn(change);
      switch (edit) {
        case Edit.Replace e -> replace(node, e.attribute(), e.values(), stamp);
        case Edit.Restate e -> replace(node, e.attribute(), e.values(), stamp);
        case Edit.Condense e ->
            node.condensed.computeIfAbsent(e.attribute(), _ -> new ArrayList<>()).add(e.removals());
        case Edit.RemovedSpellings _, Edit.SeenMoves _ ->
            throw new IllegalArgumentException(
                "NamesModelTest and SpellingsModelTest have their own models");
        case Edit.NamingValue e ->
            write(node, e.attribute(), new Written(text(e.value()), true, stamp, true));
        case Edit.Value e ->
            write(node, e.attribute(), new Written(text(e.value()), e.present(), stamp));
        case Edit.Member e ->
            node.links.merge(
                new Membership(e.kind(), e.target()),
                new Written("", e.present(), stamp),
                Model::later);
        case Edit.MemberName e ->
            node.namedMembers.merge(
                new MemberKey(e.kind(), text(e.key())),
                new Written(text(e.value()), e.present(), stamp),
                Model::later);
      }
    }
  }

  private static void replace(Node node, String attribute, List<byte[]> values, Stamp stamp) {
    node.replaced.merge(attribute, stamp, BinaryOperator.maxBy(Stamp::compareTo));
    values.forEach(value -> write(node, attribute, new Written(text(value), true, stamp)));
  }

  private static void write(Node node, String attribute, Written written) {
    node.values
        .computeIfAbsent(attribute, _ -> new HashMap<>())
        .merge(written.value, written, Model::later);
  }

  private static Written later(Written a, Written b) {
    return a.stamp.beats(b.stamp) ? a : b;
  }

  static long hash(String text) {
    return Removals.hash(text.getBytes(UTF_8));
  }

  static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }
}
