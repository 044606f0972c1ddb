package dev.ratchet.ldap.message;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.platform.Wording;
import dev.ratchet.security.route.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An operation's final response. */
public final class LdapReply {
  private static final String NOTICE_OF_DISCONNECTION = "1.3.6.1.4.1.1466.20036";

  /** A message may quote a client's value, which may be megabytes long. */
  private static final int MAX_MESSAGE_CHARS = 1_000;

  public final ResultCode code;
  private final String matchedDn;
  public final String message;
  private @Nullable String responseName;
  private byte @Nullable [] responseValue;
  private byte @Nullable [] challenge;
  private @Nullable List<ResponseControl> controls;

  private record ResponseControl(String oid, byte[] value) {}

  public LdapReply(ResultCode code, @Nullable String matchedDn, @Nullable String message) {
    this.code = code;
    this.matchedDn = Objects.requireNonNullElse(matchedDn, "");
    this.message = Objects.requireNonNullElse(message, "");
  }

  public LdapReply(ResultCode code, String message) {
    this(code, null, message);
  }

  public static LdapReply success() {
    return new LdapReply(ResultCode.SUCCESS, "");
  }

  /** Asks for the next step of a SASL bind. */
  public static LdapReply challenge(byte[] challenge) {
    LdapReply reply = new LdapReply(ResultCode.SASL_BIND_IN_PROGRESS, "");
    reply.challenge = challenge;
    return reply;
  }

  public static LdapReply of(LDAPException refusal) {
    return new LdapReply(refusal.getResultCode(), refusal.getMatchedDN(), refusal.getMessage());
  }

  /** For a write that another server may have made. */
  public static LdapReply unsure(String cause) {
    return of(Reply.unsure(cause));
  }

  public static LdapReply malformed(BerException cause) {
    return new LdapReply(ResultCode.PROTOCOL_ERROR, "malformed request: " + cause.getMessage());
  }

  /** The last message before the server closes a connection (RFC 4511, section 4.4.1). */
  public static void writeNotice(ResultCode code, String reason, BerWriter out) {
    new LdapReply(code, reason).named(NOTICE_OF_DISCONNECTION).write(0, Tag.EXTENDED_RESULT, out);
  }

  public LdapReply named(String oid) {
    responseName = oid;
    return this;
  }

  public LdapReply withValue(byte[] value) {
    responseValue = value;
    return this;
  }

  public LdapReply withControl(String oid, byte[] value) {
    if (controls == null) {
      controls = new ArrayList<>(2);
    }
    controls.add(new ResponseControl(oid, value));
    return this;
  }

  /** Changes the value of that control, if it has one. */
  public LdapReply editControl(String oid, UnaryOperator<byte[]> edit) {
    if (controls != null) {
      controls.replaceAll(
          each -> each.oid.equals(oid) ? new ResponseControl(oid, edit.apply(each.value)) : each);
    }
    return this;
  }

  /** The value of a control, or null. */
  public byte @Nullable [] control(String oid) {
    for (ResponseControl each : controls == null ? List.<ResponseControl>of() : controls) {
      if (each.oid.equals(oid)) {
        return each.value;
      }
    }
    return null;
  }

  /** Reads what {@link #forServer} gave on another server. */
  public static LdapReply of(Reply passed) {
    LdapReply reply = new LdapReply(passed.code(), passed.matchedDn(), passed.message());
    ByteReader in = new ByteReader(passed.extras());
    reply.responseName = in.flag() ? in.text() : null;
    reply.responseValue = in.flag() ? in.bytes() : null;
    for (int left = in.count(); left > 0; left--) {
      reply.withControl(in.text(), in.bytes());
    }
    return reply;
  }

  /** For the server that has the client's connection. */
  public Reply forServer() {
    ByteWriter out = new ByteWriter().flag(responseName != null);
    if (responseName != null) {
      out.text(responseName);
    }
    out.flag(responseValue != null);
    if (responseValue != null) {
      out.bytes(responseValue);
    }
    out.list(
        Objects.requireNonNullElse(controls, List.<ResponseControl>of()),
        (control, to) -> to.text(control.oid).bytes(control.value));
    return new Reply(code, matchedDn, message, out.toArray());
  }

  public void write(int messageId, int tag, BerWriter out) {
    int envelope = out.begin(Tag.SEQUENCE);
    out.integer(Tag.INTEGER, messageId);
    int result = out.begin(tag);
    out.integer(Tag.ENUMERATED, code.intValue());
    out.text(Tag.OCTETS, matchedDn);
    out.text(Tag.OCTETS, Wording.cut(message, MAX_MESSAGE_CHARS));
    if (challenge != null) {
      out.octets(Tag.field(7), challenge);
    }
    if (responseName != null) {
      out.text(Tag.field(10), responseName);
    }
    if (responseValue != null) {
      out.octets(Tag.field(11), responseValue);
    }
    out.end(result);
    if (controls != null) {
      int list = out.begin(Tag.CONTROLS);
      for (ResponseControl control : controls) {
        int item = out.begin(Tag.SEQUENCE);
        out.text(Tag.OCTETS, control.oid);
        out.octets(Tag.OCTETS, control.value);
        out.end(item);
      }
      out.end(list);
    }
    out.end(envelope);
  }

  public static LdapReply notShown() {
    return new LdapReply(
        ResultCode.BUSY,
        "the result rests on a write that the rest of this site, or the coordinator, has yet to confirm");
  }
}
