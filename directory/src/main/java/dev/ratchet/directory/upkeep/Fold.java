package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.apply.NameKeys;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.Database;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValue;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Layer;
import dev.ratchet.store.Levels;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/**
 * Moves the oldest layers into the base. No client can see it, except as speed and disk space. The
 * layers are read until all of them is there, so one that a crash cuts short is simply repeated.
 */
final class Fold {
  /** From so many rows on, it does not read the entries' groups. */
  private static final int MANY_ROWS = 65_000;

  /** Entries between two rests. After each rest the processor's caches are cold again. */
  private static final int SPELL_ENTRIES = 1024;

  private static final int SPELL_KEYS = 4096;

  private static final int SPELL_BYTES = 1 << 20;

  /** A delete leaves so many keys that are copied as they are. */
  private static final int KEYS_A_CHANGE = 6;

  /** Lets the caller slow it down. */
  interface Rest {
    /** After each spell, with its bytes and about how many changes are folded so far. */
    void after(long spellBytes, long foldedChanges);
  }

  private final PublishedState published;
  private final Database database;
  private final BaseWriter writer;
  private final List<Layer> layers;
  private final Levels folding;
  private long copiedKeys;

  Fold(PublishedState published, BaseWriter writer, List<Layer> layers) {
    this.published = published;
    this.writer = writer;
    this.layers = layers;
    database = published.store().database();
    folding = Levels.of(layers, published.catalog().sections());
  }

  /** A poll for more than {@code maxPolled} entries scans, so older changes need no keys for it. */
  void run(long maxPolled, Rest rest) {
    moveHorizon(maxPolled);
    for (byte[] prefix :
        List.of(
            EntryEvent.UNDELETED.term(),
            Keys.index(Keys.VACATED_INDEX),
            Keys.index(Keys.FORMER_NAME_INDEX))) {
      copy(
          Family.INDEX,
          prefix,
          Keys.after(prefix),
          (at, batch) -> batch.put(Family.INDEX, at.key(), Database.NONE),
          rest);
    }
    copy(Family.NAMES, Keys.namedMembers(0), Keys.number(-1), this::foldNamedMember, rest);
    try (ExecutorService helper =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("store-fold-write").daemon().factory())) {
      Rows rows = new Rows(helper, rest);
      folding.scanRows(rows);
      rows.finish();
    }
    published.layers().markFolded(layers.getLast().lastUsn());
  }

  private void moveHorizon(long maxPolled) {
    IdSet later = new IdSet();
    int hidden = layers.stream().mapToLong(Layer::rowCount).sum() > maxPolled ? layers.size() : 0;
    while (hidden > 0 && later.size() <= maxPolled) {
      Layer layer = layers.get(hidden - 1);
      folding
          .only(layer)
          .scanRows(at -> !later.add(Keys.lastNumber(at.key())) || later.size() <= maxPolled);
      hidden -= layer.isDatedAsOne() && later.size() > maxPolled ? 0 : 1;
    }
    long seconds =
        layers.stream()
            .limit(hidden)
            .mapToLong(Layer::latestArrivalSeconds)
            .max()
            .orElse(Long.MAX_VALUE);
    // A horizon in the future would make every poll by time scan.
    if (seconds <= published.nowSeconds()) {
      published.moveHorizon(layers.get(hidden - 1).lastUsn(), seconds);
    }
  }

  private void copy(
      Family family,
      byte[] from,
      byte[] to,
      BiConsumer<KeyValue, KeyValueBatch> writes,
      Rest rest) {
    KeyValueBatch batch = new KeyValueBatch();
    folding.scan(
        family,
        from,
        to,
        at -> {
          writes.accept(at, batch);
          if (batch.size() >= 2 * BaseWriter.MIN_SLICE_WRITES) {
            writer.copy(batch);
            batch.clear();
          }
          if (++copiedKeys % SPELL_KEYS == 0) {
            rest.after(0, changesCopied());
          }
          return true;
        });
    if (batch.size() > 0) {
      writer.copy(batch);
    }
  }

  private long changes() {
    return layers.getLast().lastUsn() - layers.getFirst().afterUsn();
  }

  private long changesCopied() {
    return Math.min(copiedKeys / KEYS_A_CHANGE, changes() / 2);
  }

  private void foldNamedMember(KeyValue at, KeyValueBatch batch) {
    byte[] key = at.key();
    byte[] stored = database.base().get(Family.NAMES, key);
    byte[] merged = stored.length == 0 ? at.value() : NamedMember.merge(stored, at.value());
    NamedMember member = NamedMember.decode(merged);
    batch.put(Family.NAMES, key, merged);
    NameKeys.ofMember(key, member, posting -> batch.put(Family.INDEX, posting, Database.NONE));
    // A key that was cut short may stand for another of the group's values too.
    if (!member.present() && Keys.memberKeyOf(key).length < Keys.MAX_TERM_VALUE_BYTES - 1) {
      batch.delete(Family.INDEX, NameKeys.posting(key));
    }
  }

  /** Takes an entry's links to deleted groups out of the base. */
  void shorten(long id) {
    if (database.base().length(Family.ENTRIES, Keys.number(id)) > 0) {
      writer.write(read(List.of(new FoldedEntry(published, id, Database.NONE)), true));
    }
  }

  /** Of large entries it takes only the first few. */
  private BaseWriter.Spell read(List<FoldedEntry> entries, boolean readsGroups) {
    long usn = published.appliedUsn();
    long[] undeletedLater =
        database.above(levels -> levels.notFolding().entries(EntryEvent.UNDELETED));
    List<FoldedEntry> work = new ArrayList<>();
    for (byte[] stored :
        database
            .base()
            .records(entries.stream().mapToLong(entry -> entry.id).toArray(), SPELL_BYTES)) {
      FoldedEntry entry = entries.get(work.size());
      work.add(
          Ids.contains(undeletedLater, entry.id)
              ? entry.append()
              : entry.mergeWith(stored, group -> readsGroups && isDurablyDeleted(group)));
      // So that the writer's read does not wait for the disk.
      entry.staleNames.forEach(name -> database.base().get(Family.NAMES, name));
    }
    return new BaseWriter.Spell(
        usn,
        layers.isEmpty() ? usn : layers.getLast().lastUsn(),
        work,
        old ->
            read(List.of(new FoldedEntry(published, old.id, old.row)), readsGroups)
                .work()
                .getFirst());
  }

  /** The base must not lose a link to a delete that a crash could take back. */
  private boolean isDurablyDeleted(long group) {
    return published.store().row(group) == null
        && !database.above(levels -> levels.notFolding().holds(group));
  }

  /** This thread reads a spell of entries while the helper writes the one before. */
  private final class Rows implements KeyValue.Visitor {
    private final Executor helper;
    private final Rest rest;
    private final long rows = layers.stream().mapToLong(Layer::rowCount).sum();
    private final long copied = changesCopied();
    private final List<FoldedEntry> waiting = new ArrayList<>();
    private long waitingBytes;
    private long done;
    private CompletableFuture<Long> writing = CompletableFuture.completedFuture(0L);

    Rows(Executor helper, Rest rest) {
      this.helper = helper;
      this.rest = rest;
    }

    @Override
    public boolean visit(KeyValue at) {
      waiting.add(
          new FoldedEntry(published, Keys.lastNumber(at.key()), StateCodec.fold(at.value())));
      waitingBytes += waiting.getLast().row.length;
      if (waiting.size() >= SPELL_ENTRIES || waitingBytes >= SPELL_BYTES) {
        writeWaiting();
      }
      return true;
    }

    private void writeWaiting() {
      while (!waiting.isEmpty()) {
        BaseWriter.Spell spell = read(waiting, rows < MANY_ROWS);
        waiting.subList(0, spell.work().size()).clear();
        rest.after(PublishedState.await(writing), copied + (changes() - copied) * done / rows);
        done += spell.work().size();
        writing = CompletableFuture.supplyAsync(() -> writer.write(spell), helper);
      }
      waitingBytes = 0;
    }

    void finish() {
      writeWaiting();
      var _ = PublishedState.await(writing);
    }
  }
}
