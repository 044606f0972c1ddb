package dev.ratchet.disk;

/** The directory is not this server's to use, and was left as it is. The message says why. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public RefusedException(String message) {
    super(message);
  }
}
