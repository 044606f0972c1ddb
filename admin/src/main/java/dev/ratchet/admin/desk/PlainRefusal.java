package dev.ratchet.admin.desk;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.write.request.WriteResult;

/** Refusals in words for someone who knows no LDAP, and runs no server. */
public final class PlainRefusal {
  private PlainRefusal() {}

  /** The server's own reason is advice for an operator, which may be to remove other servers. */
  public static HttpRefusal unavailable() {
    return new HttpRefusal(
        503,
        "This server cannot answer just now. Use another server's page, or try again in a minute.");
  }

  public static String of(WriteResult refused) {
    return refused.isUnsure()
        ? "Not confirmed: the change may still take effect. Look again in a minute."
        : "Not done: " + reason(refused) + ".";
  }

  private static String reason(WriteResult refused) {
    return switch (refused.code().intValue()) {
      case ResultCode.BUSY_INT_VALUE, ResultCode.UNAVAILABLE_INT_VALUE ->
          "this server cannot save that just now. Try again, or use another server's page";
      case ResultCode.ASSERTION_FAILED_INT_VALUE, ResultCode.NO_SUCH_ATTRIBUTE_INT_VALUE ->
          "someone has changed it since this page showed it";
      case ResultCode.NO_SUCH_OBJECT_INT_VALUE -> "no entry has that name now";
      case ResultCode.NOT_ALLOWED_ON_NONLEAF_INT_VALUE -> "it has entries below it";
      case ResultCode.ENTRY_ALREADY_EXISTS_INT_VALUE -> "another entry has that name now";
      default -> refused.message().isEmpty() ? refused.code().getName() : refused.message();
    };
  }
}
