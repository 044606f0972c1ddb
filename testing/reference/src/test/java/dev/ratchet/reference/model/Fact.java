package dev.ratchet.reference.model;

/** One thing that a saved request said about an entry. */
sealed interface Fact {
  String entry();

  /** By an add or a rename. */
  record Named(String entry, Name name) implements Fact {}

  /** It has lost for good the name that that write gave it. */
  record LostName(String entry, int write) implements Fact {}

  record Deleted(String entry) implements Fact {}

  /** It takes back the deletes that its server had seen. */
  record Undeleted(String entry, Name name, boolean claims) implements Fact {}

  /** All earlier values go. */
  record Wiped(String entry, Attribute attribute) implements Fact {}

  record Value(String entry, Attribute attribute, String value, How how) implements Fact {
    boolean isPresent() {
      return how != How.REMOVED && how != How.RENAMED_FROM;
    }
  }

  /** How a write came to speak of a value. */
  enum How {
    /** Its server did not show the value. */
    ADDED,
    REPEATED,
    REMOVED,
    RENAMED_TO,
    RENAMED_FROM,
    /** A rename left it as it was, in the name or beside it. */
    KEPT
  }

  /** The schema's definition of {@link Attribute#WARD}, and whether it has one of logonHours. */
  record Defined(String entry, boolean keepsCase, boolean hasHours) implements Fact {}

  /** The cluster has a keytab. */
  record Keyed(String entry) implements Fact {}

  /** The write is an undo's. */
  record Undone(String entry) implements Fact {}

  record End(String entry, String member, int hour) implements Fact {}

  /** It takes back the member's ends that its server had seen. */
  record EndsCleared(String entry, String member) implements Fact {}
}
