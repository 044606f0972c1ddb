package dev.ratchet.directory.sync;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How a search's result for one entry depends on other entries, whose changes do not date it. */
public final class Dependencies {
  private final boolean onGroups;
  private final boolean onChildren;
  private final Predicate<Entry> guardsSecrets;

  /** The attributes other than members that the filter follows from entry to entry. */
  private final Set<AttributeType> chains;

  /**
   * @param selects whether the search asks for a type
   * @param guardsSecrets whether a group's members have less of them shown to the caller
   */
  public Dependencies(
      Filter filter, Predicate<AttributeType> selects, Predicate<Entry> guardsSecrets) {
    List<Filter.Leaf> leaves = filter.leaves().toList();
    Set<AttributeType> tested = types(leaves.stream());
    Set<AttributeType> followed = types(leaves.stream().filter(Filter.InChain.class::isInstance));
    chains = followed.stream().filter(type -> !isMembership(type)).collect(Collectors.toSet());
    onGroups =
        selects.test(Types.MEMBER_OF)
            || tested.contains(Types.MEMBER_OF)
            || tested.stream().anyMatch(type -> type.view() == View.TOKEN_GROUPS)
            || chains.size() < followed.size();
    onChildren =
        Stream.of(Types.HAS_SUBORDINATES, Types.NUM_SUBORDINATES)
            .anyMatch(selects.or(tested::contains));
    this.guardsSecrets = guardsSecrets;
  }

  boolean onGroups() {
    return onGroups;
  }

  boolean onChildren() {
    return onChildren;
  }

  /** Whether a change to this entry may alter others that cannot be listed. */
  boolean reachFar(Entry changed, Directory directory) {
    return (changed.row().isGroup() && (onGroups || guardsSecrets.test(changed)))
        || chains.stream().anyMatch(type -> mayBeNamed(changed, type, directory));
  }

  private static boolean mayBeNamed(Entry entry, AttributeType by, Directory directory) {
    if (!Catalog.followsNames(by) || !(directory.get(EntryId.BASE) instanceof Entry base)) {
      return true;
    }
    Cursor referrers =
        directory.search(base, Scope.SUBTREE, Filter.Equal.of(by.attr(), entry.dn()), Access.ALL);
    while (!referrers.done()) {
      if (referrers.next() != null) {
        return true;
      }
    }
    return false;
  }

  private static boolean isMembership(AttributeType type) {
    return type.equals(Types.MEMBER_OF) || MemberKind.of(type.name()) != null;
  }

  private static Set<AttributeType> types(Stream<Filter.Leaf> leaves) {
    return leaves.map(leaf -> leaf.attr().type()).collect(Collectors.toSet());
  }
}
