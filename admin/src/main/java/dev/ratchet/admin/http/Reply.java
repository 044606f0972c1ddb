package dev.ratchet.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.platform.Json;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A response. */
public record Reply(int code, String type, Map<String, List<String>> headers, Body body) {
  static final String JSON = "application/json";
  public static final String BINARY = "application/octet-stream";

  /** The length of a body that is sent in chunks. */
  public static final long UNKNOWN_LENGTH = -1;

  public interface Body {
    void writeTo(Sink sink) throws IOException;
  }

  /** Sends the headers, and gives the stream for the body. */
  public interface Sink {
    OutputStream open(long length) throws IOException;
  }

  public Reply(int code, String type, Body body) {
    this(code, type, Map.of(), body);
  }

  public static Reply bytes(int code, String type, byte[] bytes) {
    return new Reply(code, type, sink -> sink.open(bytes.length).write(bytes));
  }

  public static Reply text(int code, String text) {
    return bytes(code, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public Reply withHeader(String name, String value) {
    return new Reply(code, type, Map.of(name, List.of(value)), body);
  }

  /** The same, but it is cut short once the caller may no longer have it. */
  public Reply onlyWhile(BooleanSupplier allowed) {
    return new Reply(
        code,
        type,
        headers,
        sink ->
            body.writeTo(length ->
                new FilterOutputStream(sink.open(length)) {
                  @Override
                  public void write(byte[] bytes, int offset, int count) throws IOException {
                    if (!allowed.getAsBoolean()) {
                      throw new IOException("the caller has lost the right to this");
                    }
                    out.write(bytes, offset, count);
                  }
                }));
  }

  public static Reply json(int code, Object value) {
    return bytes(code, JSON, Json.write(value));
  }
}
