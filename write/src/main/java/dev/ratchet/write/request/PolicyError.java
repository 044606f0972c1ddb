package dev.ratchet.write.request;

/** The errors of the password policy control. */
public enum PolicyError {
  PASSWORD_EXPIRED(0),
  ACCOUNT_LOCKED(1),
  CHANGE_AFTER_RESET(2),
  INSUFFICIENT_PASSWORD_QUALITY(5),
  PASSWORD_TOO_SHORT(6),
  PASSWORD_TOO_YOUNG(7),
  PASSWORD_IN_HISTORY(8);

  private final int code;

  PolicyError(int code) {
    this.code = code;
  }

  /** The value on the wire. */
  public int code() {
    return code;
  }
}
