package dev.ratchet.directory.reference;

import dev.ratchet.directory.reference.Model.Node;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The live entries of a {@link Model} at one moment, with names and memberships worked out. */
final class ExpectedTree {
  private static final Comparator<Node> BY_NAME_STAMP =
      Comparator.comparing((Node node) -> node.nameStamp).thenComparingLong(node -> node.id);

  private record Claim(long parent, String rdn) {}

  private final Map<Long, Node> live = new HashMap<>();
  private final Map<Claim, Node> winners = new HashMap<>();
  private final Map<Long, ExpectedEntry> entries = new TreeMap<>();
  private final Map<String, ExpectedEntry> byName = new HashMap<>();
  private final Set<String> hiddenNames = new HashSet<>();

  ExpectedTree(List<Node> nodes, Map<Long, Long> vacated) {
    nodes.forEach(node -> live.put(node.id, node));
    for (Node node : nodes) {
      if (!node.marked()) {
        // An orphan competes under its written parent, and again among the other orphans.
        for (long parent :
            List.of(node.name.parent(), node.hides() ? node.name.parent() : shownParent(node))) {
          Claim claim = new Claim(parent, node.name.normalizedRdn());
          winners.merge(claim, node, BinaryOperator.maxBy(BY_NAME_STAMP));
        }
      }
    }
    nodes.forEach(node -> place(node.id));
    hide(nodes.stream().filter(Node::hides).toList());
    nodes.stream()
        .filter(node -> entries.containsKey(node.id))
        .forEach(node -> addMembers(node, vacated));
    for (ExpectedEntry entry : entries.values()) {
      entry.add("hasSubordinates", "FALSE");
    }
    for (ExpectedEntry entry : entries.values()) {
      if (entry.parent != null) {
        entry.parent.attributes.put("hasSubordinates", new TreeSet<>(Set.of("TRUE")));
      }
    }
  }

  private void hide(List<Node> tops) {
    entries.values().removeIf(entry -> tops.stream().anyMatch(top -> entry.isWithin(top.id)));
    if (entries.values().stream()
        .noneMatch(entry -> entry.parent != null && entry.parent.id == EntryId.LOST_AND_FOUND)) {
      entries.remove(EntryId.LOST_AND_FOUND);
    }
    byName.forEach((name, entry) -> {
      if (!entries.containsKey(entry.id)) {
        hiddenNames.add(name);
      }
    });
    byName.keySet().removeAll(hiddenNames);
  }

  Collection<ExpectedEntry> all() {
    return entries.values();
  }

  ExpectedEntry get(long id) {
    return entries.get(id);
  }

  ExpectedEntry get(Dn dn) {
    return byName.get(dn.normalized());
  }

  Stamp nameStamp(long id) {
    return live.get(id).nameStamp;
  }

  /** An entry is lost if its parent is gone, or if it has the lowest stamp in a cycle. */
  private long shownParent(Node node) {
    List<Node> chain = new ArrayList<>(List.of(node));
    Node above = live.get(node.name.parent());
    for (; above != null && !chain.contains(above); above = live.get(above.name.parent())) {
      chain.add(above);
    }
    boolean lost =
        above == node
            ? Collections.min(chain, BY_NAME_STAMP) == node
            : node.id != EntryId.BASE && !live.containsKey(node.name.parent());
    return lost ? EntryId.LOST_AND_FOUND : node.name.parent();
  }

  private ExpectedEntry place(long id) {
    if (id == EntryId.NONE || entries.containsKey(id)) {
      return entries.get(id);
    }
    ExpectedEntry entry = id == EntryId.LOST_AND_FOUND ? lostAndFound() : stored(live.get(id));
    entries.put(id, entry);
    byName.put(entry.dn.normalized(), entry);
    return entry;
  }

  private ExpectedEntry lostAndFound() {
    ExpectedEntry base = place(EntryId.BASE);
    Dn dn = base.dn.child(Rdn.of("cn=LostAndFound"));
    ExpectedEntry entry = new ExpectedEntry(this, EntryId.LOST_AND_FOUND, dn, base, false);
    entry.add("cn", "LostAndFound");
    entry.add("objectClass", "top");
    entry.add("objectClass", "ratchetContainer");
    return entry;
  }

  private ExpectedEntry stored(Node node) {
    long parentId = shownParent(node);
    ExpectedEntry parent = place(parentId);
    boolean loses = winners.get(new Claim(parentId, node.name.normalizedRdn())) != node;
    String mark = loses ? " CNF:" + node.uuid : "";
    Dn dn = (parent == null ? Dn.ROOT : parent.dn).child(Rdn.of(node.name.rdn() + mark));
    ExpectedEntry entry = new ExpectedEntry(this, node.id, dn, parent, loses);
    for (String attribute : node.values.keySet()) {
      node.liveValues(attribute).forEach(value -> entry.add(attribute, value));
    }
    String[] naming = node.name.rdn().split("=", 2);
    entry.add(naming[0], naming[1] + mark);
    if (loses) {
      entry.attributes.get(naming[0]).remove(naming[1]);
    }
    return entry;
  }

  private void addMembers(Node node, Map<Long, Long> vacated) {
    ExpectedEntry group = entries.get(node.id);
    node.links.forEach((link, written) -> {
      if (written.present() && entries.get(link.target()) instanceof ExpectedEntry member) {
        group.add(link.kind().attribute(), member.dn.toString());
        join(member, group);
      }
    });
    node.namedMembers.forEach((named, written) -> {
      if (written.present()
          && !hiddenNames.contains(named.key())
          && endings(named.key())
              .allMatch(
                  key -> vacated.getOrDefault(Model.hash(key), -1L) < written.stamp().version())) {
        group.add(named.kind().attribute(), written.value());
        if (byName.get(named.key()) instanceof ExpectedEntry holder) {
          join(holder, group);
        }
      }
    });
  }

  /** A DN, and each of its endings that starts with a comma. */
  private static Stream<String> endings(String dn) {
    return IntStream.range(0, dn.length())
        .filter(at -> at == 0 || dn.charAt(at) == ',')
        .mapToObj(dn::substring);
  }

  private static void join(ExpectedEntry member, ExpectedEntry group) {
    member.groups.add(group);
    member.add("memberOf", group.dn.toString());
  }
}
