package dev.ratchet.directory.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.MemberTexts;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For format 2, finds the entries with a value that {@link Catalog#followsNames follows} a DN, such
 * as a manager. They are candidates, in order, and an index that is still being built gives those
 * that it has.
 */
public final class Referrers {
  /** For a larger subtree, one pass over the indexes costs less than a seek for each entry. */
  private static final int MAX_SOUGHT = 4096;

  private static final int MAX_QUICK = 16;

  private Referrers() {}

  public static long[] of(Directory directory, Entry entry) {
    Ids found = new Ids();
    seek(directory.published(), entry, found);
    return found.sorted();
  }

  /** Those that name the entry, or one below it. */
  public static long[] within(Directory directory, Entry top) {
    PublishedState published = directory.published();
    Ids found = new Ids();
    if (subtree(directory, top, MAX_SOUGHT) instanceof long[] ids) {
      for (long id : ids) {
        if (directory.get(id) instanceof Entry entry) {
          seek(published, entry, found);
        }
      }
    } else {
      seek(published, top, found);
      scan(published, MemberTexts.keyBelow(top.dn()), found);
    }
    return found.sorted();
  }

  /** Whether {@link #within} is quick enough for a network thread. */
  public static boolean areQuick(Directory directory, Entry top) {
    return subtree(directory, top, MAX_QUICK) != null;
  }

  private static long @Nullable [] subtree(Directory directory, Entry top, int max) {
    Ids ids = new Ids().add(top.id());
    for (int i = 0; i < ids.size() && ids.size() <= max; i++) {
      ids.addAll(directory.children(ids.get(i), max));
    }
    return ids.size() <= max ? ids.toArray() : null;
  }

  private static void seek(PublishedState published, Entry entry, Ids found) {
    byte[] key = MemberTexts.key(entry.dn());
    for (Index index : published.catalog().ofNames()) {
      found.addAll(
          published.store().postings(Keys.term(index.number(), key), 0, Integer.MAX_VALUE));
    }
  }

  private static void scan(PublishedState published, byte[] ending, Ids found) {
    for (Index index : published.catalog().ofNames()) {
      published
          .store()
          .database()
          .sweep(
              Family.INDEX,
              Keys.index(index.number()),
              Keys.index(index.number() + 1),
              at -> {
                byte[] key = at.key();
                int end = key.length - Long.BYTES - 1;
                boolean cut = key.length == Keys.MAX_INDEX_KEY_BYTES;
                if (cut
                    || (end > ending.length
                        && Arrays.equals(
                            key, end - ending.length, end, ending, 0, ending.length))) {
                  found.add(Keys.lastNumber(key));
                }
                return true;
              });
    }
  }
}
