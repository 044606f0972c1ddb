package dev.ratchet.store;

/**
 * How far a store had come when clients last read it. Behind the gate it also takes changes that no
 * other server has confirmed, which a repair must not wait for.
 */
public final class LastServed {
  private static final byte[] KEY = Keys.Meta.LAST_SERVED.key();

  private LastServed() {}

  /** For a store that opens. The note reaches the files no later than the next applied USN. */
  public static long freeze(Database database, long appliedUsn) {
    byte[] noted = database.get(Family.META, KEY);
    if (noted.length > 0) {
      return Keys.lastNumber(noted);
    }
    KeyValueBatch batch = new KeyValueBatch();
    batch.put(Family.META, KEY, Keys.number(appliedUsn));
    database.base().write(batch);
    return appliedUsn;
  }

  /** From now on, clients can read all that is applied. */
  public static void release(Database database) {
    KeyValueBatch batch = new KeyValueBatch();
    batch.delete(Family.META, KEY);
    database.base().write(batch);
  }
}
