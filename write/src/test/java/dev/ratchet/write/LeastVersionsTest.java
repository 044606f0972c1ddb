package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.directory.entry.PasswordDate;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain write that the owner had not seen comes afterwards, in every kind of attribute. */
class LeastVersionsTest {
  @TempDir Path folder;
  @AutoClose WritableStore here;
  @AutoClose WritableStore there;

  @BeforeEach
  void start() throws Exception {
    here = new WritableStore(folder);
    there = new WritableStore(folder, 2, here);
    here.save(modify(NURSES, "add: objectClass|objectClass: extensibleObject"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "userPassword"})
  void aReplace(String attribute) throws Exception {
    plain(here, "replace", attribute, BOB);
    merge();
    plain(there, "replace", attribute, CAT);
    conditional("replace", attribute, ANN);
    assertThat(here.values(NURSES, attribute)).containsExactly(ANN);

    merge();
    assertThat(here.values(NURSES, attribute)).containsExactly(CAT);
    conditional("replace", attribute, BOB);
    merge();
    assertThat(there.values(NURSES, attribute)).containsExactly(BOB);
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "memberUid", "sshPublicKey", "seeAlso"})
  void anEditOfOneValue(String attribute) throws Exception {
    plain(here, "add", attribute, BOB);
    merge();
    plain(there, "add", attribute, CAT);
    plain(there, "delete", attribute, CAT);
    conditional("add", attribute, CAT);
    assertThat(here.values(NURSES, attribute)).contains(CAT);

    merge();
    assertThat(here.values(NURSES, attribute)).doesNotContain(CAT);
    conditional("add", attribute, CAT);
    conditional("delete", attribute, BOB);
    merge();
    assertThat(there.values(NURSES, attribute)).contains(CAT).doesNotContain(BOB);
  }

  @Test
  void aPasswordStillGetsANewVersionAndItsTrueDate() throws Exception {
    plain(here, "replace", "userPassword", "old");
    long version = here.entry(NURSES).version("userPassword");
    conditional("replace", "userPassword", "new");

    assertThat(here.entry(NURSES).version("userPassword")).isEqualTo(version + 2);
    assertThat(PasswordDate.millisOf(here.entry(NURSES))).isEqualTo(here.core.now);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "userPassword"})
  void aBackdatedWriteStillLoses(String attribute) throws Exception {
    plain(here, "replace", attribute, BOB);
    merge();
    conditional("replace", attribute, ANN);
    there.core.pass(1000);
    var undo =
        there.start(edit("replace", attribute, CAT), WriteOptions.NONE.backdated(Long.MAX_VALUE));
    assertThat(undo.join().saved()).isTrue();

    merge();
    assertThat(there.values(NURSES, attribute)).containsExactly(ANN);
  }

  @Test
  void aTokensSecretKeepsTheClocksVersion() throws Exception {
    plain(here, "replace", "oathSecret", "old");
    conditional("replace", "oathSecret", "new");

    assertThat(here.entry(NURSES).version("oathSecret")).isEqualTo(here.core.now);
  }

  private void plain(WritableStore server, String verb, String attribute, String value) {
    server.save(edit(verb, attribute, value));
    here.core.pass(1000);
    there.core.pass(1000);
  }

  private void conditional(String verb, String attribute, String value) {
    WriteOptions options =
        WriteOptions.NONE.asserting(Filter.createPresenceFilter(attribute)).needingOwner();
    assertThat(here.start(edit(verb, attribute, value), options).join().saved()).isTrue();
  }

  private static String edit(String verb, String attribute, String value) {
    return modify(NURSES, "%s: %s|%s: %s".formatted(verb, attribute, attribute, value));
  }

  private void merge() {
    here.core.pull(there.core);
    there.core.pull(here.core);
  }
}
