package dev.ratchet.ldap.message;

import static dev.ratchet.schema.Filter.compiledBytes;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Schema;
import org.jspecify.annotations.Nullable;

/** Reads the filters of searches and assertion controls. */
public final class Filters {
  /** Every walk of a filter is recursive. Real clients nest fewer than ten levels. */
  public static final int MAX_DEPTH = 100;

  private static final int EQUALITY = Filter.FILTER_TYPE_EQUALITY & 0xFF;

  private Filters() {}

  public static Filter read(BerReader in) throws LDAPException {
    if (in.peek() == EQUALITY) {
      // Most searches have no more than this, and the SDK's decoder copies it three times.
      BerReader term = in.enter(EQUALITY);
      Filter filter = Filter.createEqualityFilter(term.text(Tag.OCTETS), term.octets(Tag.OCTETS));
      if (term.hasMore()) {
        throw new BerException("an equality filter has more than an attribute and a value");
      }
      return filter;
    }
    // A substring term takes two levels of BER.
    if (in.nestsDeeperThan(MAX_DEPTH + 1)) {
      throw new LDAPException(
          ResultCode.ADMIN_LIMIT_EXCEEDED, "the filter is nested over " + MAX_DEPTH + " deep");
    }
    return SdkDecoding.decode(() -> Filter.decode(in.element()));
  }

  /** The filter of the request's assertion control (RFC 4528), if it has one. */
  public static @Nullable Filter assertion(LdapRequest request) throws LDAPException {
    LdapRequest.Given control = request.control(RequestControl.ASSERTION);
    try {
      Filter filter = control == null ? null : read(new BerReader(control.value()));
      if (filter != null && compiledBytes(filter, Schema.standard()) > ClientMemory.SMALL_BYTES) {
        throw new LDAPException(
            ResultCode.ADMIN_LIMIT_EXCEEDED, "the assertion has too many terms");
      }
      return filter;
    } catch (BerException e) {
      throw RequestControl.ASSERTION.malformed(e);
    }
  }
}
