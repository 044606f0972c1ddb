package dev.ratchet.disk;

/** The files are incomplete or corrupt. Trying again cannot help; a copy from a peer can. */
public final class DamagedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DamagedException(String message) {
    super(message);
  }

  public DamagedException(String message, Throwable cause) {
    super(message, cause);
  }
}
