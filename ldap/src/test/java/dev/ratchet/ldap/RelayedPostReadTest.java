package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.serving.Relay;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.route.RemoteRequester;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.request.Requester;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A port passes its writes on, as a read-only server's does, and stalls as each is saved. */
class RelayedPostReadTest implements Relay {
  private final AtomicLong millis = new AtomicLong();
  @AutoClose Clinic clinic;

  @Test
  void aStallAfterTheWriteDoesNotHideItsNumber(@TempDir Path home) throws Exception {
    Instant start = Instant.now().plusSeconds(3600);
    clinic =
        new Clinic(
            home, new Pauses(() -> start.plusMillis(millis.get()), () -> millis.get() * 1_000_000));
    try (LdapServer port =
        new LdapServer(new LdapSettings(Clinic.ANY_PORT, null, null, 1, Limits.DEFAULTS))) {
      port.open(clinic.directory, clinic.security, clinic.replica, this);
      try (LDAPConnection client =
          new LDAPConnection(
              "127.0.0.1", port.address().getPort(), Clinic.ADMIN, Clinic.ADMIN_PASSWORD)) {
        ModifyRequest write =
            new ModifyRequest(user(1), new Modification(ModificationType.REPLACE, "title", "x"));
        write.addControl(new PostReadRequestControl("uSNChanged"));

        assertThat(
                PostReadResponseControl.get(client.modify(write))
                    .getEntry()
                    .getAttribute("uSNChanged"))
            .isEqualTo(client.getEntry(user(1), "uSNChanged").getAttribute("uSNChanged"));
      }
    }
  }

  @Override
  public CompletableFuture<LdapReply> update(
      Caller caller, byte[] message, byte[] judged, Requester requester) {
    try {
      requester.requireWaiting();
    } catch (LDAPException givenUp) {
      return completedFuture(LdapReply.of(givenUp));
    }
    long now = clinic.security.pauses().nanos();
    return clinic
        .server
        .carryOut(
            caller,
            message,
            judged,
            new RemoteRequester(clinic.security.pauses(), now, now, () -> false))
        .whenComplete((_, _) -> millis.addAndGet(200));
  }

  @Override
  public CompletableFuture<BindResult> bind(BindName name, byte[] password, String client) {
    return clinic.security.bind(name, password, client);
  }

  @Override
  public void signedIn(long account, ClientCertificate certificate) {}
}
