package dev.ratchet.admin;

/** Ends a request with an HTTP error code and a message for a person. */
final class HttpRefusal extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int code;

  HttpRefusal(int code, String message) {
    super(message);
    this.code = code;
  }

  static HttpRefusal badRequest(String message) {
    return new HttpRefusal(400, message);
  }

  static HttpRefusal notServing() {
    return new HttpRefusal(503, "this server is not serving; 'ratchet status' says why");
  }

  int code() {
    return code;
  }
}
