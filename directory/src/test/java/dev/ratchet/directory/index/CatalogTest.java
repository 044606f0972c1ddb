package dev.ratchet.directory.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.state.Ber;
import dev.ratchet.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogTest {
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
