package dev.ratchet.directory.dynamic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The search in one value of {@code memberURL} (RFC 4516). */
public record MemberUrl(Dn base, Scope scope, Filter filter) {
  public static final int MAX_BYTES = BoundUrls.MAX_BYTES;

  /** Of all dynamic groups together. */
  public static final int MAX_TOTAL_BYTES = 4 << 20;

  /** More than a filter with one attribute to a term takes, so its size is that of its text. */
  private static final int COMPILED_BYTES_PER_BYTE = 32;

  /** Null for a URL that is malformed, or names a host or attributes. */
  public static @Nullable MemberUrl parse(byte[] value, Schema schema) {
    try {
      LDAPURL url = decode(value);
      Scope scope =
          switch (url.getScope().intValue()) {
            case SearchScope.BASE_INT_VALUE -> Scope.BASE;
            case SearchScope.ONE_INT_VALUE -> Scope.ONE;
            case SearchScope.SUB_INT_VALUE -> Scope.SUBTREE;
            default -> Scope.CHILDREN;
          };
      return url.hostProvided() || url.attributesProvided()
          ? null
          : new MemberUrl(
              Dn.parse(url.getBaseDN().toString()), scope, Filter.compile(url.getFilter(), schema));
    } catch (LDAPException malformed) {
      return null;
    }
  }

  public static LDAPURL decode(byte[] value) throws LDAPException {
    return new LDAPURL(new String(value, UTF_8).strip());
  }

  public static long size(List<byte[]> values, Schema schema) {
    return values.stream().mapToLong(value -> size(value, schema)).sum();
  }

  /** Its length, or more if its terms stand for many attributes. A long one is not even parsed. */
  private static long size(byte[] value, Schema schema) {
    try {
      return value.length > MAX_BYTES
          ? value.length
          : Math.max(
              value.length,
              Filter.compiledBytes(MemberUrl.decode(value).getFilter(), schema)
                  / COMPILED_BYTES_PER_BYTE);
    } catch (LDAPException malformed) {
      return value.length;
    }
  }

  /** Whether it finds the entry, and would also find it with only what the reader may read. */
  boolean finds(Entry entry, Reader reader) {
    return filter.matches(entry)
        && reaches(entry)
        && reader.entry(entry)
        && filter.matches(reader.asStored(entry), type -> reader.attribute(entry, type));
  }

  private boolean reaches(Entry entry) {
    int levels = entry.dn().size() - base.size();
    return entry.schema().isWithin(entry.dn(), base)
        && switch (scope) {
          case BASE -> levels == 0;
          case ONE -> levels == 1;
          case SUBTREE -> true;
          case CHILDREN -> levels > 0;
        };
  }
}
