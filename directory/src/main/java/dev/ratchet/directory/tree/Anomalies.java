package dev.ratchet.directory.tree;

import dev.ratchet.state.change.Name;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The few places where a name may not be what it says, so that all other reads skip the checks.
 * Both sets may hold too much, never too little: they grow before the write that needs them.
 */
public final class Anomalies {
  /** Keys of names that more than one entry may claim. */
  private final Set<ByteBuffer> contested = ConcurrentHashMap.newKeySet();

  /** Deleted entries that may have live children, and moved ones that may be in a cycle. */
  private final Set<Long> suspects = ConcurrentHashMap.newKeySet();

  private final HiddenTrees hidden;

  public Anomalies(Database database) {
    hidden = new HiddenTrees(database);
    byte[] names = Keys.Meta.CONTESTED.key();
    database.scan(
        Family.META,
        names,
        Keys.after(names),
        at -> {
          byte[] key = at.key();
          return contested.add(ByteBuffer.wrap(Arrays.copyOfRange(key, names.length, key.length)));
        });
    byte[] parents = Keys.Meta.SUSPECT.key();
    database.scan(
        Family.META, parents, Keys.after(parents), at -> suspects.add(Keys.lastNumber(at.key())));
  }

  public HiddenTrees hidden() {
    return hidden;
  }

  public boolean none() {
    return contested.isEmpty() && suspects.isEmpty();
  }

  public boolean anySuspect() {
    return !suspects.isEmpty();
  }

  /** Whether an entry of this name may be an orphan, or have a rival. */
  public boolean involve(Name name) {
    return suspects.contains(name.parent()) || isContested(name);
  }

  public boolean anyContested() {
    return !contested.isEmpty();
  }

  boolean isContested(Name name) {
    return isContested(Keys.name(name.parent(), name.normalizedRdn()));
  }

  public boolean isContested(byte[] nameKey) {
    return contested.contains(ByteBuffer.wrap(nameKey));
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
  public List<byte[]> contested() {
    return contested.stream().map(ByteBuffer::array).toList();
  }

  public List<Long> suspects() {
    return List.copyOf(suspects);
  }

  public void contest(byte[] nameKey, KeyValueBatch batch) {
    contested.add(ByteBuffer.wrap(nameKey));
    batch.put(Family.META, Keys.Meta.CONTESTED.key(nameKey), Database.NONE);
  }

  public void settle(byte[] nameKey, KeyValueBatch batch) {
    contested.remove(ByteBuffer.wrap(nameKey));
    batch.delete(Family.META, Keys.Meta.CONTESTED.key(nameKey));
  }

  public void suspect(long id, KeyValueBatch batch) {
    suspects.add(id);
    batch.put(Family.META, suspectKey(id), Database.NONE);
  }

  public void clear(long id, KeyValueBatch batch) {
    suspects.remove(id);
    batch.delete(Family.META, suspectKey(id));
  }

  public static byte[] suspectKey(long id) {
    return Keys.Meta.SUSPECT.key(Keys.number(id));
  }
}
