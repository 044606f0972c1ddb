package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.Memberships;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a membership gives away. It shows in the group and in the member, so a read at one end tells
 * of the other. A computed one also tells of the attributes that its group's URLs test.
 *
 * @param directory null if the reader looks up no names, which may then be those of any entry
 * @param computed null if the reader sees only stored members
 */
record MembershipClues(
    @Nullable Directory directory, @Nullable Memberships computed, boolean readsSecrets) {
  static final MembershipClues STORED = new MembershipClues(null, null, false);

  /** An attribute of one entry, or with null of any. */
  record Clue(AttributeType type, @Nullable Entry entry) {}

  static boolean areIn(AttributeType type) {
    return isOfMember(type) || isOfGroup(type);
  }

  private static boolean isOfMember(AttributeType type) {
    return type.equals(Types.MEMBER_OF) || type.view() == View.TOKEN_GROUPS;
  }

  private static boolean isOfGroup(AttributeType type) {
    return type.equals(Types.MEMBER)
        || type.equals(Types.UNIQUE_MEMBER)
        || type.equals(Types.MEMBER_END);
  }

  boolean mayBeOfSecrets() {
    return readsSecrets && computed != null && !computed.groups().isEmpty();
  }

  /**
   * @param holder the entry whose attribute is read, or null for any
   * @param named the one value that is asked for, or null for any
   */
  Stream<Clue> in(AttributeType type, @Nullable Entry holder, @Nullable Dn named) {
    Entry other = named == null || directory == null ? null : directory.get(named);
    Entry group = isOfGroup(type) ? holder : other;
    Entry member = isOfGroup(type) ? other : holder;
    return Stream.concat(stored(type, group, member), inUrls(group, member));
  }

  private static Stream<Clue> stored(
      AttributeType type, @Nullable Entry group, @Nullable Entry member) {
    Stream<Clue> inGroup =
        Stream.of(new Clue(Types.MEMBER, group), new Clue(Types.UNIQUE_MEMBER, group));
    Stream<Clue> inMember = Stream.of(new Clue(Types.MEMBER_OF, member));
    return type.equals(Types.MEMBER_END)
        ? Stream.concat(inGroup, inMember)
        : isOfMember(type) ? inGroup : isOfGroup(type) ? inMember : Stream.empty();
  }

  /** The caller has not asked for a secret in a URL, and learns nothing of one that is withheld. */
  private Stream<Clue> inUrls(@Nullable Entry group, @Nullable Entry member) {
    return computed == null
        ? Stream.empty()
        : computed
            .filtersOf(group)
            .flatMap(Filter::leaves)
            .map(leaf -> leaf.attr().type())
            .distinct()
            .filter(type -> readsSecrets || !ReadAccess.declaredSecret(type))
            .flatMap(
                type -> Stream.concat(Stream.of(new Clue(type, member)), stored(type, null, null)));
  }
}
