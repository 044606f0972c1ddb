package dev.ratchet.ldap.results;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.state.change.MemberKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the entries that may have joined a {@link VirtualList}, left it, or moved in it. */
final class ListChanges {
  private final long base;
  private final boolean administrator;

  /** Whether an entry's own record decides if it is in the list, and where. */
  private final boolean mendable;

  private long usn;

  /** The list is read after {@code usn} was applied. */
  ListChanges(long base, Filter filter, ServerSideSort sort, ReadAccess access, long usn) {
    this.base = base;
    this.usn = usn;
    administrator = access.rights().administrator();
    mendable = seesAll(access) && isOwn(filter) && sort.attrs().allMatch(ListChanges::isOwn);
  }

  /** Those since the last call, in the order of their IDs. Null if any entry may be among them. */
  long @Nullable [] take(Directory directory, ReadAccess access) {
    long since = usn;
    usn = directory.appliedUsn();
    if (directory.seenUsn() == since) {
      return new long[0];
    }
    return mendable
            && seesAll(access)
            && access.rights().administrator() == administrator
            && directory.published().history().writtenSince(since) instanceof long[] written
            && Arrays.binarySearch(written, base) < 0
        ? written
        : null;
  }

  private static boolean seesAll(ReadAccess access) {
    return !access.isUnderRules() && access.rights().standing() == Standing.GOOD;
  }

  private static boolean isOwn(Filter filter) {
    return switch (filter) {
      case Filter.And and -> and.terms().stream().allMatch(ListChanges::isOwn);
      case Filter.Or or -> or.terms().stream().allMatch(ListChanges::isOwn);
      case Filter.Not not -> isOwn(not.term());
      case Filter.Constant _ -> true;
      case Filter.Extensible _, Filter.InChain _ -> false;
      case Filter.Leaf leaf -> isOwn(leaf.attr());
    };
  }

  /** Whether what the caller sees of the attribute depends on no other entry, and on no clock. */
  private static boolean isOwn(Attr attr) {
    AttributeType type = attr.type();
    return type.view() == null
        && !type.operational()
        && !type.holdsNames()
        && !type.equals(Types.MEMBER_END)
        && !attr.includes(BoundUrls.ATTR)
        && MemberKind.of(type.name()) == null
        && !ReadAccess.secret(type);
  }
}
