package dev.ratchet.directory.verify;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Sha256;
import dev.ratchet.state.Row;
import dev.ratchet.state.SharedRecord;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of entries that are equal on servers that have applied the same changes, in any order. A
 * hash covers the name, values, memberships and stamps, and nothing that folding or a purge alters.
 * A member by reference counts in the member's hash; one by name, in the group's. An entry's {@link
 * Displacements displacement} counts too. One whose {@link DerivedState} has faults gets a hash
 * that says so, and that no other server has.
 */
@SuppressWarnings("BadInstanceof")
public final class EntryDigests {
  private static final int REMEMBERED_GROUPS = 1 << 16;

  /** Each page begins with a seek in every layer. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final int MAX_PAGES_AHEAD = 8;

  /** The upper half of a faulty entry's hash. */
  private static final long FAULTY = -1L << Integer.SIZE;

  /** Says whether to go on. */
  public interface Visitor {
    boolean visit(long id, long hash);
  }

  private final PublishedState published;
  private final UnaryOperator<byte[]> view;
  private final CachedStore store;
  private final AtomicLongArray liveGroups;
  private final DerivedState derived;

  private EntryDigests(
      PublishedState published, long span, UnaryOperator<byte[]> view, KeySample keys) {
    this.view = view;
    this.published = published;
    store = published.store();
    liveGroups = new AtomicLongArray((int) Math.min(span, REMEMBERED_GROUPS - 1) + 1);
    derived = new DerivedState(published, this::groupLives, keys.among(published.entries()));
  }

  /** Whether its server's cache or indexes do not fit the entry. */
  public static boolean isFaulty(long hash) {
    return (hash & FAULTY) == FAULTY;
  }

  /**
   * Visits the live and the faulty entries with IDs in [fromId, toId], in order. All IDs are
   * positive.
   */
  public static void scan(Directory directory, long fromId, long toId, Visitor visitor) {
    scan(directory, fromId, toId, UnaryOperator.identity(), KeySample.ALL, Runnable::run, visitor);
  }

  /**
   * The same, with the hashing left to {@code hashers}. The caller reads and visits.
   *
   * @param view gives what counts of a stored record
   */
  public static void scan(
      Directory directory,
      long fromId,
      long toId,
      UnaryOperator<byte[]> view,
      KeySample keys,
      Executor hashers,
      Visitor visitor) {
    long from = Math.max(fromId, 0);
    if (toId < from) {
      return;
    }
    try {
      new EntryDigests(directory.published(), toId - from, view, keys)
          .scan(from, toId, hashers, visitor);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void scan(long fromId, long toId, Executor hashers, Visitor visitor) {
    Queue<CompletableFuture<Ids>> pending = new ArrayDeque<>();
    for (long from = fromId; ; ) {
      Page page = new Page(from, toId);
      pending.add(CompletableFuture.supplyAsync(page::hash, hashers));
      boolean last = page.bytes < PAGE_BYTES || page.lastId() == toId;
      while (pending.peek() instanceof CompletableFuture<Ids> next
          && (last || next.isDone() || pending.size() > MAX_PAGES_AHEAD)) {
        Ids pairs = pending.remove().join();
        for (int i = 0; i < pairs.size(); i += 2) {
          if (!visitor.visit(pairs.get(i), pairs.get(i + 1))) {
            pending.forEach(unwanted -> unwanted.cancel(false));
            return;
          }
        }
      }
      if (last) {
        return;
      }
      from = page.lastId() + 1;
    }
  }

  /** The first stored records of a range. */
  private final class Page {
    private final Ids ids = new Ids();
    private final List<byte[]> records = new ArrayList<>();
    private int bytes;

    Page(long fromId, long toId) {
      byte[] key = new byte[Long.BYTES];
      store
          .database()
          .sweep(
              Family.ENTRIES,
              Keys.number(fromId),
              Keys.after(Keys.number(toId)),
              at -> {
                at.key(key);
                ids.add(Keys.lastNumber(key));
                records.add(at.value());
                bytes += records.getLast().length;
                return bytes < PAGE_BYTES;
              });
    }

    long lastId() {
      return ids.get(ids.size() - 1);
    }

    /** Pairs of ID and hash. */
    Ids hash() {
      MessageDigest sha = Sha256.newDigest();
      ByteWriter content = new ByteWriter();
      Ids pairs = new Ids();
      Displacements displacements = new Displacements(published);
      @Nullable Row[] stored = new Row[ids.size()];
      Arrays.setAll(stored, i -> Row.live(ids.get(i), StateCodec.fold(records.get(i))));
      List<Row> rows = Arrays.stream(stored).filter(Objects::nonNull).toList();
      Iterator<byte[]> claims = derived.claims(rows).iterator();
      long[] missed = derived.missedBySubstrings(rows);
      for (int i = 0; i < ids.size(); i++) {
        long id = ids.get(i);
        Row live = stored[i];
        byte[] faults = derived.faults(id, live, live == null ? Database.NONE : claims.next());
        faults = Ids.contains(missed, id) ? Keys.join(faults, Keys.number(id)) : faults;
        Row row = live == null ? null : Row.live(id, view.apply(live.bytes()));
        if (row != null) {
          SharedRecord.write(row, EntryDigests.this::groupLives, content.clear().fixed64(id));
          sha.update(content.array(), 0, content.size());
          if (row.isGroup()) {
            addNamedMembers(id, sha);
          }
          int displacement = displacements.of(row);
          if (displacement != 0) {
            sha.update((byte) displacement);
          }
        }
        if (row != null || faults.length > 0) {
          long hash = Keys.numberAt(sha.digest(faults), 0);
          // Servers that are wrong in the same way must not seem right.
          int own = (int) hash ^ System.identityHashCode(published);
          pairs.add(id).add(faults.length == 0 ? hash : FAULTY | Integer.toUnsignedLong(own));
        }
      }
      return pairs;
    }
  }

  private void addNamedMembers(long group, MessageDigest sha) {
    store
        .database()
        .scanNames(
            Keys.namedMembers(group),
            member -> {
              sha.update(new ByteWriter().bytes(member.key()).bytes(member.value()).toArray());
              return true;
            });
  }

  private boolean groupLives(long group) {
    int slot = Math.floorMod(group, liveGroups.length());
    if (liveGroups.getOpaque(slot) == group) {
      return true;
    }
    boolean lives = store.row(group) != null;
    if (lives) {
      liveGroups.setOpaque(slot, group);
    }
    return lives;
  }
}
