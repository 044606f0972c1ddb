package dev.ratchet.security.audit;

import static dev.ratchet.security.audit.AuditLog.clip;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.platform.Wording;
import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/** An event as one line of JSON. Lines are ASCII, since some readers also end a line at U+2028. */
final class LineFormat {
  private static final JsonFactory LINES =
      JsonFactory.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator("")
          .build();

  /** Making a generator, or formatting a time, costs as much as the rest of a line. */
  private static final ThreadLocal<LineFormat> OF_THREAD = ThreadLocal.withInitial(LineFormat::new);

  private static final SerializedString TIME = new SerializedString("time");
  private static final SerializedString OPERATION = new SerializedString("operation");
  private static final SerializedString CLIENT = new SerializedString("client");
  private static final SerializedString ACTOR = new SerializedString("actor");
  private static final SerializedString PROXY = new SerializedString("proxy");
  private static final SerializedString TARGET = new SerializedString("target");
  private static final SerializedString RESULT = new SerializedString("result");
  private static final SerializedString ENTRIES = new SerializedString("entries");
  private static final SerializedString DETAIL = new SerializedString("detail");

  private final ByteArrayOutputStream line = new ByteArrayOutputStream(256);
  private final JsonGenerator json = LINES.createGenerator(ObjectWriteContext.empty(), line);
  private long timeMillis = Long.MIN_VALUE;
  private String time = "";

  private LineFormat() {}

  static byte[] of(AuditLog.Event event) {
    return OF_THREAD.get().format(event);
  }

  private byte[] format(AuditLog.Event event) {
    if (timeMillis != event.timeMillis()) {
      timeMillis = event.timeMillis();
      time = Wording.exactTime(timeMillis);
    }
    json.writeStartObject();
    json.writeName(TIME).writeString(time);
    json.writeName(OPERATION).writeString(event.operation());
    json.writeName(CLIENT).writeString(whole(event.client()));
    json.writeName(ACTOR).writeString(whole(clip(event.actor())));
    if (!event.proxy().isEmpty()) {
      json.writeName(PROXY).writeString(clip(event.proxy()));
    }
    json.writeName(TARGET).writeString(whole(clip(event.target())));
    json.writeName(RESULT).writeNumber(event.result().intValue());
    json.writeName(DETAIL).writeString(whole(event.shownDetail()));
    if (event.entries() != AuditLog.NO_READ) {
      json.writeName(ENTRIES).writeNumber(event.entries());
    }
    json.writeEndObject().writeRaw('\n').flush();
    byte[] text = line.toByteArray();
    line.reset();
    return text;
  }

  /** Half of a surrogate pair, which a client can send as JSON, would stop readers such as jq. */
  private static String whole(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }
}
