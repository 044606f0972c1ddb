package dev.ratchet.ldap.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.PolicyControl;
import dev.ratchet.ldap.serving.Relay;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.RequestStage;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The bind operation. The session is anonymous from its start, and stays so if it fails. */
public final class Bind {

  private Bind() {}

  public static void start(ClientSession session, LdapRequest request) throws LDAPException {
    BerReader in = request.body();
    int version = in.integer(Tag.INTEGER);
    String name = in.text(Tag.OCTETS);
    if (version != 3) {
      throw new LDAPException(ResultCode.PROTOCOL_ERROR, "only LDAP version 3 is supported");
    }
    if (in.peek() == Tag.field(0)) {
      session.kerberos().abandon();
      withPassword(session, request, name, name, in.octets(Tag.field(0)));
    } else if (in.peek() == Tag.SASL) {
      sasl(session, request, in.enter(Tag.SASL));
    } else {
      throw unsupported();
    }
  }

  private static void sasl(ClientSession session, LdapRequest request, BerReader in)
      throws LDAPException {
    String mechanism = in.text(Tag.OCTETS);
    if (!mechanism.equals("GSSAPI")) {
      session.kerberos().abandon();
    }
    switch (mechanism) {
      case "PLAIN" -> plain(session, request, in.optionalText(Tag.OCTETS));
      case "EXTERNAL" ->
          external(session, request, Objects.requireNonNullElse(in.optionalText(Tag.OCTETS), ""));
      case "GSSAPI" ->
          session
              .kerberos()
              .step(
                  session,
                  request,
                  Objects.requireNonNullElse(in.optionalOctets(Tag.OCTETS), new byte[0]));
      default -> throw unsupported();
    }
  }

  private static LDAPException unsupported() {
    return new LDAPException(
        ResultCode.AUTH_METHOD_NOT_SUPPORTED,
        "only simple binds (ldapsearch -x) and SASL PLAIN, EXTERNAL and GSSAPI are supported");
  }

  /** RFC 4422, appendix A, by the certificate that the client has shown to TLS. */
  private static void external(ClientSession session, LdapRequest request, String wanted)
      throws LDAPException {
    var chain = session.protection().clientChain();
    if (chain.isEmpty()) {
      throw new LDAPException(
          ResultCode.INAPPROPRIATE_AUTHENTICATION,
          "EXTERNAL needs a ratchetCertificateRule, and TLS with a client certificate");
    }
    ServingRun run = session.run();
    String client = session.clientAddress();
    request.audited = true;
    session.answerBind(
        request,
        null,
        CompletableFuture.completedFuture(chain)
            .thenComposeAsync(same -> run.security.sasl().bind(same, wanted, client), run.pool),
        result -> {
          if (run.relay() instanceof Relay relay && !result.caller().isAnonymous()) {
            relay.signedIn(result.caller().id(), new ClientCertificate(chain));
          }
          return finish(session, request, result);
        });
  }

  /** RFC 4616. A client that has sent no credentials yet is asked for them. */
  private static void plain(
      ClientSession session, LdapRequest request, @Nullable String credentials)
      throws LDAPException {
    requireConfidential(session);
    if (credentials == null) {
      request.audited = true;
      session.answer(request, new LdapReply(ResultCode.SASL_BIND_IN_PROGRESS, ""));
      return;
    }
    String[] fields = credentials.split("\0", -1);
    if (fields.length != 3 || fields[1].isEmpty() || fields[2].isEmpty()) {
      throw new LDAPException(ResultCode.INVALID_CREDENTIALS, "PLAIN needs a name and a password");
    }
    withPassword(
        session,
        request,
        AccountName.asBindName(fields[1]),
        AccountName.asBindName(fields[0].isEmpty() ? fields[1] : fields[0]),
        fields[2].getBytes(UTF_8));
  }

  /** {@code wanted} must name the same account. Only a right password tells whether it does. */
  private static void withPassword(
      ClientSession session, LdapRequest request, String name, String wanted, byte[] password)
      throws LDAPException {
    if (password.length > 0) {
      requireConfidential(session);
    }
    ServingRun run = session.run();
    BindName bindName = new BindName(name, run.directory);
    String client = session.clientAddress();
    request.audited = true;
    CompletableFuture<BindResult> signIn =
        run.disk.startAfter(
            request.timeline,
            bindName::fetch,
            () ->
                timed(
                    request,
                    run.relay() instanceof Relay relay
                        ? relay.bind(bindName, password, client)
                        : run.security.bind(bindName, password, client)));
    session.answerBind(
        request,
        bindName,
        wanted.equals(name)
            ? signIn
            : signIn.thenApplyAsync(
                result -> onlyAs(new BindName(wanted, run.directory), result, request), run.pool),
        result -> finish(session, request, result));
  }

  private static BindResult onlyAs(BindName wanted, BindResult result, LdapRequest request) {
    if (result.caller().isAnonymous()
        || (wanted.account() instanceof Entry account && account.id() == result.caller().id())) {
      return result;
    }
    request.audited = false;
    return BindResult.refused(
        ResultCode.INSUFFICIENT_ACCESS_RIGHTS, "nobody can act as another account");
  }

  private static <T> CompletableFuture<T> timed(LdapRequest request, CompletableFuture<T> check) {
    if (!check.isDone()) {
      request.timeline.enter(RequestStage.HASHING);
    }
    return check;
  }

  static void requireConfidential(ClientSession session) throws LDAPException {
    if (!session.confidential()) {
      throw new LDAPException(
          ResultCode.CONFIDENTIALITY_REQUIRED,
          "a password needs an encrypted connection: use StartTLS or ldaps://");
    }
  }

  static LdapReply finish(ClientSession session, LdapRequest request, BindResult result) {
    session.become(result.caller());
    return PolicyControl.add(
        new LdapReply(result.code(), result.message()), request, result.policy());
  }
}
