package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.SyncFloor;
import dev.ratchet.store.Database;
import dev.ratchet.store.KeyValueBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A note in a copied store that it takes the place of another. It is a file, so that the copy need
 * not be opened before the switch, and the store takes it in as it first opens.
 */
public final class Replacement {
  private static final String FILE = "replacement";

  private Replacement() {}

  /** The caller makes the directory durable before anything opens it. */
  public static void write(Path store, long highestClientUsn, long seconds) throws IOException {
    Files.write(store.resolve(FILE), new SyncFloor(highestClientUsn, seconds, 0, 0).encode());
  }

  /** Moves the note, if there is one, into the database. A crash can only make this repeat. */
  public static void takeIn(Path store, Database database) throws IOException {
    Path file = store.resolve(FILE);
    if (Files.exists(file)) {
      KeyValueBatch batch = new KeyValueBatch();
      SyncFloor.read(database).max(SyncFloor.decode(Files.readAllBytes(file))).save(batch);
      database.base().write(batch);
      database.base().flush();
      Files.delete(file);
    }
  }
}
