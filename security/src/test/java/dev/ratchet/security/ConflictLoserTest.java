package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.access.ReadAccess;
import org.junit.jupiter.api.Test;

/** An account that has lost its name to another. */
class ConflictLoserTest extends TwoServers {
  private static final String KIM = "uid=kim," + ICU;

  @Test
  void itIsShutOutUntilItIsRenamed() {
    server.save(person(KIM));
    long loser = server.entry(KIM).id();
    ReadAccess connection = server.security.readAccess(server.signIn(KIM));
    pass(1000);
    other.save(person(KIM));
    heal();

    String marked = server.directory.get(loser).dn().toString();
    assertThat(marked).contains("CNF:");
    assertThat(server.bind(marked, "pw").code()).isEqualTo(ResultCode.INVALID_CREDENTIALS);
    assertThatThrownBy(connection::renew).isInstanceOf(LDAPException.class);
    assertThat(server.signIn(KIM).id()).isNotEqualTo(loser);

    server.save(rename(marked, "uid=kim2", null));
    assertThat(server.signIn("uid=kim2," + ICU).id()).isEqualTo(loser);
  }
}
