package dev.ratchet.admin;

/** Ends a request with an HTTP error code and a message for a person. */
final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int code;

  Refusal(int code, String message) {
    super(message);
    this.code = code;
  }

  static Refusal badRequest(String message) {
    return new Refusal(400, message);
  }

  static Refusal notServing() {
    return new Refusal(503, "this server is not serving; 'ratchet status' says why");
  }

  int code() {
    return code;
  }
}
