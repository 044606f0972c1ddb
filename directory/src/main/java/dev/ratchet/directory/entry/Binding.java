package dev.ratchet.directory.entry;

import dev.ratchet.model.Stamp;
import java.util.List;

/**
 * The last word on one stored form of a value. A server that lacks an entry stores its name, and
 * one that has it stores its ID, so neither's removal meets the other's add in the store.
 *
 * @param since the version at which a rename or an undelete gave the form that target, or 0
 */
record Binding(Target target, long since, Stamp stamp) {
  /** An entry, or with {@code below} a name under it that none has yet. */
  record Target(long id, List<String> below) {
    boolean isEntry() {
      return below.isEmpty();
    }
  }

  static Binding toEntry(long id, Stamp stamp) {
    return new Binding(new Target(id, List.of()), 0, stamp);
  }

  /**
   * Whether this removal ends what another form added. Until a rename brought them together they
   * were two values. Times are compared with that, since a version can be ahead of its clock.
   */
  boolean overrules(Binding add) {
    return target.equals(add.target)
        && stamp.beats(add.stamp)
        && (since == add.since
            || (stamp.timeMillis() > add.since && add.stamp.timeMillis() > since));
  }
}
