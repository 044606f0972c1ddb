package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Messages.Ids;
import dev.ratchet.admin.api.Messages.RowsRequest;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.verify.KeySample;
import dev.ratchet.model.Format;
import dev.ratchet.platform.Json;
import dev.ratchet.readonly.source.Redaction;
import dev.ratchet.schema.Schema;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;

/** Either side of a comparison between a read-only server and its source. */
public final class RedactedDigests {
  private RedactedDigests() {}

  /** Empty if the request is no part of a comparison. */
  public static Optional<byte[]> answer(Directory directory, String uri, byte[] body) {
    Schema schema = directory.schema();
    Digests digests =
        new Digests(directory, Format.NEWEST, record -> new Redaction(schema).ofRecord(record));
    QueryStringDecoder target = new QueryStringDecoder(uri);
    KeySample keys = KeySample.parse(text(target, "keys"));
    return Optional.ofNullable(
        switch (target.path()) {
          case "/api/slice" ->
              digests.slice(
                  number(target, "from"),
                  number(target, "to"),
                  number(target, "limit"),
                  keys,
                  target.parameters().containsKey("hurry"));
          case "/api/rows" -> digests.rows(Json.read(RowsRequest.class, body), keys);
          case "/api/hashes" -> digests.hashes(Json.read(Ids.class, body));
          case "/api/names" -> Json.write(digests.names(Json.read(Ids.class, body)));
          default -> null;
        });
  }

  private static long number(QueryStringDecoder target, String name) {
    return Long.parseLong(text(target, name));
  }

  private static String text(QueryStringDecoder target, String name) {
    return target.parameters().getOrDefault(name, List.of("")).getFirst();
  }
}
