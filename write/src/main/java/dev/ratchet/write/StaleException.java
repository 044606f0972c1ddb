package dev.ratchet.write;

/** A check cannot tell the answer from the tail, and must start again once a change is shown. */
final class StaleException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final long usn;

  StaleException(long usn) {
    super(null, null, false, false);
    this.usn = usn;
  }

  long usn() {
    return usn;
  }
}
