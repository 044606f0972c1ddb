package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.NameRelation;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Scopes;
import dev.ratchet.state.change.MemberKind;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that one caller may not find in one entry's memberOf, since a read rule hides their
 * members. No answer here depends on whether the entry is a member.
 */
record HiddenMemberships(Entry member, ReadAccess access, Directory directory) {
  boolean hides(Entry group) {
    return (lists(group, Types.MEMBER) && hides(group, Types.MEMBER))
        || (lists(group, Types.UNIQUE_MEMBER) && hides(group, Types.UNIQUE_MEMBER));
  }

  /** Whether the group stores or computes values of member, or else of uniqueMember. */
  static boolean lists(Entry group, AttributeType list) {
    return group
            .row()
            .hasMembers(list.equals(Types.MEMBER) ? MemberKind.MEMBER : MemberKind.UNIQUE_MEMBER)
        || (group.hasUrls() && DynamicGroup.membersOf(group).type().equals(list));
  }

  private boolean hides(Entry group, AttributeType list) {
    Rights rights = access.rights();
    return rights.readRules().hideMembership(member, group, list, rights);
  }

  boolean hides(byte[] value) {
    return Dn.parseOrNull(value) instanceof Dn dn
        && (directory.get(dn) instanceof Entry group ? hides(group) : hidesAnyGroupNamed(dn));
  }

  /**
   * The same for a value in the history, where a name may be that of its entry's deleted namesake.
   */
  boolean hidesPast(byte[] value) {
    return hides(value)
        || (Dn.parseOrNull(value) instanceof Dn dn && mayBeDeleted(dn) && hidesAnyGroupNamed(dn));
  }

  private boolean mayBeDeleted(Dn dn) {
    FormerNames names = new FormerNames(directory.published().store());
    return !dn.isRoot() && names.deletedAs(dn.rdn().normalized().getBytes(UTF_8), 1).length > 0;
  }

  /** It goes by the nearest entry at or above the name, and by the scopes that have no entry. */
  private boolean hidesAnyGroupNamed(Dn dn) {
    Entry nearest = directory.get(directory.matched(dn));
    Rights rights = access.rights();
    return Stream.of(Types.MEMBER, Types.UNIQUE_MEMBER)
        .anyMatch(list ->
            (nearest != null && hides(nearest, list))
                || rights.readRules().hideMembershipByName(member, dn, list, rights));
  }

  /** A term that names such a group is undefined, so that its negation admits no member either. */
  boolean withholds(Filter term) {
    return switch (term) {
      case Filter.Or or ->
          or.terms().stream().anyMatch(each -> each instanceof Filter.Leaf && withholds(each));
      case Filter.Equal it when it.attr().view() == View.TOKEN_GROUPS -> withholdsSid(it.value());
      case Filter.Leaf it when !it.attr().type().equals(Types.MEMBER_OF) -> false;
      case Filter.Equal it -> withholdsGroup(it.dn());
      case Filter.InChain it -> withholdsGroup(it.dn());
      case Filter.Extensible(_, NameRelation test, boolean inDn) ->
          !inDn && withholdsSubtree(test.asserted());
      default -> false;
    };
  }

  private boolean withholdsGroup(@Nullable Dn dn) {
    return dn != null
        && directory.get(dn) instanceof Entry group
        && access.entry(group)
        && hides(group);
  }

  private boolean withholdsSid(byte[] sid) {
    return groupsWithSid(sid, access, directory).anyMatch(this::hides);
  }

  /** Those that the caller can tell by it. */
  static Stream<Entry> groupsWithSid(byte[] sid, ReadAccess access, Directory directory) {
    return Stream.ofNullable(BinaryIds.sidText(sid))
        .flatMapToLong(
            text -> LongStream.of(directory.holding(Types.OBJECT_SID, text, Integer.MAX_VALUE)))
        .mapToObj(directory::get)
        .flatMap(Stream::ofNullable)
        .filter(group -> access.entry(group) && access.attribute(group, Types.OBJECT_SID));
  }

  /** Whether a rule hides the members of whatever groups lie at the top, or in a scope below it. */
  private boolean withholdsSubtree(Dn top) {
    Stream<Dn> scopes =
        access.rights().readRules().all().stream()
            .flatMap(rule -> rule.scopes().tops().stream())
            .map(Scopes.Top::name);
    return Stream.concat(Stream.of(top, directory.base()), scopes)
        .filter(name -> name.isWithin(top))
        .map(directory::get)
        .flatMap(Stream::ofNullable)
        .anyMatch(
            at -> access.entry(at) && (hides(at, Types.MEMBER) || hides(at, Types.UNIQUE_MEMBER)));
  }
}
