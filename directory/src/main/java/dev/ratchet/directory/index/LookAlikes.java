package dev.ratchet.directory.index;

import dev.ratchet.schema.Invisibles;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Keys;
import java.util.function.Consumer;

/**
 * Finds the names that differ from another only by invisible characters. A name's own key keeps
 * those, because changes carry it and stored names may differ in nothing else.
 */
public final class LookAlikes {
  /** Lists all such entries, so that a directory with none looks nothing up. */
  private static final byte[] ANY = Keys.term(Keys.LOOK_ALIKE_INDEX, Database.NONE);

  private LookAlikes() {}

  /** The index keys of an entry's name. Nearly all names have none. */
  public static void keys(long id, Name name, Consumer<byte[]> keys) {
    if (name.parent() != EntryId.NONE && Invisibles.mayBeIn(name.normalizedRdn())) {
      Rdn visible = Rdn.of(name.rdn()).visible();
      if (!visible.normalized().equals(name.normalizedRdn())) {
        keys.accept(Keys.posting(ANY, id));
        keys.accept(Keys.posting(term(name.parent(), visible), id));
      }
    }
  }

  /** The name without its invisible characters. */
  public static Name visible(Name name) {
    if (!Invisibles.mayBeIn(name.rdn())) {
      return name;
    }
    Rdn visible = Rdn.of(name.rdn()).visible();
    return new Name(name.parent(), visible.toString(), visible.normalized());
  }

  /** Up to {@code max} of the entries that have, or once had, a name with invisible characters. */
  public static long[] all(CachedStore store, int max) {
    return store.termHead(ANY).length == 0 ? new long[0] : store.postings(ANY, 0, max);
  }

  /** Those of them whose name looks, or looked, like this. */
  public static long[] candidates(CachedStore store, long parent, Rdn visible) {
    return store.termHead(ANY).length == 0 ? new long[0] : store.term(term(parent, visible));
  }

  /** The RDN comes first, since no term may begin as {@link #ANY} does, with a zero. */
  private static byte[] term(long parent, Rdn visible) {
    return Keys.term(Keys.LOOK_ALIKE_INDEX, Keys.join(visible.key(), Keys.number(parent)));
  }
}
