package dev.ratchet.directory.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.index.LookAlikes;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Invisibles;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Brings the terms and names of a store of format 3 in line with filters, which drop invisible
 * characters. It reads only keys, and then the few entries that have such a character. It runs
 * before the first read, and can be repeated after a crash.
 */
final class TermMigration {
  private final PublishedState published;
  private final Database database;
  private final Catalog catalog;

  private TermMigration(PublishedState published) {
    this.published = published;
    database = published.store().database();
    catalog = published.catalog();
  }

  static void run(PublishedState published) {
    List<Index> outdated = published.catalog().keepingInvisibles();
    if (!outdated.isEmpty()) {
      TermMigration migration = new TermMigration(published);
      List<Runnable> passes = new ArrayList<>(List.of(migration::migrateNames));
      outdated.stream()
          .filter(index -> !index.grams())
          .forEach(index -> passes.add(() -> migration.migrateTerms(index)));
      passes.parallelStream().forEach(Runnable::run);
      published.asWriter(() -> published.publish(published.catalog().withoutInvisibles()));
    }
  }

  private void migrateNames() {
    database.sweep(
        Family.NAMES,
        Keys.number(0),
        Keys.number(Long.MAX_VALUE),
        at -> {
          byte[] key = at.key();
          String rdn = new String(key, Long.BYTES, key.length - Long.BYTES, UTF_8);
          if (Invisibles.mayBeIn(rdn)) {
            KeyValueBatch batch = new KeyValueBatch();
            Name name = new Name(Keys.numberAt(key, 0), rdn, rdn);
            for (long id : Ids.decode(at.value())) {
              LookAlikes.keys(id, name, posting -> batch.put(Family.INDEX, posting, Database.NONE));
            }
            if (batch.size() > 0) {
              published.write(batch);
            }
          }
          return true;
        });
  }

  private void migrateTerms(Index index) {
    AttributeType type = catalog.schema().type(index.attribute());
    database.sweep(
        Family.INDEX,
        Keys.index(index.number()),
        Keys.index(index.number() + 1),
        at -> {
          byte[] key = at.key();
          byte[] value =
              Arrays.copyOfRange(key, Keys.INDEX_NUMBER_BYTES, key.length - Long.BYTES - 1);
          // The rest of a value that was cut short still matters to the substring index.
          if (value.length == Keys.MAX_TERM_VALUE_BYTES || type.rule().hasInvisibles(value)) {
            replace(key, type);
          }
          return true;
        });
  }

  private void replace(byte[] posting, AttributeType type) {
    long id = Keys.lastNumber(posting);
    KeyValueBatch batch = new KeyValueBatch();
    batch.delete(Family.INDEX, posting);
    if (published.store().uncachedRow(id) instanceof Row row) {
      Grams grams = new Grams();
      for (AttributeState attribute : row.state().indexedAttributes()) {
        if (catalog.schema().attr(attribute.name()).type().equals(type)) {
          Postings.ofAttribute(
              catalog.indexes(type),
              type,
              id,
              attribute,
              key -> batch.put(Family.INDEX, key, Database.NONE),
              grams::add);
        }
      }
      grams.drain((key, list) -> batch.append(Family.INDEX, key, list));
    }
    published.write(batch);
  }
}
