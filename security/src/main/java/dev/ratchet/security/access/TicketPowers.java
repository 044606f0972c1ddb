package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.write.request.Mod;
import java.util.stream.Stream;

/** What makes a KDC that keeps its principals here give out tickets in another account's name. */
final class TicketPowers {
  /** The KDC puts it into the account's tickets, even if it is another account's. */
  private static final String CANONICAL_NAME = "krbcanonicalname";

  /** The services for which the account may get others' tickets. */
  private static final String DELEGATES_TO = "krballowedtodelegateto";

  private static final String PRINCIPAL = "krbprincipalname";

  private TicketPowers() {}

  static boolean areGivenBy(Mod mod) {
    return switch (mod.attr().type().key()) {
      case CANONICAL_NAME, DELEGATES_TO -> true;
      case PRINCIPAL -> mod.values().stream().anyMatch(TicketPowers::sealsTickets);
      default -> false;
    };
  }

  /** Whoever may write such an entry can set its keys. */
  static boolean areHeldBy(Entry entry) {
    return entry.has(entry.schema().attr(DELEGATES_TO))
        || entry.values(entry.schema().attr(PRINCIPAL)).stream()
            .anyMatch(TicketPowers::sealsTickets);
  }

  private static boolean sealsTickets(byte[] principal) {
    return Stream.of("krbtgt/", "ldap/", "K/M@")
        .anyMatch(new String(principal, UTF_8).strip()::startsWith);
  }
}
