package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.Requester;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ann takes over Bob's name in the middle of a request that is about Bob. */
class RenamedAccountTest extends TwoServers {
  private static final String MOVED = "uid=rob," + ICU;
  private static final List<String> RENAMES =
      List.of(rename(BOB, "uid=rob", null), rename(ANN, "uid=bob", null));

  @Test
  void aLiftIsForTheAccountThatWasWritten() {
    server.guess(ANN, 20);
    server.guess(BOB, 20);
    heal();
    other.save(RENAMES.toArray(String[]::new));
    server.core.hold();
    var write =
        server.start(modify(BOB, "replace: pwdAccountLockedTime|-|replace: title|title: x"));
    server.core.pull(other.core);
    server.core.release();
    assertThat(write.join().saved()).isTrue();
    assertThat(server.values(MOVED, "title")).containsExactly("x");
    assertThat(server.signsIn(BOB, "pw")).isFalse();
    assertThat(server.signsIn(MOVED, "pw")).isTrue();
  }

  @Test
  void aChangeOfOnesOwnPasswordSetsNobodyElses() {
    server.save(role("boss", "administrator", BOB));
    Caller bob = server.signIn(BOB);
    server.core.hold();
    var renames = RENAMES.stream().map(server::start).toList();
    var change =
        server
            .security
            .writes()
            .changePassword(bob, null, null, "new".getBytes(UTF_8), Requester.STEADFAST);
    server.core.release();
    assertThat(renames).allMatch(each -> each.join().saved());
    change.join();
    assertThat(server.signsIn(BOB, "pw")).isTrue();
  }
}
