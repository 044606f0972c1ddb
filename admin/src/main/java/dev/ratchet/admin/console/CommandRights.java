package dev.ratchet.admin.console;

import dev.ratchet.security.policy.Role;
import java.util.List;
import java.util.Set;

/** What each role may ask of the admin port by a command. Whatever is not listed is refused. */
public final class CommandRights {
  /** Every command finds its servers by these, and ends with the last if it fails. */
  private static final Set<String> FINDING =
      Set.of(
          "GET /api/status", "GET /api/roster", "GET /api/read-only", "POST /api/command/failed");

  private static final Set<String> WATCHING =
      Set.of(
          "GET /api/position",
          "POST /api/lacking",
          "GET /api/slice",
          "POST /api/rows",
          "POST /api/hashes",
          "POST /api/names",
          "POST /api/revert-rehearsal",
          "GET /api/history/keepers",
          "GET /api/history/progress");

  private static final Set<String> OPERATING =
      Set.of(
          "POST /api/drain",
          "POST /api/maintenance",
          "POST /api/maintenance/end",
          "GET /api/removed",
          "POST /api/gone",
          "POST /api/readmit",
          "GET /api/secret",
          "GET /api/secret/holders",
          "POST /api/secret/after-removal");

  /** They would let a person choose the secret, or pose as a server. */
  private static final Set<String> OF_SERVERS =
      Set.of(
          "POST /api/secret",
          "POST /api/certificate",
          "POST /api/voucher",
          "POST /api/voucher/check",
          "POST /api/voucher/command",
          "POST /api/voucher/ticket");

  private CommandRights() {}

  public static boolean allowRoute(List<Role> roles, String route) {
    return roles.stream()
        .anyMatch(role ->
            switch (role) {
              case ADMINISTRATOR -> !OF_SERVERS.contains(route);
              case OPERATOR ->
                  FINDING.contains(route) || WATCHING.contains(route) || OPERATING.contains(route);
              case MONITOR -> FINDING.contains(route) || WATCHING.contains(route);
              case AUDITOR -> FINDING.contains(route) || route.equals("GET /api/history");
              default -> false;
            });
  }

  public static boolean isOfServers(String route) {
    return OF_SERVERS.contains(route);
  }

  /** Those that may run it, so that a command is refused before it begins. The routes decide. */
  static List<Role> ofCommand(String name) {
    return switch (name) {
      case "status", "verify", "dns" -> List.of(Role.MONITOR, Role.OPERATOR, Role.ADMINISTRATOR);
      case "drain", "maintain", "remove", "readmit" -> List.of(Role.OPERATOR, Role.ADMINISTRATOR);
      case "history" -> List.of(Role.AUDITOR, Role.ADMINISTRATOR);
      default -> List.of(Role.ADMINISTRATOR);
    };
  }
}
