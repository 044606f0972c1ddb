package dev.ratchet.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.platform.Json;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/** The parts of an HTTP request that handlers read. Anything malformed is a {@link HttpRefusal}. */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
public record AdminRequest(
    HttpRequest head,
    String path,
    Map<String, List<String>> parameters,
    WaitingClient client,
    byte[] content) {
  private static final int LAST_PAGE = 500;

  /** Throws IllegalArgumentException if the target is not a URI. */
  static AdminRequest of(HttpRequest head, WaitingClient client) {
    var target = new QueryStringDecoder(URI.create(head.uri()));
    return new AdminRequest(head, target.path(), target.parameters(), client, new byte[0]);
  }

  AdminRequest withContent(byte[] arrived) {
    return new AdminRequest(head, path, parameters, client, arrived);
  }

  /** The method and the path, such as {@code GET /ready}. HEAD counts as GET. */
  public String route() {
    return head.method().name().replace("HEAD", "GET") + " " + path;
  }

  /** A query parameter, or the empty string. */
  public String text(String name) {
    return parameters.getOrDefault(name, List.of("")).getFirst();
  }

  /** A header, or the empty string. */
  public String header(String name) {
    return head.headers().get(name, "");
  }

  /** A header that is encoded like a parameter. */
  public String encodedHeader(String name) {
    try {
      return URLDecoder.decode(header(name), UTF_8);
    } catch (IllegalArgumentException malformed) {
      return header(name);
    }
  }

  public long number(String name) {
    try {
      return Long.parseLong(text(name));
    } catch (NumberFormatException e) {
      throw HttpRefusal.badRequest("the parameter " + name + " must be a whole number");
    }
  }

  /** Which page of a list is wanted, counted from 0. */
  public int page() {
    return text("page").isEmpty() ? 0 : Math.clamp(number("page"), 0, LAST_PAGE);
  }

  public <T> T body(Class<T> type) {
    try {
      T value = Json.read(type, content);
      for (var field : type.getRecordComponents()) {
        if (value == null || field.getAccessor().invoke(value) == null) {
          throw HttpRefusal.badRequest("the request lacks the field " + field.getName());
        }
      }
      return value;
    } catch (JacksonException | ReflectiveOperationException e) {
      throw HttpRefusal.badRequest("the request is not JSON of the expected form");
    }
  }

  /** Whether the client names this media type. */
  public boolean accepts(String type) {
    return header("Accept").contains(type);
  }

  /** That of a person's command, or the empty string. */
  public String ticket() {
    String header = header("Authorization");
    return header.startsWith(ClusterAccess.TICKET)
        ? header.substring(ClusterAccess.TICKET.length())
        : "";
  }

  public String bearerToken() {
    String header = header("Authorization");
    return header.startsWith("Bearer ") ? header.substring(7) : "";
  }
}
