package dev.ratchet.ldap.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Dn;
import java.util.zip.CRC32C;

/**
 * A search request's fields. The base, the filter and the attribute list are only found.
 *
 * @param sizeLimit 0 for none
 * @param timeLimit in seconds, 0 for none
 */
public record Query(
    BerReader base,
    Scope scope,
    int sizeLimit,
    int timeLimit,
    boolean typesOnly,
    BerReader filter,
    BerReader attributes) {

  private static final RepeatedField<Dn> BASES = new RepeatedField<>(256);

  public static Query read(BerReader in) throws LDAPException {
    BerReader base = in.enter(Tag.OCTETS);
    int scope = in.integer(Tag.ENUMERATED);
    int aliases = in.integer(Tag.ENUMERATED);
    int sizeLimit = in.integer(Tag.INTEGER);
    int timeLimit = in.integer(Tag.INTEGER);
    boolean typesOnly = in.bool(Tag.BOOLEAN);
    int filterStart = in.position();
    in.enter(in.peek());
    BerReader filter = new BerReader(in.array(), filterStart, in.position());
    BerReader attributes = in.enter(Tag.SEQUENCE);
    if (aliases < 0 || aliases > 3 || sizeLimit < 0 || timeLimit < 0) {
      throw new LDAPException(
          ResultCode.PROTOCOL_ERROR, "derefAliases, sizeLimit or timeLimit is out of range");
    }
    return new Query(base, scope(scope), sizeLimit, timeLimit, typesOnly, filter, attributes);
  }

  public Dn baseDn() throws LDAPException {
    if (scope == Scope.BASE) {
      return parseBase(); // Each is likely to be another.
    }
    return BASES.get(base) instanceof Dn known ? known : BASES.put(base, parseBase());
  }

  private Dn parseBase() throws LDAPException {
    return Dn.parse(new String(base.array(), base.position(), base.remaining(), UTF_8));
  }

  /** Tells a page of this search from a page of another. Call it before the filter is read. */
  public int fingerprint() {
    CRC32C sum = new CRC32C();
    sum.update(filter.array(), filter.position(), filter.remaining());
    sum.update(base.array(), base.position(), base.remaining());
    return (int) sum.getValue() ^ scope.name().hashCode();
  }

  private static Scope scope(int number) throws LDAPException {
    return switch (number) {
      case 0 -> Scope.BASE;
      case 1 -> Scope.ONE;
      case 2 -> Scope.SUBTREE;
      case 3 -> Scope.CHILDREN;
      default -> throw new LDAPException(ResultCode.PROTOCOL_ERROR, "unknown search scope");
    };
  }
}
