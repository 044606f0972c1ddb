package dev.ratchet.reconcile.plan;

import dev.ratchet.directory.Directory;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.write.ValueSource;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds the live entries that have a value which should be only one's. */
public final class Holders {
  /** More than one is a clash, as from a cut. */
  private static final int MOST = 16;

  private Holders() {}

  public static LongStream of(Directory directory, AttributeType type, byte[] value) {
    return LongStream.of(directory.holding(type, value, MOST));
  }

  public static List<String> uuids(Directory directory, AttributeType type, byte[] value) {
    return rivals(directory, type, value, ValueSource.STORED);
  }

  /** The UUIDs of those that keep an entry from having the value from that source. */
  static List<String> rivals(
      Directory directory, AttributeType type, byte[] value, ValueSource source) {
    return LongStream.of(directory.holding(type, value, MOST, source.rivals(type)))
        .boxed()
        .flatMap(id -> Stream.ofNullable(directory.get(id)))
        .map(holder -> holder.uuid().toString())
        .toList();
  }
}
