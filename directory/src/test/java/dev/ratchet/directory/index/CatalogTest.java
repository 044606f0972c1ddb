package dev.ratchet.directory.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.migrate.Migrations;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.Ber;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
  @Test
  void termsAndNamesThatKeepInvisibleCharactersAreMigrated(@TempDir Path path) throws Exception {
    String dn = "cn=a\u200cbcd,dc=x";
    try (Fixture store = Fixture.of(path, dn)) {
      PublishedState published = store.directory.published();
      Index values = new Index(900, "cn", "CASE_IGNORE", false, true);
      Index grams = new Index(901, "cn", "CASE_IGNORE", true, true);
      KeyValueBatch old = new KeyValueBatch();
      byte[] key = Keys.posting(values.number(), Fixture.bytes("a\u200cbcd"), store.id(dn));
      old.put(Family.INDEX, key, Database.NONE);
      LookAlikes.keys(store.id(dn), store.get(dn).name(), each -> old.delete(Family.INDEX, each));
      published.write(old);
      byte[] stored =
          new ByteWriter().list(List.of(values, grams), Index::write).varLong(902).toArray();
      Catalog before =
          Catalog.decode(Schema.standard(), stored).reconcile(Schema.standard(), List.of());
      published.asWriter(() -> published.publish(before));

      Migrations.atOpen(published);

      for (String value : List.of("abcd", "A\u200cbcd", "ab\u00adcd", "ab*", "*abc*")) {
        assertThat(store.search("(cn=" + value + ")")).as(value).hasSize(1);
      }
      assertThat(published.tree().names().lookAlikes(EntryId.BASE, Rdn.of("cn=abcd"))).hasSize(1);
      assertThat(published.catalog().keepingInvisibles()).isEmpty();
      assertThat(published.catalog().reconcile(Schema.standard(), List.of()).indexes(Types.CN))
          .extracting(Index::number)
          .containsExactly(900, 901);
    }
  }

  @Test
  void tellsApartStoredNamesThatDifferInAnyOneLetter() {
    Catalog catalog = Catalog.empty(Schema.standard());
    for (int length = 1; length <= 24; length++) {
      for (int at = 0; at < length; at++) {
        String other = "x".repeat(at) + "y" + "x".repeat(length - at - 1);
        for (String name : List.of("x".repeat(length), other)) {
          byte[] stored = Ber.attribute(name, List.of(new byte[] {1}));
          assertThat(catalog.attr(stored, 0).name()).isEqualTo(name);
        }
      }
    }
  }
}
