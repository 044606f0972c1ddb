package dev.ratchet.interop.importing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.schema.Dn;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The loser of a name conflict is still one after an export and an import. */
class ImportedConflictTest {
  private static final String UUID = "11111111-2222-4333-8444-555555555555";
  private static final String LOSER = "ou=ward CNF:" + UUID + ",dc=x";
  private static final String LOOKALIKE = "ou=lab CNF:" + UUID + ",dc=x";

  @TempDir Path dir;

  @Test
  void aLoserKeepsItsMarkItsChildrenAndItsGroups() throws IOException {
    Imports imports = new Imports(dir);
    String export =
        imports.of(
            """
            dn: dc=x
            objectClass: domain

            dn: %1$s
            objectClass: organizationalUnit
            entryUUID: %2$s

            dn: ou=ward,dc=x
            objectClass: organizationalUnit

            dn: %3$s
            objectClass: organizationalUnit
            entryUUID: 21111111-2222-4333-8444-555555555555

            dn: cn=team,%1$s
            objectClass: groupOfNames
            member: %1$s
            """
                .formatted(LOSER, UUID, LOOKALIKE));
    assertThat(Imports.entry(export, LOSER))
        .filteredOn(line -> line.startsWith("ou:"))
        .containsExactly("ou: ward CNF:" + UUID);
    assertThat(Imports.entry(export, "cn=team," + LOSER)).contains("member: " + LOSER);
    assertThat(Imports.entries(imports.of(export))).isEqualTo(Imports.entries(export));

    try (Directory directory =
        Directory.open(dir.resolve("store1"), StoreSettings.forMemory(32 << 20))) {
      assertThat(directory.get(Dn.of(LOSER)).conflicted()).isTrue();
      assertThat(directory.get(Dn.of("ou=ward,dc=x")).conflicted()).isFalse();
      assertThat(directory.get(Dn.of(LOOKALIKE)).conflicted()).isFalse();
      assertThat(directory.published().tree().conflicted()).hasSize(1);
    }
  }
}
