package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.write.request.WriteOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reset with an assertion, and an older one that a crashed server has not answered. */
class ConditionalResetTest extends TwoServers {
  @ParameterizedTest
  @ValueSource(strings = {"pwdChangedTime", "userPassword", "uSNChanged"})
  void itWinsWhicheverPartOfTheAccountItAsserts(String attribute) throws Exception {
    server.save(set(BOB, "userPassword", "first password"));
    heal();
    pass(1000);
    other.save(set(BOB, "userPassword", "unanswered password"));
    pass(3000);
    String reset = set(BOB, "userPassword", "saved password");
    WriteOptions options =
        WriteOptions.NONE.asserting(Filter.createPresenceFilter(attribute)).needingOwner();
    server.announce(reset, options);
    assertThat(server.start(reset, options).join().saved()).isTrue();
    heal();

    assertThat(other.signsIn(BOB, "saved password")).isTrue();
  }
}
