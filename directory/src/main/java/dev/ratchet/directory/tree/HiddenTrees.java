package dev.ratchet.directory.tree;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.IdRanges;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The large tree deletes that have begun and not ended. Each hides its entries and all below them,
 * so that no reader sees the steps. Their keys are kept for good among the {@link FormerNames}, and
 * so reach other servers by every way that those do.
 */
public final class HiddenTrees {
  /** A tree delete, and the stamp of the change that began it. */
  public record Hidden(Op.HideTree op, Stamp stamp) {}

  private static final int RUNS_A_KEY = 32;

  private final Database database;

  /** Only the writer replaces it. */
  private volatile List<Hidden> unended = List.of();

  private final boolean anyBeforeOpening;

  /** The number of batches that have carried out a step of one. */
  private final AtomicLong steps = new AtomicLong();

  HiddenTrees(Database database) {
    this.database = database;
    List<Hidden> all = allIn(database);
    anyBeforeOpening = !all.isEmpty();
    unended =
        all.stream()
            .filter(hidden -> !hasEnded(hidden))
            .map(hidden -> withList(hidden, database))
            .toList();
  }

  /** Those that a mount brings. */
  public List<Hidden> newIn(Database coming) {
    List<Hidden> all = allIn(coming);
    all.removeAll(Set.copyOf(allIn(database)));
    return all.stream().map(hidden -> withList(hidden, coming)).toList();
  }

  /** Without their lists. */
  private static List<Hidden> allIn(Database database) {
    List<Hidden> all = new ArrayList<>(0);
    byte[] prefix = FormerNames.hiddenTrees();
    database.scan(
        Family.INDEX,
        prefix,
        Keys.after(prefix),
        at -> {
          ByteReader in = new ByteReader(at.key());
          in.skip(prefix.length);
          Stamp stamp = Stamp.read(in);
          var op =
              new Op.HideTree(
                  in.fixed64(),
                  in.fixed64(),
                  (int) in.fixed64(),
                  in.hasMore() ? in.fixed64() : EntryId.NONE,
                  IdRanges.NONE);
          return all.add(new Hidden(op, stamp));
        });
    return all;
  }

  private static Hidden withList(Hidden hidden, Database database) {
    List<IdRanges> parts = new ArrayList<>();
    byte[] prefix = listOf(hidden);
    database.scan(
        Family.INDEX,
        prefix,
        Keys.after(prefix),
        at -> {
          ByteReader in = new ByteReader(at.key());
          in.skip(prefix.length + Long.BYTES);
          return parts.add(IdRanges.read(in));
        });
    Op.HideTree op = hidden.op;
    return new Hidden(
        new Op.HideTree(op.id(), op.author(), op.deletes(), op.proxy(), IdRanges.join(parts)),
        hidden.stamp);
  }

  public static void keysOf(Hidden hidden, Consumer<byte[]> keys) {
    Op.HideTree op = hidden.op;
    ByteWriter key = new ByteWriter().raw(FormerNames.hiddenTrees());
    hidden.stamp.write(key);
    key.fixed64(op.id()).fixed64(op.author()).fixed64(op.deletes());
    keys.accept((op.isListed() ? key.fixed64(op.proxy()) : key).toArray());
    long position = 0;
    for (IdRanges part : op.entries().split(RUNS_A_KEY)) {
      part.write(key.clear().raw(listOf(hidden)).fixed64(position++));
      // Every index key ends with a number.
      keys.accept(key.fixed64(op.id()).toArray());
    }
  }

  private static byte[] listOf(Hidden hidden) {
    ByteWriter prefix = new ByteWriter().raw(FormerNames.hiddenLists());
    hidden.stamp.write(prefix);
    return prefix.toArray();
  }

  /** For the writer, once it has written a batch to these entries, which are in order. */
  public void applied(List<Hidden> begun, long[] entries, boolean anyStep) {
    if (anyStep) {
      steps.incrementAndGet();
    }
    if (!begun.isEmpty() || !unended.isEmpty()) {
      unended =
          Stream.concat(unended.stream(), begun.stream())
              .distinct()
              .filter(hidden -> !(Ids.contains(entries, hidden.op.id()) && hasEnded(hidden)))
              .toList();
    }
  }

  /**
   * Deletes are only ever added to a record, so this stays true, whatever their order. A purge
   * takes the record away, but not the names that it gave up.
   */
  private boolean hasEnded(Hidden hidden) {
    long id = hidden.op.id();
    EntryState top = StateCodec.decode(database.get(Family.ENTRIES, Keys.number(id)));
    return top.hasHadDelete(hidden.stamp)
        || (top.deletions().size() > hidden.op.deletes() && !anyKey(listOf(hidden)))
        || (!top.whole() && anyKey(FormerNames.deletesOf(id)));
  }

  private boolean anyKey(byte[] prefix) {
    Ids found = new Ids();
    database.scan(Family.INDEX, prefix, Keys.after(prefix), _ -> found.add(0).size() == 0);
    return found.size() > 0;
  }

  public List<Hidden> unended() {
    return unended;
  }

  /** Whether the store held any when it was opened, ended or not. */
  public boolean anyBeforeOpening() {
    return anyBeforeOpening;
  }

  /** Whether one {@linkplain Op.HideTree#names names} the entry. */
  public boolean hides(long id) {
    List<Hidden> all = unended;
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).op.names(id)) {
        return true;
      }
    }
    return false;
  }

  /** Rises while any server is carrying one out. */
  public long steps() {
    return steps.get();
  }
}
