package dev.ratchet.client;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The order in which servers are tried: every preferred one, then every fallback, then again. */
public final class Servers {
  private static final long PAUSE_BETWEEN_PASSES_MILLIS = 50;

  private final List<LDAPURL> preferred;
  private final List<LDAPURL> fallback;

  public Servers(List<LDAPURL> preferred, List<LDAPURL> fallback) {
    if (preferred.isEmpty()) {
      throw new IllegalArgumentException("name at least one server");
    }
    this.preferred = new CopyOnWriteArrayList<>(preferred);
    this.fallback = List.copyOf(fallback);
  }

  public static Servers of(String... urls) {
    return new Servers(Stream.of(urls).map(Servers::url).toList(), List.of());
  }

  public static LDAPURL url(String text) {
    try {
      LDAPURL url = new LDAPURL(text);
      if (url.hostProvided()) {
        return url;
      }
    } catch (LDAPException e) {
      throw new IllegalArgumentException(text + " is not an LDAP URL: " + e.getMessage(), e);
    }
    throw new IllegalArgumentException(text + " names no host");
  }

  /** Adds a preferred server, which sessions use from their next connection on. */
  public void prefer(LDAPURL url) {
    preferred.add(url);
  }

  public List<LDAPURL> all() {
    return Stream.concat(preferred.stream(), fallback.stream()).toList();
  }

  /**
   * The server to try after so many failures in a row.
   *
   * @param position any number that is not negative; different positions spread sessions out
   */
  public LDAPURL pick(int position, int failures) {
    int near = preferred.size();
    int step = failures % (near + fallback.size());
    return step < near
        ? preferred.get((position + step) % near)
        : fallback.get((position + step) % fallback.size());
  }

  /**
   * How long to wait before that try: no time, unless every server has just failed. A lone address
   * gets its second try at once, since it may be a balancer's, with other servers behind it.
   */
  public long pauseMillis(int failures) {
    boolean newPass = failures > 1 && failures % (preferred.size() + fallback.size()) == 0;
    return newPass ? PAUSE_BETWEEN_PASSES_MILLIS : 0;
  }
}
