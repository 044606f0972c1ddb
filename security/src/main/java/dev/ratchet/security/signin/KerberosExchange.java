package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Times;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.kerberos.KerberosKey;
import javax.security.sasl.AuthorizeCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslServer;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one SASL GSSAPI handshake (RFC 4752). For one thread at a time.
 *
 * <p>All servers have the same keytab, and a revert empties a replay cache. So no cache is relied
 * on: the server chooses a new key, and the client's last message must be signed with it.
 */
public final class KerberosExchange {
  /**
   * Begins the reply that carries the server's key. A client gets it by asking for mutual proof.
   */
  private static final byte CONTEXT_TOKEN = 0x60;

  private static final String AUTH_TIME = "com.sun.security.jgss.inquiretype.krb5_get_authtime";

  static {
    System.setProperty("sun.security.krb5.acceptor.subkey", "true");
  }

  /**
   * What a finished handshake has proved.
   *
   * @param wanted the identity that the client asks to have, or empty for its own
   * @param provedMillis when the KDC checked the principal's key, rounded down to a second
   */
  public record Ticket(String principal, String wanted, long provedMillis) {}

  private final SaslServer server;
  private final Subject service = new Subject();
  private boolean safeFromReplay;
  private String principal = "";
  private String fault = "";

  /** On a connection that others can read, the client must agree to a security layer. */
  public KerberosExchange(List<KerberosKey> keys, boolean confidential) {
    safeFromReplay = confidential;
    service.getPrivateCredentials().addAll(keys);
    Map<String, String> terms =
        Map.of(Sasl.QOP, confidential ? "auth-conf,auth-int,auth" : "auth-conf,auth-int");
    server =
        Subject.callAs(
            service, () -> Sasl.createSaslServer("GSSAPI", "ldap", null, terms, this::noteNames));
  }

  /** Which account the names stand for is judged afterwards. */
  private void noteNames(Callback[] callbacks) {
    AuthorizeCallback names = (AuthorizeCallback) callbacks[0];
    principal = names.getAuthenticationID();
    names.setAuthorized(true);
  }

  /** The next challenge, or null once the handshake has succeeded or failed. */
  public byte @Nullable [] step(byte[] response) {
    try {
      byte[] challenge = Subject.callAs(service, () -> server.evaluateResponse(response));
      safeFromReplay =
          safeFromReplay
              || (challenge != null && challenge.length > 0 && challenge[0] == CONTEXT_TOKEN);
      if (safeFromReplay) {
        return challenge;
      }
      fault = "without TLS, the client must ask for mutual authentication";
    } catch (CompletionException e) {
      Throwable cause = e;
      while (cause.getCause() instanceof Throwable deeper) {
        cause = deeper;
      }
      fault = "bad ticket: " + cause.getMessage();
    }
    return null;
  }

  /** Null if the handshake has failed. */
  public @Nullable Ticket ticket() {
    if (!fault.isEmpty() || !server.isComplete()) {
      return null;
    }
    String wanted = server.getAuthorizationID();
    return new Ticket(
        principal,
        wanted.equals(principal) ? "" : wanted,
        Times.millis(server.getNegotiatedProperty(AUTH_TIME).toString().getBytes(UTF_8), 0));
  }

  /** For the audit log. */
  public String fault() {
    return fault;
  }

  /** It has the security layer that a successful handshake has agreed on. */
  public SaslServer server() {
    return server;
  }
}
