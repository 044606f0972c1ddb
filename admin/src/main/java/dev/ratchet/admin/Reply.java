package dev.ratchet.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import dev.ratchet.admin.api.Json;
import java.io.IOException;
import java.io.OutputStream;

/** A response. */
record Reply(int code, String type, Body body) {
  static final String BINARY = "application/octet-stream";

  /** The length of a body that is sent in chunks, which the JDK's server cuts to 4 kB. */
  static final long UNKNOWN_LENGTH = 0;

  interface Body {
    void writeTo(Sink sink) throws IOException;
  }

  /** Sends the headers, and gives the stream for the body. */
  interface Sink {
    OutputStream open(long length) throws IOException;
  }

  static Reply bytes(int code, String type, byte[] bytes) {
    return new Reply(code, type, sink -> sink.open(bytes.length).write(bytes));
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
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(code, -1);
    } else {
      body.writeTo(length -> {
        exchange.sendResponseHeaders(code, length);
        return exchange.getResponseBody();
      });
    }
    exchange.close();
  }
}
