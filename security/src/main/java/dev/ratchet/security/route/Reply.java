package dev.ratchet.security.route;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.write.request.WriteResult;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a write, as one server passes it to another. It ends its message.
 *
 * @param extras the response's name, value and controls, which only an LDAP front end reads
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record Reply(ResultCode code, String matchedDn, String message, byte[] extras) {
  private static final byte[] NO_EXTRAS =
      new ByteWriter().flag(false).flag(false).varLong(0).toArray();

  public static Reply of(ResultCode code, String message) {
    return of(code, null, message);
  }

  public static Reply of(LDAPException refusal) {
    return of(refusal.getResultCode(), refusal.getMatchedDN(), refusal.getMessage());
  }

  static Reply of(WriteResult result) {
    return of(result.code(), result.matchedDn(), result.message());
  }

  private static Reply of(ResultCode code, @Nullable String matchedDn, @Nullable String message) {
    return new Reply(
        code,
        Objects.requireNonNullElse(matchedDn, ""),
        Objects.requireNonNullElse(message, ""),
        NO_EXTRAS);
  }

  /** For a write that another server may have made. */
  public static Reply unsure(String cause) {
    return of(ResultCode.TIME_LIMIT_EXCEEDED, cause + "; it may or may not take effect");
  }

  public static Reply read(ByteReader in) {
    return new Reply(ResultCode.valueOf(in.varInt()), in.text(), in.text(), in.rest());
  }

  public void write(ByteWriter out) {
    out.varLong(code.intValue()).text(matchedDn).text(message).raw(extras);
  }
}
