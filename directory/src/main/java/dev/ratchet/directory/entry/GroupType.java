package dev.ratchet.directory.entry;

import dev.ratchet.schema.View;

/** A group's groupType, as Active Directory has it ([MS-SAMR] 2.2.1.11). */
public record GroupType(long flags) {
  private static final int DOMAIN_LOCAL = 4;
  private static final int APPLICATION_BASIC = 0x10;
  private static final int APPLICATION_QUERY = 0x20;
  private static final int SECURITY = 0x80000000;

  /** A global security group. */
  static final int USUAL = SECURITY | 2;

  // The values of sAMAccountType ([MS-SAMR] 2.2.1.9). A mailing list's is greater by one.
  private static final int GROUP_OBJECT = 0x10000000;
  private static final int ALIAS_OBJECT = 0x20000000;
  private static final int APPLICATION_GROUP = 0x40000000;

  public static GroupType of(Entry group) {
    return new GroupType(
        group.storedAttribute(View.GROUP_TYPE.attr(group.schema())) instanceof Attribute stored
            ? ControlFlags.of(stored.values())
            : USUAL);
  }

  /** Neither such a group nor what it is a member of counts in its members' tokenGroups. */
  public boolean isMailingList() {
    return ((int) flags & SECURITY) == 0;
  }

  int accountType() {
    if ((flags & (APPLICATION_BASIC | APPLICATION_QUERY)) != 0) {
      return APPLICATION_GROUP + ((flags & APPLICATION_QUERY) != 0 ? 1 : 0);
    }
    return ((flags & DOMAIN_LOCAL) != 0 ? ALIAS_OBJECT : GROUP_OBJECT) + (isMailingList() ? 1 : 0);
  }
}
