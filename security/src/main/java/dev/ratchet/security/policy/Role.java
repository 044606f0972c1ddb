package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an access rule grants to its members, within its scopes. */
public enum Role {
  /** Everything, the configuration included. It takes no scope. */
  ADMINISTRATOR("administrator"),
  /** Writes entries, apart from those that hold a role. */
  SUBTREE_ADMINISTRATOR("subtree-administrator"),
  /** Resets and unlocks the passwords of entries that hold no role. */
  HELP_DESK("help-desk"),
  /** Disables and enables accounts, and sets when they start and end. */
  PERSONNEL("personnel"),
  /** Modifies the attributes that its rule names, in entries that hold no role. */
  EDITOR("editor"),
  /** Its rule has no members. It lets each group's owners change that group's members. */
  GROUP_OWNER("group-owner"),
  /** A service account: no search limits, no lockout or expiry, and no self-service. */
  READER("reader"),
  /** A reader that also sees NT hashes and Kerberos keys, and no other secret. */
  KEY_READER("key-reader"),
  /** A key reader that also sees the password hashes of entries that hold no role. */
  PASSWORD_READER("password-reader"),
  /** A reader that may also act for accounts, with their rights. */
  PROXY("proxy"),
  /** Runs the commands that show the cluster's health. */
  MONITOR("monitor"),
  /** A monitor that also drains, maintains, removes and readmits servers. */
  OPERATOR("operator"),
  /** Reads the history of changes, and the entries under cn=config. */
  AUDITOR("auditor");

  /** Those whose holders see accounts on the help desk's page. */
  public static final Set<Role> OVER_ACCOUNTS =
      Set.of(ADMINISTRATOR, SUBTREE_ADMINISTRATOR, HELP_DESK, PERSONNEL);

  private final String text;

  Role(String text) {
    this.text = text;
  }

  /** Whether it is about the whole cluster, and gives no right over any entry of the base. */
  public boolean isOfCluster() {
    return this == MONITOR || this == OPERATOR || this == AUDITOR;
  }

  /** Whether it is a role for a program, and for no person. */
  boolean isOfService() {
    return this == READER || this == KEY_READER || this == PASSWORD_READER || this == PROXY;
  }

  public static @Nullable Role named(byte[] value) {
    String name = new String(value, UTF_8).strip();
    return Stream.of(values())
        .filter(role -> role.text.equalsIgnoreCase(name))
        .findAny()
        .orElse(null);
  }

  @Override
  public String toString() {
    return text;
  }
}
