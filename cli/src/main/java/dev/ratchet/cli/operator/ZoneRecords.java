package dev.ratchet.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.admin.api.Member;
import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Servers as the lines of a zone file. Both names end in a dot.
 *
 * @param domain completes a host name that has no dot
 */
record ZoneRecords(String zone, String domain) {
  private static final int TTL_SECONDS = 30;
  private static final int LONGEST_LABEL = 63;

  /** BIND refuses a zone that has more records under one name. */
  private static final int MOST_OF_A_NAME = 100;

  /** Checks an option's domain name, and ends it with a dot. */
  static final class Domain implements ITypeConverter<String> {
    @Override
    public String convert(String name) {
      String whole = name.endsWith(".") ? name : name + ".";
      if (!whole.matches("([\\w-]{1,63}\\.)+")) {
        throw new TypeConversionException("'" + name + "' is not a domain name");
      }
      return whole;
    }
  }

  List<String> of(List<Member> servers) {
    Map<String, Integer> placeInSite = new LinkedHashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    Set<String> bySite = new LinkedHashSet<>();
    Set<String> addresses = new LinkedHashSet<>();
    for (Member server : servers) {
      String url = server.ldapUrl();
      int colon = url.lastIndexOf(':');
      String listening = url.substring(url.indexOf("//") + 2, colon).replaceAll("[\\[\\]]", "");
      // Its certificate has the name.
      String host = isIp(listening) && !isIp(server.host()) ? server.host() : listening;
      String target;
      if (isIp(host)) {
        // An SRV record can point only at a name.
        target = "ip-" + host.replaceAll("\\W", "-").replaceFirst("-$", "-0") + "." + zone;
        addresses.add(line(target, (host.contains(":") ? "AAAA " : "A ") + host));
      } else {
        target = host.endsWith(".") ? host : host + "." + (host.contains(".") ? "" : domain);
      }
      String service = "SRV 0 100 " + url.substring(colon + 1) + " " + target;
      placeInSite.put(
          line("_ldap._tcp." + zone, service), counts.merge(server.site(), 1, Integer::sum));
      bySite.add(line("_ldap._tcp." + label(server.site()) + "._sites." + zone, service));
    }
    List<String> all =
        placeInSite.keySet().stream()
            .sorted(Comparator.comparing(placeInSite::get))
            .limit(MOST_OF_A_NAME)
            .toList();
    return Stream.of(all, bySite, addresses).flatMap(Collection::stream).toList();
  }

  private static boolean isIp(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  private static String line(String name, String data) {
    return name + " " + TTL_SECONDS + " IN " + data;
  }

  /** With the escapes of RFC 1035 for what a site's name may have, and a host's may not. */
  private static String label(String site) {
    byte[] bytes = site.getBytes(UTF_8);
    if (bytes.length > LONGEST_LABEL) {
      throw new IllegalArgumentException(
          "the name of the site '" + site + "' is over the 63 bytes that DNS allows");
    }
    StringBuilder label = new StringBuilder();
    for (byte each : bytes) {
      String text = Character.toString(Byte.toUnsignedInt(each));
      label.append(
          text.matches("[\\w-]")
              ? text
              : String.format(Locale.ROOT, "\\%03d", Byte.toUnsignedInt(each)));
    }
    return label.toString();
  }
}
