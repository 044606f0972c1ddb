package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one request of a virtual list view (draft-ietf-ldapext-ldapv3-vlv) asks for, and gets. */
public final class ListWindow {
  public static final String RESPONSE_OID = "2.16.840.1.113730.3.4.10";
  private static final int BY_OFFSET = 0xA0;

  /** From the client's last response, or empty. */
  public final byte[] context;

  private final int before;
  private final int after;
  private final byte @Nullable [] value;
  private int offset;
  private int supposedCount;
  private int target;
  private int count;
  private @Nullable ResultCode fault;

  public ListWindow(byte[] control) throws LDAPException {
    try {
      BerReader in = new BerReader(control).enter(Tag.SEQUENCE);
      before = in.integer(Tag.INTEGER);
      after = in.integer(Tag.INTEGER);
      value = in.optionalOctets(Tag.field(1));
      if (value == null) {
        BerReader position = in.enter(BY_OFFSET);
        offset = position.integer(Tag.INTEGER);
        supposedCount = position.integer(Tag.INTEGER);
      }
      context = Objects.requireNonNullElse(in.optionalOctets(Tag.OCTETS), PagedSearches.NO_COOKIE);
      if (before < 0 || after < 0 || offset < 0 || supposedCount < 0) {
        throw new BerException("a count or the offset is negative");
      }
    } catch (BerException e) {
      throw RequestControl.VIRTUAL_LIST.malformed(e);
    }
  }

  /** The search's refusal. The response control gives the reason's code. */
  public LDAPException refuse(ResultCode reason, String message) {
    fault = reason;
    return new LDAPException(ResultCode.VIRTUAL_LIST_VIEW_ERROR, message);
  }

  /** The window's part of the sorted rows. The target's position counts from 1. */
  List<ServerSideSort.Row> cut(List<ServerSideSort.Row> rows, ServerSideSort sort)
      throws LDAPException {
    count = rows.size();
    if (value == null) {
      target = byOffset();
    } else {
      Predicate<ServerSideSort.Row> earlier = value.length == 0 ? _ -> false : sort.before(value);
      target = 1 + (int) rows.stream().takeWhile(earlier).count();
    }
    return rows.subList(
        Math.clamp(target - 1L - before, 0, count), Math.clamp((long) target + after, 0, count));
  }

  /** The offset is a share of the client's count, if it gives one. */
  private int byOffset() throws LDAPException {
    int outOf = supposedCount == 0 ? count : supposedCount;
    if (count == 0 || (offset == supposedCount && offset != 1)) {
      return count;
    } else if (offset == 0 || offset > outOf) {
      throw refuse(ResultCode.OFFSET_RANGE_ERROR, "the offset must be from 1 to " + outOf);
    }
    return offset == 1 ? 1 : Math.clamp(Math.round((double) count * offset / outOf), 1, count);
  }

  public byte[] response(ResultCode result, byte[] nextContext) {
    BerWriter out = new BerWriter(32);
    int fields = out.begin(Tag.SEQUENCE);
    out.integer(Tag.INTEGER, target);
    out.integer(Tag.INTEGER, count);
    out.integer(Tag.ENUMERATED, Objects.requireNonNullElse(fault, result).intValue());
    if (nextContext.length > 0) {
      out.octets(Tag.OCTETS, nextContext);
    }
    out.end(fields);
    return out.toArray();
  }
}
