package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.ANY_PORT;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import dev.ratchet.ldap.connection.FairShares;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All these clients have one address, as behind a balancer that sends no PROXY header. */
class FairSharesTest {
  private static final int LIMIT = 20;

  private final List<LDAPConnection> opened = new ArrayList<>();
  private Clinic clinic;

  @BeforeEach
  void start(@TempDir Path home) throws Exception {
    Limits limits = new Limits(LIMIT, 1 << 20, 100, Duration.ofHours(1), Duration.ofHours(1));
    clinic = new Clinic(home, new LdapSettings(ANY_PORT, null, null, 2, limits));
  }

  @AfterEach
  void stop() throws Exception {
    opened.forEach(LDAPConnection::close);
    clinic.close();
  }

  @Test
  void onePoolMayHaveAllTheRoomUntilSomeoneElseNeedsIt() throws Exception {
    List<LDAPConnection> pool = open(LIMIT, _ -> () -> clinic.as(1));
    for (LDAPConnection each : pool) {
      assertThat(each.getEntry(user(1))).isNotNull();
    }
    assertThat(clinic.server.isFull()).isTrue();
    assertThat(clinic.server.largestUsers(2)).contains(new FairShares.User(user(1), LIMIT));

    LDAPConnection nurse = open(1, _ -> () -> clinic.as(2)).getFirst();
    awaitLimit();
    assertThat(pool).filteredOn(each -> !each.isConnected()).containsExactly(pool.getFirst());
    assertThat(nurse.getEntry(user(2))).isNotNull();
  }

  @Test
  void aLeakDisplacesOnlyItself() throws Exception {
    List<LDAPConnection> others = open(5, n -> () -> clinic.as(2 + n));
    open(3 * LIMIT, _ -> () -> clinic.as(1));
    awaitLimit();
    assertThat(others).allMatch(LDAPConnection::isConnected);
  }

  @Test
  void connectionsThatNeverSignInDisplaceNobody() throws Exception {
    List<LDAPConnection> others = open(LIMIT - 1, n -> () -> clinic.as(1 + n));
    open(3 * LIMIT, _ -> clinic::anonymous);
    others.addAll(open(1, _ -> clinic::admin));
    awaitLimit();
    assertThat(others).allMatch(LDAPConnection::isConnected);
  }

  @Test
  void anAdministratorOutlastsSmallerUsersButMayNotTakeEverything() throws Exception {
    List<LDAPConnection> admin = open(3, _ -> clinic::admin);
    open(2 * LIMIT, n -> () -> clinic.as(1 + n));
    awaitLimit();
    assertThat(admin).allMatch(LDAPConnection::isConnected);

    open(3 * LIMIT, _ -> clinic::admin);
    awaitLimit();
    LDAPConnection nurse = open(1, _ -> () -> clinic.as(1)).getFirst();
    awaitLimit();
    assertThat(nurse.getEntry(user(1))).isNotNull();
  }

  private void awaitLimit() throws Exception {
    eventually(() ->
        clinic.server.metrics().open.get() == LIMIT
            && opened.stream().filter(LDAPConnection::isConnected).count() == LIMIT);
  }

  private List<LDAPConnection> open(int count, IntFunction<Callable<LDAPConnection>> how)
      throws Exception {
    List<LDAPConnection> made = new ArrayList<>();
    while (made.size() < count) {
      made.add(how.apply(made.size()).call());
    }
    opened.addAll(made);
    return made;
  }
}
