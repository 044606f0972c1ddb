package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import java.util.Locale;
import java.util.function.Supplier;

/** Audits the sign-ins and writes that are answered before they reach the access checks. */
public final class EarlyRefusals {
  private EarlyRefusals() {}

  public static void audit(ClientSession session, LdapRequest request, ResultCode code) {
    if (request.audited) {
      return;
    }
    switch (request.operation) {
      case SEARCH, COMPARE -> {}
      case BIND -> record(session, "bind", field(() -> bindName(request.body())), code);
      case ADD, MODIFY, DELETE, RENAME ->
          record(
              session,
              request.operation.name().toLowerCase(Locale.ROOT),
              field(request::target),
              code);
      case EXTENDED -> {
        if (field(() -> request.body().text(Tag.field(0))).equals(Extensions.PASSWORD_MODIFY)) {
          record(session, "password", "", code);
        }
      }
    }
  }

  private static void record(
      ClientSession session, String operation, String name, ResultCode code) {
    session
        .run()
        .security
        .audit()
        .recordRefusal(session.caller().at(session.clientAddress()), operation, name, code);
  }

  private static String bindName(BerReader body) {
    var _ = body.integer(Tag.INTEGER);
    return body.text(Tag.OCTETS);
  }

  /** A refused request may be malformed, or may not have been kept. */
  private static String field(Supplier<String> reader) {
    try {
      return reader.get();
    } catch (BerException e) {
      return "";
    }
  }
}
