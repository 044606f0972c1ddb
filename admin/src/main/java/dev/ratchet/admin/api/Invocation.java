package dev.ratchet.admin.api;

import java.util.Set;

/**
 * One run of a command, as the command itself tells it. It goes into the audit log, and gives no
 * right.
 *
 * @param name such as {@code secret rotate}
 * @param subject what it is run on, or empty
 * @param operator USER@HOST
 * @param unattended whether it is a service's or a timer's, which has nobody to act as
 */
public record Invocation(String name, String subject, String operator, boolean unattended) {
  /** For the requests that servers send each other. */
  public static final Invocation NONE = new Invocation("", "", "", false);

  private static final Set<String> READING =
      Set.of(
          "status",
          "verify",
          "dns",
          "history",
          "show",
          "deleted",
          "conflicts list",
          "settings show",
          "secret show",
          "read-only list");

  public String words() {
    return (name + " " + subject).strip();
  }

  /** Those that the package and its playbook run by themselves. */
  public boolean mayBeUnattended() {
    return Set.of("status", "dns", "backup", "archive").contains(name);
  }

  public boolean mayChange() {
    return !READING.contains(name);
  }
}
