package dev.ratchet.reference.model;

import java.util.List;

/** A history calls each entry by a handle, such as {@code p4}, whose letter gives its kind. */
public final class Handles {
  public static final String BASE = "base";
  public static final String CONFIG = "config";
  public static final String SCHEMA = "schema";
  public static final String ADMIN = "admin";
  public static final String LOST_AND_FOUND = "lost";

  private Handles() {}

  /** The kinds of entries that histories add. */
  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  public enum Kind {
    PERSON('p', "inetOrgPerson", "extensibleObject"),
    UNIT('u', "organizationalUnit", "extensibleObject"),
    GROUP('g', "groupOfMembers", "extensibleObject"),
    DYNAMIC_GROUP('d', "groupOfURLs"),
    /** It has many siblings that share its fate. */
    CROWD('k', "organizationalRole"),
    UNIQUE_RULE('q', "ratchetUniqueRule"),
    ACCESS_RULE('r', "ratchetAccessRule"),
    READ_RULE('h', "ratchetReadRule"),
    AUDIT_RULE('w', "ratchetAuditRule"),
    POLICY('y', "ratchetPolicy");

    public final char letter;
    public final List<String> classes;

    Kind(char letter, String... classes) {
      this.letter = letter;
      this.classes = List.of(classes);
    }

    public boolean has(String handle) {
      return isNumbered(handle) && handle.charAt(0) == letter;
    }

    public static Kind of(String handle) {
      return List.of(values()).stream().filter(kind -> kind.has(handle)).findAny().orElseThrow();
    }
  }

  /** Whether it is not one of the built-in entries. */
  public static boolean isNumbered(String handle) {
    return Character.isDigit(handle.charAt(handle.length() - 1)) && !handle.contains(",");
  }

  /** What stands for the entry's entryUUID wherever that would show. */
  public static String uuid(String handle) {
    return "<" + handle + ">";
  }
}
