package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.policy.Account;
import dev.ratchet.write.fixture.SmallHeap;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that wait for a hash do not keep their accounts' photos. */
class PhotosBehindHashesTest {
  private static final String PHOTO = "jpegPhoto: " + "x".repeat(750_000);

  @Test
  void manyResetsAndSignInsFitASmallHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(PhotosBehindHashesTest.class, folder, "");
  }

  static void main(String[] words) throws Exception {
    List<String> people =
        IntStream.range(0, 150).mapToObj(i -> "uid=p" + i + ",ou=icu,o=h").toList();
    try (Fixture store = new Fixture(Path.of(words[0], "store"))) {
      for (String dn : people) {
        store.save(person(dn) + "|" + PHOTO);
        store.core.forgetPayloads();
      }
      assertThat(people.stream().map(store::entry).map(Account::light).toList())
          .allMatch(account -> Account.passwords(account).size() == 1);
      String reset = "replace: userPassword|userPassword: fresh";
      var resets =
          people.stream().map(dn -> store.start(modify(dn, reset), WriteOptions.NONE)).toList();
      assertThat(resets).allMatch(each -> each.join().saved());
      var guesses =
          people.stream()
              .map(dn -> store.security.bind(dn, "wrong".getBytes(UTF_8), "127.0.0.1"))
              .toList();
      assertThat(guesses)
          .allMatch(each -> each.join().code().equals(ResultCode.INVALID_CREDENTIALS));
    }
  }

  @Test
  void anAccountWithAPhotoSignsInAndIsBarredLikeAnyOther(@TempDir Path folder) throws Exception {
    try (Fixture store = new Fixture(folder)) {
      store.save(modify(ANN, "add: jpegPhoto|" + PHOTO));
      String change = "delete: userPassword|userPassword: pw|-|add: userPassword|userPassword: new";
      assertThat(store.code(store.signIn(ANN), modify(ANN, change))).isZero();
      assertThat(store.signsIn(ANN, "pw")).isFalse();
      assertThat(store.signsIn(ANN, "new")).isTrue();
      assertThat(store.values(ANN, "jpegPhoto")).hasSize(1);

      store.save(modify(ANN, "add: nsAccountLock|nsAccountLock: true"));
      assertThat(store.signsIn(ANN, "new")).isFalse();
    }
  }
}
