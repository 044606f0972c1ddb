package dev.ratchet.security.policy;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The NT hashes and Kerberos keys that one sign-in has written apart from their passwords. Nothing
 * shows whether a key belongs to a hashed password, and tools send the two in either order. So each
 * is paired with the other half that the same sign-in sends next.
 */
public final class SentKeys {
  /** A pool's connection lives for months, and its later resets are not the same tool's work. */
  private static final long PAIRING_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * The halves of one account's change that wait for their other half.
   *
   * @param ahead the keys that have come, by attribute
   * @param owed the attributes whose next key belongs to the password that has come
   */
  public record Unpaired(Map<String, List<byte[]>> ahead, Set<String> owed) {
    public static final Unpaired NONE = new Unpaired(Map.of(), Set.of());

    /** After a write of these keys and of no password. */
    public Unpaired with(Map<String, List<byte[]>> keys) {
      Map<String, List<byte[]>> early = new HashMap<>(ahead);
      early.putAll(keys);
      early.keySet().removeAll(owed);
      Set<String> left = new HashSet<>(owed);
      left.removeAll(keys.keySet());
      return new Unpaired(early, left);
    }
  }

  private record Dated(Unpaired halves, long millis) {}

  private final SequencedMap<Long, Dated> byAccount = new LinkedHashMap<>();

  public synchronized Unpaired of(long account, long millis) {
    return byAccount.get(account) instanceof Dated last && millis - last.millis < PAIRING_MILLIS
        ? last.halves
        : Unpaired.NONE;
  }

  public synchronized void put(long account, Unpaired halves, long millis) {
    byAccount.remove(account);
    if (!halves.equals(Unpaired.NONE)) {
      byAccount.put(account, new Dated(halves, millis));
    }
    while (!byAccount.isEmpty()
        && millis - byAccount.firstEntry().getValue().millis >= PAIRING_MILLIS) {
      byAccount.pollFirstEntry();
    }
  }
}
