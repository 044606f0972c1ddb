package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a write.
 *
 * @param usn at least that of the change, and of everything that a refusal saw
 * @param preRead the entry just before the change, if it was asked for and the write was saved
 */
public record WriteResult(
    ResultCode code,
    @Nullable String matchedDn,
    String message,
    long usn,
    @Nullable Entry preRead,
    @Nullable Entry postRead,
    @Nullable PolicyError policyError) {

  /** The message of a success whose change no second site holds. Programs look for its start. */
  public static final String SAVED_ALONE =
      "saved alone: this site is cut off, and no other site holds the write yet";

  public static WriteResult refused(ResultCode code, String message, long usn) {
    return new WriteResult(code, null, message, usn, null, null, null);
  }

  public static WriteResult refused(LDAPException cause, long usn) {
    String message = Objects.requireNonNullElse(cause.getMessage(), "");
    PolicyError error = cause instanceof Refusal refusal ? refusal.policyError() : null;
    return new WriteResult(
        cause.getResultCode(), cause.getMatchedDN(), message, usn, null, null, error);
  }

  /** Whether the write may yet take effect, though it was not confirmed. */
  public boolean isUnsure() {
    return code.intValue() == ResultCode.TIME_LIMIT_EXCEEDED_INT_VALUE;
  }

  public boolean savedAlone() {
    return saved() && message.equals(SAVED_ALONE);
  }

  public boolean saved() {
    return code.intValue() == ResultCode.SUCCESS_INT_VALUE;
  }
}
