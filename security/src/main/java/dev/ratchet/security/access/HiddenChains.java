package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.Memberships;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.ReadLimit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups below which one caller cannot follow every chain. That the caller finds no chain to
 * such a group proves nothing, so a negated term on it must admit nobody. No answer here depends on
 * who is a member. Several threads may ask at once.
 */
final class HiddenChains {
  /**
   * What lies below one group.
   *
   * @param hidesGroup whether a group there is itself hidden
   * @param hidesMemberOf whether one's memberOf does not show where it leads
   * @param closed the groups whose members are hidden, which a rule on memberOf may still show
   */
  private record Below(boolean hidesGroup, boolean hidesMemberOf, List<Entry> closed) {}

  private final ReadAccess access;
  private final Directory directory;
  private final @Nullable Memberships dynamic;
  private final Map<Long, Below> byGroup = new ConcurrentHashMap<>();

  HiddenChains(ReadAccess access, Directory directory, @Nullable Memberships dynamic) {
    this.access = access;
    this.directory = directory;
    this.dynamic = dynamic;
  }

  /** Whether the term may hold for the entry by a chain that the caller cannot follow. */
  boolean mayMiss(Filter term, Entry entry) {
    return switch (term) {
      case Filter.Or or ->
          or.terms().stream().anyMatch(each -> each instanceof Filter.Leaf && mayMiss(each, entry));
      case Filter.Equal it when it.attr().view() == View.TOKEN_GROUPS ->
          HiddenMemberships.groupsWithSid(it.value(), access, directory)
              .anyMatch(group -> mayMissAbove(entry, group));
      case Filter.InChain it when it.attr().type().equals(Types.MEMBER_OF) ->
          directory.get(it.dn()) instanceof Entry group
              && access.entry(group)
              && mayMissAbove(entry, group);
      case Filter.InChain it when MemberKind.of(it.attr().name()) != null ->
          entry.row().isGroup() && mayMissBelow(entry);
      default -> false;
    };
  }

  private boolean mayMissAbove(Entry member, Entry group) {
    Below below = below(group);
    return below.hidesGroup
        || below.hidesMemberOf
        || below.closed.stream().anyMatch(inner -> !access.membership(member, inner));
  }

  private boolean mayMissBelow(Entry group) {
    Below below = below(group);
    return below.hidesGroup || !below.closed.isEmpty();
  }

  private Below below(Entry group) {
    return byGroup.computeIfAbsent(group.id(), _ -> survey(group));
  }

  private Below survey(Entry top) {
    ReadLimit.requireWaiting();
    Set<Long> ids = new Members(new EntryFinder(directory.published())).nestedGroups(top.id());
    List<Entry> inner =
        Stream.concat(
                ids.stream().flatMap(id -> Stream.ofNullable(directory.get(id))),
                dynamic == null ? Stream.empty() : dynamic.allGroups())
            .filter(group -> group.id() != top.id() && holders(group, ids).findAny().isPresent())
            .toList();
    return new Below(
        !inner.stream().allMatch(access::entry),
        inner.stream()
            .anyMatch(group ->
                !access.attribute(group, Types.MEMBER_OF)
                    || holders(group, ids).anyMatch(above -> !access.membership(group, above))),
        inner.stream()
            .filter(group -> hides(group, Types.MEMBER) || hides(group, Types.UNIQUE_MEMBER))
            .toList());
  }

  private Stream<Entry> holders(Entry group, Set<Long> among) {
    return LongStream.of(group.groups())
        .filter(among::contains)
        .mapToObj(directory::get)
        .flatMap(Stream::ofNullable);
  }

  private boolean hides(Entry group, AttributeType list) {
    return HiddenMemberships.lists(group, list) && !access.attribute(group, list);
  }
}
