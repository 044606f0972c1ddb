package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undelete that loses to a delete which it had not seen. */
class OverruledUndeleteTest extends TwoStores {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theValuesThatItTookEndWithItsEntry(boolean isRivalFirst) {
    long bob = east.entry(BOB).id();
    if (isRivalFirst) {
      save(west, delete(BOB));
    }
    save(
        east,
        delete(BOB),
        modify(NURSES, "add: member|member: " + BOB),
        modify(CAT, "replace: manager|manager: " + BOB));
    passOnBoth(1000);
    assertThat(east.undelete(BOB, bob).join().saved()).isTrue();
    if (!isRivalFirst) {
      passOnBoth(1000);
      save(west, delete(BOB));
    }
    exchange();

    save(east, person(BOB));
    exchange();

    for (WritableStore server : List.of(east, west)) {
      assertThat(server.values(BOB, "memberOf")).isEmpty();
      assertThat(server.values(CAT, "manager")).isEmpty();
    }
  }
}
