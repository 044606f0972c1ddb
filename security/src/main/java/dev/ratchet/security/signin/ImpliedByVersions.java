package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.security.policy.Configuration;
import java.util.List;

/** What a sign-in reads from an entry's versions, and a copy, which has none, must spell out. */
public final class ImpliedByVersions {
  /** How account tools write that there is no password. */
  private static final String NO_PASSWORD = "{CRYPT}*";

  private ImpliedByVersions() {}

  /** Whether a copy must leave the attribute out. */
  public static boolean isVoid(Entry entry, Attr attr) {
    return isVoidAfter(entry, attr, List.of());
  }

  /** Whether the attribute will not count once one modify has written those. */
  public static boolean isVoidAfter(Entry entry, Attr attr, List<Attr> written) {
    return attr.name().equalsIgnoreCase(Token.DRIFT)
        && !written.contains(attr)
        && (Token.hasVoidDrift(entry) || written.contains(entry.schema().attr("oathSecret")));
  }

  /** A userPassword that keeps the old directory from being asked for one that was deleted. */
  public static List<byte[]> deletedPassword(Entry account, Configuration configuration) {
    return FirstSignIns.lacksOldPassword(account, configuration)
            && FirstSignIns.wasDeletedHere(account)
        ? List.of(NO_PASSWORD.getBytes(UTF_8))
        : List.of();
  }
}
