package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One connection's searches that wait for the client to ask for their next page (RFC 2696). */
public final class PagedSearches {
  /** Clients often drop a paged search without saying so. The oldest makes way. */
  static final int MAX_OPEN = 32;

  public static final byte[] NO_COOKIE = {};

  private final List<Parked> parked = new ArrayList<>();

  /** The value of a paging control, in either direction. */
  public record Page(int size, byte[] cookie) {
    public static Page read(byte[] control) throws LDAPException {
      try {
        BerReader in = new BerReader(control).enter(Tag.SEQUENCE);
        Page page = new Page(in.integer(Tag.INTEGER), in.octets(Tag.OCTETS));
        if (page.size < 0) {
          throw new BerException("the page size is negative");
        }
        return page;
      } catch (BerException e) {
        throw RequestControl.PAGING.malformed(e);
      }
    }

    public byte[] encode() {
      BerWriter out = new BerWriter(32);
      int value = out.begin(Tag.SEQUENCE);
      out.integer(Tag.INTEGER, size);
      out.octets(Tag.OCTETS, cookie);
      out.end(value);
      return out.toArray();
    }
  }

  private record Parked(byte[] cookie, int query, Matches matches) {}

  /** Returns the cookie. It is random, so that one from another connection finds nothing. */
  public byte[] park(int query, Matches matches) {
    byte[] cookie = new byte[8];
    ThreadLocalRandom.current().nextBytes(cookie);
    if (parked.size() == MAX_OPEN) {
      parked.removeFirst();
    }
    parked.add(new Parked(cookie, query, matches));
    return cookie;
  }

  /** Takes out the search with this cookie, whose base, scope and filter must hash as before. */
  public @Nullable Matches take(byte[] cookie, int query) {
    for (int i = 0; i < parked.size(); i++) {
      if (Arrays.equals(parked.get(i).cookie, cookie) && parked.get(i).query == query) {
        return parked.remove(i).matches;
      }
    }
    return null;
  }

  /** The same for a search that cannot begin again. */
  public Matches resume(byte[] cookie, int query) throws LDAPException {
    if (take(cookie, query) instanceof Matches found) {
      return found;
    }
    throw new LDAPException(
        ResultCode.UNWILLING_TO_PERFORM,
        "the paging cookie is not the latest one of this search on this connection, or the search"
            + " was ended for lack of memory");
  }

  public long heldBytes() {
    long bytes = 0;
    for (int i = 0; i < parked.size(); i++) {
      bytes += parked.get(i).matches.heldBytes();
    }
    return bytes;
  }

  public void clear() {
    parked.clear();
  }
}
