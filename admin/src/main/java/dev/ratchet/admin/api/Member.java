package dev.ratchet.admin.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.platform.Wording;
import dev.ratchet.server.config.Config;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** A server as the cluster knows it, whether or not it answers. Unknown URLs are empty. */
public record Member(String name, String address, String site, String ldapUrl, String adminUrl) {

  /** Reads the {@code key=value} words that a server publishes in its server entry. */
  public static Member of(String address, String site, String details) {
    Map<String, String> values = new HashMap<>();
    for (String word : details.split(" ", -1)) {
      String[] pair = word.split("=", 2);
      values.put(pair[0], pair[pair.length - 1]);
    }
    return new Member(
        URLDecoder.decode(values.getOrDefault("name", address), UTF_8),
        address,
        site,
        values.getOrDefault("ldap", ""),
        values.getOrDefault("admin", ""));
  }

  /** Those with that name or address, or if there are none, those on that host. */
  public static <T> List<T> allCalled(String word, List<T> all, Function<T, Member> member) {
    List<T> exact = all.stream().filter(each -> member.apply(each).isCalled(word)).toList();
    return exact.isEmpty() && !word.isEmpty()
        ? all.stream().filter(each -> member.apply(each).host().equalsIgnoreCase(word)).toList()
        : exact;
  }

  /** The one of {@link #allCalled}. A word that fits several is refused. */
  public static <T> Optional<T> called(
      String nameOrAddress, List<T> all, Function<T, Member> member) {
    List<T> called = allCalled(nameOrAddress, all, member);
    if (called.size() > 1) {
      throw new IllegalArgumentException(
          "several servers are called '%s', as clones may be; give one of their addresses: %s"
              .formatted(
                  nameOrAddress,
                  Wording.some(called.stream().map(member).map(Member::address).toList())));
    }
    return called.stream().findFirst();
  }

  public boolean isCalled(String nameOrAddress) {
    return name.equals(nameOrAddress) || address.equals(nameOrAddress);
  }

  public String host() {
    return Config.hostOf(address);
  }
}
