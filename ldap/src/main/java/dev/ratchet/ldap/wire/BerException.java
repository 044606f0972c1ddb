package dev.ratchet.ldap.wire;

/** A client's bytes are not the LDAP that was expected. */
public final class BerException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public BerException(String message) {
    super(message);
  }
}
