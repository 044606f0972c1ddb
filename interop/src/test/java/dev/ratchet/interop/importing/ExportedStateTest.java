package dev.ratchet.interop.importing;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.schema.Times;
import dev.ratchet.write.fixture.WritableStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a directory holds outside its entries' values, and an export must spell out. */
class ExportedStateTest {
  @TempDir Path folder;

  @Test
  void anIdleLimitKeepsItsStart() throws Exception {
    String policy = "cn=password-policy,cn=config";
    try (WritableStore store = new WritableStore(Files.createDirectory(folder.resolve("old")))) {
      store.save("dn: " + policy + "|objectClass: ratchetPolicy|ratchetMaxIdle: 7776000");
      String start = Times.text(store.entry(policy).version("ratchetMaxIdle"));

      assertThat(Imports.entry(new Imports(folder).of(export(store, true)), policy))
          .contains("ratchetIdleSince: " + start);
    }
  }

  @Test
  void aDriftIsLeftOutOnceItsTokenHasANewSecret() throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(
          WritableStore.modify(
              "cn=schema",
              "add: attributeTypes|attributeTypes: ( 1.2.3.4 NAME 'oathTOTPTimeStepDrift' SUP description )"),
          "dn: cn=fob,o=h|objectClass: device|objectClass: extensibleObject|oathSecret: old|oathTOTPTimeStepDrift: 5");
      assertThat(export(store, true)).contains("oathTOTPTimeStepDrift: 5");

      store.save(WritableStore.modify("cn=fob,o=h", "replace: oathSecret|oathSecret: new"));
      assertThat(export(store, true)).doesNotContain("oathTOTPTimeStepDrift: 5");
    }
  }

  @Test
  void aPasswordThatWasDeletedDuringACutoverStaysVoid() throws Exception {
    try (WritableStore store = new WritableStore(Files.createDirectory(folder.resolve("old")))) {
      store.save(
          "dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|ratchetOldDirectory: ldap://127.0.0.1",
          WritableStore.modify(BOB, "delete: userPassword"));

      assertThat(Imports.entry(new Imports(folder).of(export(store, true)), BOB))
          .contains("userPassword: {CRYPT}*");
    }
  }

  @Test
  void aDeletedEntrysNumbersStayTaken() throws Exception {
    try (WritableStore store = new WritableStore(Files.createDirectory(folder.resolve("old")))) {
      store.save(
          "dn: cn=left,o=h|objectClass: posixGroup|cn: left|gidNumber: 100000000",
          WritableStore.delete("cn=left,o=h"));

      assertThat(new Imports(folder).of(export(store, true)))
          .containsOnlyOnce("# A deleted entry had gidNumber 100000000\n");
    }
  }

  @Test
  void aPlainAccountThatIsDisabledByAFlagReachesOpenLdapAsALock() throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(
          WritableStore.modify(BOB, "replace: userAccountControl|userAccountControl: 512"),
          WritableStore.modify(BOB, "replace: nsAccountLock|nsAccountLock: TRUE"));

      assertThat(export(store, true)).contains("userAccountControl");
      assertThat(export(store, false))
          .contains("pwdAccountLockedTime: 000001010000Z")
          .doesNotContain("userAccountControl");
    }
  }

  private String export(WritableStore store, boolean withConfig) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Exporter.write(store.directory, folder, out, withConfig, 0);
    return out.toString(UTF_8);
  }
}
