package dev.ratchet.reconcile.follow;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Finds the changes of which no news has told, by comparing each listing of a small server with the
 * one before. It only names entries, so it deletes and overwrites nothing that has not changed.
 */
final class Relistings {
  private static final int MAX_ENTRIES = 10_000;

  /** Hashes of the entry's password, which is 0 if none shows, and of all else. */
  record Version(long password, long rest) {
    static Version of(Entry entry) {
      long password = 0;
      long rest = entry.getDN().hashCode();
      for (Attribute each : entry.getAttributes()) {
        long hash =
            (long) each.getName().hashCode() * Arrays.deepHashCode(each.getValueByteArrays());
        if (each.getName().equalsIgnoreCase("userPassword")) {
          password = hash;
        } else {
          rest += hash;
        }
      }
      return new Version(password, rest);
    }

    /** A real delete of a password also changes the entry's date. */
    boolean onlyHidesPasswordOf(Version earlier) {
      return password == 0 && earlier.password != 0 && rest == earlier.rest;
    }
  }

  /** With {@code whole}, every other entry is as it was. */
  record Difference(List<UUID> changed, boolean whole) {}

  private final Map<UUID, Version> known = new HashMap<>();
  private final Set<UUID> deleted = new HashSet<>();

  boolean isSmall() {
    return known.size() + deleted.size() <= MAX_ENTRIES;
  }

  void noteStored(UUID uuid, Entry entry) {
    if (isSmall()) {
      known.put(uuid, Version.of(entry));
    }
  }

  void noteDeleted(UUID uuid) {
    if (isSmall()) {
      deleted.add(uuid);
    }
  }

  Difference compare(Map<UUID, Version> listing) {
    List<UUID> changed = new ArrayList<>(known.keySet());
    changed.removeIf(uuid -> listing.containsKey(uuid) || deleted.contains(uuid));
    known.keySet().retainAll(listing.keySet());
    boolean whole = true;
    for (var now : listing.entrySet()) {
      Version earlier = known.get(now.getKey());
      if (earlier != null && now.getValue().onlyHidesPasswordOf(earlier)) {
        whole = false;
      } else if (earlier == null || !earlier.equals(now.getValue())) {
        known.put(now.getKey(), now.getValue());
        changed.add(now.getKey());
      }
    }
    return new Difference(changed, whole);
  }
}
