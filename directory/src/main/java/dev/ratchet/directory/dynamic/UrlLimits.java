package dev.ratchet.directory.dynamic;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What a write may put into dynamic groups' URLs. Every server keeps all of them compiled. */
public final class UrlLimits {
  static final int MAX_BYTES = 256 << 10;
  static final int MAX_TOTAL_BYTES = 4 << 20;

  /** More than a filter with one attribute to a term takes, so its size is that of its text. */
  private static final int COMPILED_BYTES_PER_BYTE = 32;

  private UrlLimits() {}

  /** Only new values and growth are refused, so a group that is past a limit can be mended. */
  public static void check(List<byte[]> before, List<byte[]> after, Directory directory)
      throws Refusal {
    if (after.isEmpty()) {
      return;
    }
    Schema schema = directory.schema();
    Set<ByteBuffer> held = before.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    for (byte[] value : after) {
      if (!held.contains(ByteBuffer.wrap(value))) {
        checkNew(value, schema);
      }
    }
    long growth = size(after, schema) - size(before, schema);
    if (growth > 0 && growth + directory.dynamicGroups().size() > MAX_TOTAL_BYTES) {
      throw Refusal.of(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "the URLs of all dynamic groups hold at most " + (MAX_TOTAL_BYTES >> 20) + " MiB");
    }
  }

  private static void checkNew(byte[] value, Schema schema) throws Refusal {
    if (size(value, schema) > MAX_BYTES) {
      throw Refusal.of(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "a memberURL holds at most "
              + (MAX_BYTES >> 10)
              + " KiB; store a longer list as members");
    }
    try {
      var _ = MemberUrl.decode(value);
    } catch (LDAPException malformed) {
      throw Refusal.of(
          ResultCode.CONSTRAINT_VIOLATION, "memberURL is no LDAP URL: " + malformed.getMessage());
    }
  }

  static long size(List<byte[]> values, Schema schema) {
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
}
