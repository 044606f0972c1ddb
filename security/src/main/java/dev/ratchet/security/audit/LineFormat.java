package dev.ratchet.security.audit;

import static dev.ratchet.security.audit.AuditLog.clip;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.model.ByteWriter;
import java.time.Instant;
import java.util.HexFormat;

/**
 * An event as one line of JSON. Lines are ASCII, since some readers also end a line at U+2028. It
 * uses no JSON library, because a line can be on the way of every lookup.
 */
final class LineFormat {
  private static final ThreadLocal<LineFormat> OF_THREAD = ThreadLocal.withInitial(LineFormat::new);
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private final Field time = new Field("{\"time\":\"", "\"");
  private final Field operation = new Field(",\"operation\":\"", "\"");
  private final Field client = new Field(",\"client\":\"", "\"");
  private final Field actor = new Field(",\"actor\":\"", "\"");
  private final Field proxy = new Field(",\"proxy\":\"", "\"");
  private final Field target = new Field(",\"target\":\"", "\"");
  private final Field result = new Field(",\"result\":", "");
  private final Field detail = new Field(",\"detail\":\"", "\"");
  private final Field entries = new Field(",\"entries\":", "");

  private final ByteWriter line = new ByteWriter(256);
  private long timeMillis = Long.MIN_VALUE;
  private String timeText = "";

  private LineFormat() {}

  static byte[] of(AuditLog.Event event) {
    return OF_THREAD.get().format(event);
  }

  private byte[] format(AuditLog.Event event) {
    if (timeMillis != event.timeMillis()) {
      timeMillis = event.timeMillis();
      timeText = Instant.ofEpochMilli(timeMillis).toString();
    }
    line.clear();
    time.write(timeText, line);
    operation.write(event.operation(), line);
    client.write(event.client(), line);
    actor.write(clip(event.actor()), line);
    if (!event.proxy().isEmpty()) {
      proxy.write(clip(event.proxy()), line);
    }
    target.write(clip(event.target()), line);
    result.write(Integer.toString(event.result().intValue()), line);
    detail.write(event.shownDetail(), line);
    if (event.entries() != AuditLog.NO_READ) {
      entries.write(Long.toString(event.entries()), line);
    }
    return line.unsignedByte('}').unsignedByte('\n').toArray();
  }

  /** It keeps its last value's bytes, since most fields are those of the line before. */
  private static final class Field {
    private final byte[] before;
    private final byte[] after;
    private final ByteWriter bytes = new ByteWriter();
    private String last = "";

    Field(String before, String after) {
      this.before = before.getBytes(US_ASCII);
      this.after = after.getBytes(US_ASCII);
      encode();
    }

    void write(String value, ByteWriter out) {
      if (!value.equals(last)) {
        last = value;
        encode();
      }
      out.raw(bytes.array(), 0, bytes.size());
    }

    private void encode() {
      bytes.clear().raw(before);
      for (int i = 0; i < last.length(); i++) {
        char next = last.charAt(i);
        if (next == '"' || next == '\\') {
          bytes.unsignedByte('\\').unsignedByte(next);
        } else if (next >= ' ' && next <= '~') {
          bytes.unsignedByte(next);
        } else {
          bytes.raw(("\\u" + HEX.toHexDigits(next)).getBytes(US_ASCII));
        }
      }
      bytes.raw(after);
    }
  }
}
