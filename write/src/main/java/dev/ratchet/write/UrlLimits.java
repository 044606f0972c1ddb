package dev.ratchet.write;

import static dev.ratchet.directory.dynamic.MemberUrl.MAX_BYTES;
import static dev.ratchet.directory.dynamic.MemberUrl.MAX_TOTAL_BYTES;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.dynamic.MemberUrl;
import dev.ratchet.schema.Schema;
import dev.ratchet.write.request.Refusal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a client's write may put into dynamic groups' URLs. Every server keeps all of them compiled.
 */
final class UrlLimits {

  private UrlLimits() {}

  /** Only new values and growth are refused, so a group that is past a limit can be mended. */
  static void check(List<byte[]> before, List<byte[]> after, Reads reads) throws Refusal {
    if (after.isEmpty() || reads.copiesValues()) {
      return;
    }
    Schema schema = reads.directory().schema();
    Set<ByteBuffer> held = before.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    for (byte[] value : after) {
      if (!held.contains(ByteBuffer.wrap(value))) {
        checkNew(value, schema);
      }
    }
    long growth = MemberUrl.size(after, schema) - MemberUrl.size(before, schema);
    if (growth > 0 && growth + reads.dynamicGroups().size() > MAX_TOTAL_BYTES) {
      throw Refusal.of(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "the URLs of all dynamic groups hold at most " + (MAX_TOTAL_BYTES >> 20) + " MiB");
    }
  }

  private static void checkNew(byte[] value, Schema schema) throws Refusal {
    if (MemberUrl.size(List.of(value), schema) > MAX_BYTES) {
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
}
