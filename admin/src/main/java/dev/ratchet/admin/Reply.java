package dev.ratchet.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import dev.ratchet.admin.api.Json;
import java.io.IOException;
import java.io.OutputStream;

/** A response. A length of 0 means that the body is streamed. */
record Reply(int code, String type, long length, Body body) {
  static final String BINARY = "application/octet-stream";

  interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  static Reply bytes(int code, String type, byte[] bytes) {
    return new Reply(code, type, bytes.length, out -> out.write(bytes));
  }

  static Reply text(int code, String text) {
    return bytes(code, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  static Reply json(int code, Object value) {
    return bytes(code, "application/json", Json.write(value));
  }

  /** A stream that fails is left unfinished, so that the client cannot take it for whole. */
  void send(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", type);
    headers.set("Cache-Control", "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set(
        "Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; base-uri 'none'");
    boolean head = exchange.getRequestMethod().equals("HEAD");
    exchange.sendResponseHeaders(code, head ? -1 : length);
    if (!head) {
      body.writeTo(exchange.getResponseBody());
    }
    exchange.close();
  }
}
