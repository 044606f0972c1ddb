package dev.ratchet.admin.console;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import org.junit.jupiter.api.Test;

class SignInNamesTest extends TwoStores {
  @Test
  void everyNameOfAnAccountFindsIt() {
    east.save(modify(ANN, "add: uid|uid: ann@elsewhere.example"));

    for (String name :
        new String[] {ANN, "dn:" + ANN, "ann", " Ann ", "u:ann", "ann@elsewhere.example"}) {
      assertThat(account(name)).as(name).isEqualTo(ANN);
    }
  }

  @Test
  void aNameOfNobodyOrOfTwoFindsNone() {
    east.save(modify(BOB, "add: uid|uid: both"), modify(CAT, "add: uid|uid: both"));

    for (String name : new String[] {"", " ", "nobody", "u:", "*", "a\\", "both"}) {
      assertThat(account(name)).as(name).isEmpty();
    }
  }

  @Test
  void adminIsTheAdministratorThoughAnAccountHasThatName() {
    assertThat(account("admin")).isEqualTo(WritableStore.ADMIN);
    east.save(modify(ANN, "add: uid|uid: admin"));
    assertThat(account("admin")).isEqualTo(WritableStore.ADMIN);
    assertThat(account("u:admin")).isEqualTo(ANN);
  }

  private String account(String typed) {
    String name = AdminSessions.bindName(typed, east.directory);
    return new BindName(name, east.directory).account() instanceof Entry entry
        ? entry.toString()
        : "";
  }
}
