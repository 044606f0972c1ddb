package dev.ratchet.server.config;

import dev.ratchet.ldap.settings.Balancers;
import dev.ratchet.replication.record.Placement;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Parses single values. A fault is an {@link IllegalArgumentException} that shows a good value. */
public final class Values {
  /** The characters of host names and of IP addresses, with brackets and zone. */
  private static final Pattern HOST = Pattern.compile("[\\p{L}\\p{N}._:%\\[\\]-]*");

  private Values() {}

  static void check(Setting.Kind kind, String value) {
    switch (kind) {
      case TEXT -> {}
      case PATH -> path(value);
      case ENDPOINT -> endpoint(value);
      case REMOTE -> remote(value, "a host and a port, such as logs.example.org:6514");
      case ENDPOINTS ->
          list(value)
              .forEach(each -> remote(each, "each with a host, such as ldap1:7389, ldap2:7389"));
      case NETWORKS -> balancers(value);
      case LINKS -> Placement.parseLinks(value);
      case CUT_OFF -> choice(value, "save", "refuse");
      case REACH -> choice(value, "site", "local");
      case UPGRADE -> choice(value, "upgrade", "keep");
      case TOKEN -> tokenSources(value);
      case SIZE -> size(value);
      case COUNT -> number(value, "a whole number above 0");
      case DURATION -> duration(value);
    }
  }

  /** Of a checked value: 60s and 1m are spelled alike. */
  static String usualSpelling(Setting.Kind kind, String value) {
    return switch (kind) {
      case SIZE -> inLargestUnit(size(value) >> 10, "KMG", 1024, 1024);
      case DURATION -> inLargestUnit(duration(value).toSeconds(), "smhd", 60, 60, 24);
      case COUNT -> Integer.valueOf(value.strip()).toString();
      default -> value;
    };
  }

  private static String inLargestUnit(long amount, String units, int... steps) {
    long rest = amount;
    int unit = 0;
    while (unit < steps.length && rest % steps[unit] == 0) {
      rest /= steps[unit++];
    }
    return Long.toString(rest) + units.charAt(unit);
  }

  static String unquoted(String value) {
    boolean quoted =
        value.length() >= 2
            && "\"'".indexOf(value.charAt(0)) >= 0
            && value.charAt(value.length() - 1) == value.charAt(0);
    return quoted ? value.substring(1, value.length() - 1) : value;
  }

  /** No shell reads the file, so a data directory in ~ would be a new and empty one. */
  private static void path(String value) {
    if (value.startsWith("~") || value.startsWith("$")) {
      throw new IllegalArgumentException("a path with no ~ or variable, such as /var/lib/ratchet");
    }
  }

  private static void choice(String value, String one, String other) {
    if (!value.equals(one) && !value.equals(other)) {
      throw new IllegalArgumentException(one + " or " + other);
    }
  }

  static Balancers balancers(String value) {
    try {
      return new Balancers(list(value));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "IP addresses or networks, such as 10.0.0.7, 10.1.0.0/24", e);
    }
  }

  private static void remote(String value, String expected) {
    if (endpoint(value).getHostString().isEmpty()) {
      throw new IllegalArgumentException(expected);
    }
  }

  static List<String> list(String value) {
    List<String> items = new ArrayList<>();
    for (String item : value.replace(' ', ',').split(",", -1)) {
      if (!item.isEmpty()) {
        items.add(item);
      }
    }
    return items;
  }

  /** Unresolved; the host is empty if none was given. */
  static InetSocketAddress endpoint(String value) {
    String expected = "a host and a port from 1 to 65535, such as 10.0.0.5:7389 or [::1]:7389";
    int colon = value.lastIndexOf(':');
    long port = number(value.substring(colon + 1), expected);
    if (colon < 0 || port > 65535 || !HOST.matcher(value.substring(0, colon)).matches()) {
      throw new IllegalArgumentException(expected);
    }
    return InetSocketAddress.createUnresolved(value.substring(0, colon), (int) port);
  }

  static String hostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      throw new ConfigException(
          "this machine's host name does not resolve ("
              + e.getMessage()
              + "): give address a host");
    }
  }

  static List<String> tokenSources(String value) {
    if (value.equals("none")) {
      return List.of();
    }
    if (value.equals("auto")) {
      return List.of(value);
    }
    List<String> sources = new ArrayList<>();
    for (String item : value.split(",", -1)) {
      String source = item.strip();
      boolean file = source.startsWith("file:") && !source.equals("file:");
      if (!file && !List.of("acpi", "libvirt", "qemu", "vmclock", "vmware").contains(source)) {
        throw new IllegalArgumentException(
            "file:PATH, acpi, libvirt, qemu, vmclock, vmware, several with commas, auto or none");
      }
      sources.add(source);
    }
    return sources;
  }

  static long size(String value) {
    String expected = "a size with a unit, such as 64K, 512M or 4G";
    String text = value.toUpperCase(Locale.ROOT);
    int end = text.length() - (text.endsWith("IB") ? 3 : text.endsWith("B") ? 2 : 1);
    int unit = end < 0 ? -1 : "KMG".indexOf(text.charAt(end));
    if (unit < 0) {
      throw new IllegalArgumentException(expected);
    }
    return number(text.substring(0, end), expected) << (10 * (unit + 1));
  }

  public static Duration duration(String value) {
    String expected = "a duration with a unit, such as 30s, 15m, 12h or 7d";
    long amount = number(value.substring(0, value.length() - 1), expected);
    return switch (value.charAt(value.length() - 1)) {
      case 's' -> Duration.ofSeconds(amount);
      case 'm' -> Duration.ofMinutes(amount);
      case 'h' -> Duration.ofHours(amount);
      case 'd' -> Duration.ofDays(amount);
      default -> throw new IllegalArgumentException(expected);
    };
  }

  private static long number(String digits, String expected) {
    try {
      int number = Integer.parseInt(digits.strip());
      if (number > 0) {
        return number;
      }
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(expected, e);
    }
    throw new IllegalArgumentException(expected);
  }
}
