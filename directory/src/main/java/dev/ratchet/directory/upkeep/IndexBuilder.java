package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.index.UpperRdns;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Builds new indexes while the server serves. Changes write an index from the moment it is listed,
 * so one later pass over the entries completes it. A restart begins that pass again.
 */
final class IndexBuilder {
  private static final int SLICE_ENTRIES = 512;
  private static final int SLICE_BYTES = 1 << 20;

  private final PublishedState published;

  private final LayerUpkeep layers;

  IndexBuilder(PublishedState published, LayerUpkeep layers) {
    this.layers = layers;
    this.published = published;
  }

  void build(Pace pace) {
    Catalog catalog = published.catalog();
    List<Index> unbuilt = catalog.indexes().stream().filter(index -> !index.ready()).toList();
    if (unbuilt.isEmpty()) {
      return;
    }
    published.layers().flush();
    if (!layersHave(catalog, unbuilt)) {
      layers.fold((_, _) -> pace.rest());
    }
    if (!layersHave(catalog, unbuilt)) {
      return;
    }
    // That thread has a low priority, so it only reads.
    PublishedState.await(
        CompletableFuture.runAsync(
            () -> scan(catalog, pace), Thread.ofPlatform().name("store-index").daemon()::start));
    published.asWriter(() -> published.publish(published.catalog().withReady(unbuilt::contains)));
    System.getLogger("dev.ratchet.directory")
        .log(
            System.Logger.Level.INFO,
            "Built the index of {0}",
            String.join(", ", unbuilt.stream().map(Index::attribute).distinct().toList()));
  }

  private void scan(Catalog catalog, Pace pace) {
    for (long from = 0; from >= 0; pace.rest()) {
      from = slice(catalog, from);
    }
  }

  /** A layer that was sealed before an index was listed has to be folded first. */
  private boolean layersHave(Catalog catalog, List<Index> indexes) {
    return published
        .store()
        .database()
        .above(levels -> indexes.stream().map(catalog::section).allMatch(levels::allHave));
  }

  /** Returns the ID to go on from, or -1 at the end. */
  private long slice(Catalog catalog, long from) {
    KeyValueBatch batch = new KeyValueBatch();
    Grams grams = new Grams();
    long[] read = {0, -1};
    long[] bytes = {0};
    published
        .store()
        .database()
        .sweep(
            Family.ENTRIES,
            Keys.number(from),
            Keys.number(Long.MAX_VALUE),
            at -> {
              long id = Keys.lastNumber(at.key());
              byte[] record = at.value();
              bytes[0] += record.length;
              EntryState state = StateCodec.decode(record);
              for (AttributeState attribute :
                  state.live() ? state.indexedAttributes() : List.<AttributeState>of()) {
                AttributeType type = catalog.schema().attr(attribute.name()).type();
                List<Index> indexes =
                    catalog.indexes(type).stream().filter(index -> !index.ready()).toList();
                Postings.ofAttribute(
                    indexes,
                    type,
                    id,
                    attribute,
                    key -> batch.put(Family.INDEX, key, Database.NONE),
                    grams::add);
              }
              if (!UpperRdns.complete(catalog)) {
                upperRdns(catalog, id, state)
                    .forEach(key -> batch.put(Family.INDEX, key, Database.NONE));
              }
              read[1] = id + 1;
              return ++read[0] < SLICE_ENTRIES && bytes[0] < SLICE_BYTES;
            });
    grams.drain((key, list) -> batch.append(Family.INDEX, key, list));
    published.write(batch);
    return read[1];
  }

  /** They belong to indexes that an earlier release has built without them. */
  private Set<byte[]> upperRdns(Catalog catalog, long id, EntryState state) {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (AttributeState attribute :
        state.live() ? state.indexedAttributes() : List.<AttributeState>of()) {
      AttributeType type = catalog.schema().attr(attribute.name()).type();
      if (Catalog.followsNames(type) && catalog.ready(type, false) instanceof Index index) {
        attribute
            .values()
            .forEach(value -> UpperRdns.keys(index, type.normalize(value), id, keys::add));
      }
    }
    if (state.isGroup()) {
      published
          .store()
          .database()
          .scanNames(
              Keys.namedMembers(id),
              at -> {
                byte[] name = at.key();
                if (NamedMember.decode(at.value()).present()) {
                  UpperRdns.keys(Keys.kindOf(name), Keys.memberKeyOf(name), id, keys::add);
                }
                return true;
              });
    }
    return keys;
  }
}
