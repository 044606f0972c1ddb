package dev.ratchet.directory.load;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Makes a new store from entries that come from any number of threads and in any order. It takes
 * entryUUID, objectSid and the timestamps from an entry or makes them, and drops derived
 * attributes.
 */
public final class Loader implements AutoCloseable {
  /** Begins a value of ratchetUnboundMember that is about an owner, and not a member. */
  public static final String UNBOUND_OWNER = "owner:";

  /** A reason why the entries do not form a directory. */
  public record Problem(long line, String message) {}

  /** If there are problems, of which the first thousand are listed, no store was made. */
  public record Report(long entries, long danglingMembers, List<Problem> problems) {}

  private final BulkLoad load;

  private Loader(BulkLoad load) {
    this.load = load;
  }

  /**
   * {@code directory} must be missing or empty. This schema tells names apart, and the one at the
   * end is stored.
   */
  public static Loader create(Path directory, Dn base, Schema schema, int threads)
      throws IOException {
    return new Loader(new BulkLoad(directory, base, schema, threads));
  }

  /** Throws {@link UncheckedIOException} if the disk fails. */
  public void add(Dn dn, Map<Attr, List<byte[]>> attributes, long line) {
    load.add(dn, attributes, line);
  }

  /** Notes numbers as those of deleted entries, by their keys. For the thread that finishes. */
  public void retire(List<byte[]> numbers) {
    load.retired.addAll(numbers);
  }

  /** Call it once every {@link #add} has returned. */
  public Report finish(Schema schema) throws IOException {
    try {
      return load.finish(schema);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      close();
    }
  }

  /** Removes what an unfinished load has written. */
  @Override
  public void close() throws IOException {
    load.close();
  }
}
