package dev.ratchet.ldap.feed;

import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/** The entryUUIDs of glue that is still to be deleted. They count up, so they take no memory. */
final class GlueSeries {
  private final UUID first = UUID.randomUUID();
  private long made;
  private long taken;

  UUID next() {
    return at(made++);
  }

  long size() {
    return made - taken;
  }

  /** Forgets the oldest. */
  List<UUID> take(int max) {
    long from = taken;
    taken = Math.min(made, from + max);
    return LongStream.range(from, taken).mapToObj(this::at).toList();
  }

  private UUID at(long index) {
    return new UUID(first.getMostSignificantBits(), first.getLeastSignificantBits() + index);
  }
}
