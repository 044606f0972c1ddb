package dev.ratchet.bench.result;

/** The kinds of work that are timed apart. */
public enum Kind {
  LOOKUP("lookups"),
  SIGN_IN("sign-ins"),
  WRITE("writes"),

  /** From a password reset until another server accepts the new password. */
  RESET_IN_FORCE("in-force");

  private final String label;

  Kind(String label) {
    this.label = label;
  }

  /** For JSON. */
  public String key() {
    return label.replace('-', '_');
  }

  public String label() {
    return label;
  }
}
