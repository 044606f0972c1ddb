package dev.ratchet.directory.load;

/** A range of entry IDs that one thread fills, and that becomes one table file. */
final class Segment {
  static final int BITS = 15;

  final long firstId;

  /** ID, line, parent's DN, RDN, normalised RDN, and the state without name or links. */
  final Spool entries;

  /** Group, kind and value, for each member value of this segment's groups. */
  final Spool members;

  /** Member, group and kind, for this segment's members. Written under this object's lock. */
  final Spool links;

  long nextId;

  Segment(long firstId, Spool entries, Spool members, Spool links) {
    this.firstId = firstId;
    this.entries = entries;
    this.members = members;
    this.links = links;
    nextId = firstId;
  }

  boolean full() {
    return nextId >>> BITS != firstId >>> BITS;
  }
}
