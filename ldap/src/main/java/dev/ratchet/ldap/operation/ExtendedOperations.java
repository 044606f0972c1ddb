package dev.ratchet.ldap.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.PasswordChange;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.tls.LdapCertificate;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.security.access.PasswordResult;
import dev.ratchet.security.policy.Caller;
import java.util.Objects;

/** StartTLS (RFC 4511), Password Modify (RFC 3062), Cancel (RFC 3909) and Who Am I (RFC 4532). */
public final class ExtendedOperations {
  private ExtendedOperations() {}

  public static boolean isStartTls(LdapRequest request) {
    return request.operation == RequestKind.EXTENDED
        && request.body().hasMore()
        && request.body().text(Tag.field(0)).equals(Extensions.START_TLS);
  }

  public static void start(ClientSession session, LdapRequest request) throws LDAPException {
    BerReader in = request.body();
    String name = in.text(Tag.field(0));
    byte[] value = in.peek() == Tag.field(1) ? in.octets(Tag.field(1)) : new byte[0];
    if (value.length > 0
        && (name.equals(Extensions.START_TLS) || name.equals(Extensions.WHO_AM_I))) {
      throw new LDAPException(ResultCode.PROTOCOL_ERROR, "this operation takes no value");
    }
    switch (name) {
      case Extensions.START_TLS -> startTls(session, request);
      case Extensions.WHO_AM_I -> session.answer(request, whoAmI(session, request));
      case Extensions.PASSWORD_MODIFY -> modifyPassword(session, request);
      case Extensions.CANCEL ->
          session.answer(request, new LdapReply(session.cancel(cancelId(value)), ""));
      default ->
          throw new LDAPException(
              ResultCode.PROTOCOL_ERROR, "the extended operation " + name + " is not supported");
    }
  }

  private static int cancelId(byte[] value) throws LDAPException {
    try {
      return new BerReader(value).enter(Tag.SEQUENCE).integer(Tag.INTEGER);
    } catch (BerException e) {
      throw new LDAPException(ResultCode.PROTOCOL_ERROR, "Cancel needs a message ID", e);
    }
  }

  private static void startTls(ClientSession session, LdapRequest request) throws LDAPException {
    LdapCertificate certificates = session.run().certificates;
    if (certificates == null) {
      throw new LDAPException(ResultCode.PROTOCOL_ERROR, "this server has no TLS certificate");
    }
    if (session.encrypted()) {
      throw new LDAPException(ResultCode.OPERATIONS_ERROR, "TLS is already started");
    }
    // Bytes that came in the clear must never pass for part of the encrypted session.
    if (session.hasUnreadInput()) {
      throw new BerException("a request was sent before StartTLS was answered");
    }
    session.answer(request, LdapReply.success().named(Extensions.START_TLS));
    session.startTls(certificates.context());
  }

  private static LdapReply whoAmI(ClientSession session, LdapRequest request) throws LDAPException {
    Caller caller = session.callerOf(request);
    session.run().security.requireSignInHolds(caller);
    String identity = caller.isAnonymous() ? "" : "dn:" + caller.dn();
    return LdapReply.success().withValue(identity.getBytes(UTF_8));
  }

  private static void modifyPassword(ClientSession session, LdapRequest request)
      throws LDAPException {
    Bind.requireConfidential(session);
    PasswordChange change = PasswordChange.of(request);
    if (RelayedUpdate.passesOn(session, request)) {
      return;
    }
    Caller caller = session.callerOf(request).at(session.clientAddress());
    ServingRun run = session.run();
    session.answerUpdate(
        request,
        requester ->
            run.disk.startAfter(
                request.timeline,
                () ->
                    TargetEntry.fetch(
                        run.directory, Objects.requireNonNullElse(change.user(), caller.dn())),
                () -> {
                  request.audited = true;
                  return run.security
                      .writes()
                      .changePassword(
                          caller, change.user(), change.old(), change.fresh(), requester);
                }),
        result -> passwordReply(request, result));
  }

  static LdapReply passwordReply(LdapRequest request, PasswordResult result) {
    LdapReply reply = Update.reply(request, result.write());
    byte[] generated = result.generated();
    if (generated == null) {
      return reply;
    }
    BerWriter out = new BerWriter(64);
    int value = out.begin(Tag.SEQUENCE);
    out.octets(Tag.field(0), generated);
    out.end(value);
    return reply.withValue(out.toArray());
  }
}
