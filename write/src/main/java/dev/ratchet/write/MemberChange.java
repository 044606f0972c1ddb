package dev.ratchet.write;

/**
 * What a request does to the values that name one entry.
 *
 * @param wasStored whether the group stored any before it, be they past their end
 * @param renewed whether it adds the entry after its end
 * @param named whether it adds or deletes the entry by name
 * @param version the highest that those values had, removed ones too
 */
record MemberChange(
    boolean wasStored, boolean isStored, boolean renewed, boolean named, long version) {
  static final MemberChange NONE = new MemberChange(false, false, false, false, 0);

  /** Together with what it does in another attribute. */
  MemberChange and(MemberChange other) {
    return new MemberChange(
        wasStored || other.wasStored,
        isStored || other.isStored,
        renewed || other.renewed,
        named || other.named,
        Math.max(version, other.version));
  }

  boolean beginsMembership() {
    return isStored && (!wasStored || renewed);
  }
}
