package dev.ratchet.changelog;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;

/**
 * A keeper's answer to a reader.
 *
 * @param first the oldest number that the log still has
 * @param from the number of the first record
 */
public record Slice(Status status, long first, long last, long from, List<LogRecord> records) {
  /** The order is part of the format, and the best comes first. */
  public enum Status {
    /** It has all that the asking server showed. */
    FRESH,
    /** More may follow {@code last}, and asking again will tell. */
    PARTIAL,
    /** It is right, but the latest changes may have no numbers yet. */
    BEHIND,
    /** The same, since no keeper in reach has the events of some. */
    STUCK,
    /** The number is too old, or the log has never given it out. */
    OUT_OF_RANGE,
    /** No keeper in reach has what the number stands for. */
    LACKING,
    /** This keeper cannot tell now. */
    UNSURE
  }

  private static final List<Status> STATUSES = List.of(Status.values());

  public static Slice failed(Status status) {
    return new Slice(status, 0, 0, 0, List.of());
  }

  public long heldBytes() {
    return records.stream().mapToLong(LogRecord::weight).sum();
  }

  public static Slice read(ByteReader in) {
    return new Slice(
        STATUSES.get(in.varInt()),
        in.varLong(),
        in.varLong(),
        in.varLong(),
        in.list(LogRecord::read));
  }

  public void write(ByteWriter out) {
    out.varLong(STATUSES.indexOf(status)).varLong(first).varLong(last).varLong(from);
    out.list(records, LogRecord::write);
  }
}
