package dev.ratchet.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import dev.ratchet.admin.api.Json;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.Objects;
import tools.jackson.core.JacksonException;

/** The parts of an HTTP request that handlers read. Anything malformed is a {@link Refusal}. */
record Request(HttpExchange exchange) {
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** A query parameter, or the empty string. */
  String text(String name) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    for (String pair : query.split("&", -1)) {
      if (pair.startsWith(name + "=")) {
        return URLDecoder.decode(pair.substring(name.length() + 1), UTF_8);
      }
    }
    return "";
  }

  long number(String name) {
    try {
      return Long.parseLong(text(name));
    } catch (NumberFormatException e) {
      throw Refusal.badRequest("the parameter " + name + " must be a whole number");
    }
  }

  <T> T body(Class<T> type) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new Refusal(413, "a request may have at most " + MAX_BODY_BYTES + " bytes");
    }
    try {
      T value = Json.read(type, body);
      for (var field : type.getRecordComponents()) {
        if (value == null || field.getAccessor().invoke(value) == null) {
          throw Refusal.badRequest("the request lacks the field " + field.getName());
        }
      }
      return value;
    } catch (JacksonException | ReflectiveOperationException e) {
      throw Refusal.badRequest("the request is not JSON of the expected form");
    }
  }

  /** Whether the client names this media type. */
  boolean accepts(String type) {
    return exchange.getRequestHeaders().getFirst("Accept") instanceof String types
        && types.contains(type);
  }

  String bearerToken() {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header != null && header.startsWith("Bearer ") ? header.substring(7) : "";
  }

  String clientAddress() {
    return exchange.getRemoteAddress().getAddress().getHostAddress();
  }
}
