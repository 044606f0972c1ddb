package dev.ratchet.security;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.password.ServiceKeytab;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.GeneralSetting;
import dev.ratchet.security.policy.Policies;
import dev.ratchet.security.signin.Authenticator;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.security.signin.KerberosExchange;
import dev.ratchet.security.signin.Vouchers;
import dev.ratchet.security.signin.Vouchers.Vouched;
import dev.ratchet.write.request.Refusal;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.security.auth.kerberos.KerberosKey;

/** The sign-ins by a certificate or a Kerberos ticket. Safe for any thread. */
public final class SaslSignIns {
  /** Kerberos's own allowance. */
  private static final long MOST_SKEW_MILLIS = Duration.ofMinutes(5).toMillis();

  private final Binds binds;
  private final Authenticator authenticator;
  private final Vouchers vouchers;
  private final Configuration configuration;

  SaslSignIns(Binds binds, Authenticator authenticator, Vouchers vouchers) {
    this.binds = binds;
    this.authenticator = authenticator;
    this.vouchers = vouchers;
    configuration = vouchers.configuration();
  }

  /** Those that are set up. A client that is told of one tries it before a password. */
  public List<String> mechanisms() {
    List<String> names = new ArrayList<>(List.of("PLAIN"));
    if (takesCertificates()) {
      names.add("EXTERNAL");
    }
    if (!configuration.values(GeneralSetting.KEYTAB).isEmpty()) {
      names.add("GSSAPI");
    }
    return names;
  }

  public boolean takesCertificates() {
    return !configuration.certificateRules().isEmpty();
  }

  /** {@code wanted} is the authorization identity that the client gave, or empty. */
  public CompletableFuture<BindResult> bind(
      List<X509Certificate> chain, String wanted, String client) {
    ClientCertificate certificate = new ClientCertificate(chain);
    return bind(() -> vouchers.of(certificate), wanted, client, certificate.toString())
        .thenApply(result -> {
          if (!result.caller().isAnonymous()) {
            result.caller().restOn(certificate);
          }
          return result;
        });
  }

  /** A read-only server says that it took this certificate. That gives nobody any right here. */
  public void noteSignInElsewhere(ClientCertificate certificate) {
    authenticator.noteSignInElsewhere(vouchers.of(certificate));
  }

  public KerberosExchange beginKerberos(boolean confidential) throws LDAPException {
    List<KerberosKey> keys =
        configuration.values(GeneralSetting.KEYTAB).stream()
            .flatMap(file -> ServiceKeytab.keysIn(file).stream())
            .toList();
    if (keys.isEmpty()) {
      throw Refusal.of(
          ResultCode.AUTH_METHOD_NOT_SUPPORTED,
          "GSSAPI needs a ratchetKeytab in " + Policies.GENERAL);
    } else if (Math.abs(vouchers.clock().millis() - System.currentTimeMillis())
        > MOST_SKEW_MILLIS) {
      // The JDK dates tickets by the machine's clock, which a memory snapshot takes back.
      throw Refusal.of(
          ResultCode.UNAVAILABLE, "this server's clock is too far off to check a ticket");
    }
    return new KerberosExchange(keys, confidential);
  }

  /** For a handshake that has no more steps. */
  public CompletableFuture<BindResult> bind(KerberosExchange exchange, String client) {
    return exchange.ticket() instanceof KerberosExchange.Ticket ticket
        ? bind(
            () -> vouchers.of(ticket), ticket.wanted(), client, "ticket of " + ticket.principal())
        : bind(() -> new Vouched(null, exchange.fault()), "", client, "");
  }

  private CompletableFuture<BindResult> bind(
      Supplier<Vouched> voucher, String wanted, String client, String proof) {
    return binds.conclude(authenticator.signIn(voucher, wanted, client), null, client, proof);
  }
}
