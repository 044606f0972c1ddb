package dev.ratchet.client;

import com.unboundid.ldap.sdk.ResultCode;

/** What a result code says about a request's effect. */
public enum Outcome {
  /** The server decided: it did what was asked, or refused it as any server would. */
  DECIDED,

  /** Nothing was done, and another server may do it. */
  TRY_ELSEWHERE,

  /** There was no answer, or none in time. A write may still take effect. */
  UNKNOWN;

  public static Outcome of(int resultCode) {
    return switch (resultCode) {
      case ResultCode.BUSY_INT_VALUE, ResultCode.UNAVAILABLE_INT_VALUE -> TRY_ELSEWHERE;
      case ResultCode.TIME_LIMIT_EXCEEDED_INT_VALUE,
          ResultCode.OTHER_INT_VALUE,
          ResultCode.SERVER_DOWN_INT_VALUE,
          ResultCode.LOCAL_ERROR_INT_VALUE,
          ResultCode.DECODING_ERROR_INT_VALUE,
          ResultCode.TIMEOUT_INT_VALUE,
          ResultCode.CONNECT_ERROR_INT_VALUE ->
          UNKNOWN;
      default -> DECIDED;
    };
  }
}
