package dev.ratchet.admin.api;

import dev.ratchet.security.policy.Role;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The small request and response bodies. */
public final class Messages {
  private Messages() {}

  /** The outcome of a command, or why a request failed. */
  public record Note(String message) {}

  public record SignIn(String name, String password) {}

  /** A person's sign-in for one run of a command. */
  public record CommandSignIn(String name, String password, Invocation command) {}

  /** What every server takes in place of her password. An empty one comes with the reason. */
  public record Ticket(String text, String refusal) {}

  /** Whom a ticket stands for, and her roles at this moment. A sign-in that has ended has none. */
  public record Person(String dn, List<Role> roles) {}

  /** The server is the name of the one whose console it is. */
  public record Session(
      String token,
      String dn,
      String server,
      boolean administrator,
      boolean overAccounts,
      boolean overGroups) {}

  /** One server's word to another on a console session. An empty token is a refusal. */
  public record Voucher(String token, String dn) {
    public static final Voucher REFUSED = new Voucher("", "");

    public boolean grants() {
      return !token.isEmpty();
    }
  }

  /** Points in servers' journals, each a session token in Base64. */
  public record Positions(List<String> tokens) {}

  /** Values that are not UTF-8 text appear as their size. */
  public record EntryView(
      String dn, List<AttributeView> attributes, List<StampView> stamps, Children children) {

    public boolean isA(String objectClass) {
      return attributes.stream()
          .filter(attribute -> attribute.name().equalsIgnoreCase("objectClass"))
          .flatMap(attribute -> attribute.values().stream())
          .anyMatch(objectClass::equalsIgnoreCase);
    }
  }

  public record AttributeView(String name, List<String> values, long count, boolean more) {}

  public record StampView(String what, long version, long timeMillis, String run, long usn) {}

  /**
   * The entries up to the end of a page, so that a delete between two pages hides none.
   *
   * @param commonNames each one's {@code cn}, or the empty string
   * @param cutShort whether a search gave up before it had filled the page
   */
  public record Children(
      List<String> dns, List<String> commonNames, boolean more, boolean cutShort) {}

  /**
   * Something that a partition left for a person to decide.
   *
   * @param uuid the entry's, since another may take over its DN; empty for a definition, and null
   *     from 0.4.0
   */
  public record Conflict(String kind, String dn, String detail, @Nullable String uuid) {
    public boolean wasSeenAs(Conflict seen) {
      return seen.equals(seen.uuid == null ? new Conflict(kind, dn, detail, null) : this);
    }
  }

  public record Conflicts(List<Conflict> conflicts) {}

  /** Gives a conflict's entry a new DN, or with an empty one deletes it. */
  public record Settlement(Conflict conflict, String newDn) {}

  /** A write that is made as the administrator. Its body is one LDIF change record. */
  public record Change(String ldif) {}

  /** A setting of the whole cluster. An empty value means that it is not set. */
  public record SettingValue(String key, String value) {}

  public record SettingValues(List<SettingValue> settings) {}

  public record Event(long timeMillis, String level, String message) {}

  public record Events(List<Event> events) {}

  public record Ids(long[] ids) {}

  /** Entries' DNs by ID, leaving out those that the server does not hold. */
  public record Names(Map<String, String> dns) {}

  /** Asks for a hash of each entry whose ID is in a range and falls in one of some buckets. */
  public record RowsRequest(long from, long to, long[] bucketBits) {}
}
