package dev.ratchet.server.config;

/** A mistake that an operator can fix. The message names it and the fix; no stack trace is due. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ConfigException(String message) {
    super(message);
  }
}
