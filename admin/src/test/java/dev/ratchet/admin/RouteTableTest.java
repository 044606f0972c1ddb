package dev.ratchet.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.console.CommandRights;
import dev.ratchet.security.policy.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * routes.txt lists every route behind the sign-in, whether it leaves a command line in the audit
 * log, and the roles whose commands may call it.
 */
class RouteTableTest {
  private static final Path TABLE = Path.of("src/test/resources/routes.txt");
  private static final Pattern ROUTE = Pattern.compile("\"([A-Z]+ /api/[^\"]+)\"");

  @Test
  void everyRouteIsListed() throws IOException {
    Set<String> routes = new TreeSet<>();
    try (Stream<Path> files = Files.walk(Path.of("src/main/java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        ROUTE.matcher(Files.readString(file)).results().forEach(each -> routes.add(each.group(1)));
      }
    }
    // These take a proof of their own, and go by no role.
    routes.removeAll(
        Set.of(
            "POST /api/archive/secret",
            "POST /api/sign-in",
            "POST /api/command/sign-in",
            "POST /api/sign-out"));
    assertThat(rows())
        .map(List::getFirst)
        .as("%s", TABLE)
        .containsExactlyInAnyOrderElementsOf(routes);
  }

  @Test
  void eachIsOpenToItsRolesAloneAndIsAuditedAsListed() throws IOException {
    for (List<String> row : rows()) {
      String route = row.getFirst();
      assertThat(CommandGate.changes(route)).as(route).isEqualTo(row.get(1).equals("line"));
      for (Role role : Role.values()) {
        assertThat(CommandRights.allowRoute(List.of(role), route))
            .as("%s as %s", route, role)
            .isEqualTo(List.of(row.get(2).split(" ", -1)).contains(role.toString()));
      }
    }
  }

  private static List<List<String>> rows() throws IOException {
    return Files.readAllLines(TABLE).stream()
        .map(line -> Stream.of(line.split("\\|", -1)).map(String::strip).toList())
        .toList();
  }
}
