package dev.ratchet.ldap.message;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.capacity.Timeline;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.ReadStart;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A message that needs an answer. Its controls are read at once, and its body when it starts. */
public final class LdapRequest {
  private static final byte[] NO_VALUE = {};

  /** For a name, a password or a control's value. It keeps their reading to a millisecond or so. */
  private static final int MAX_FIELD_BYTES = 16 << 10;

  /** Active Directory lists all of an account's groups in its tickets. */
  private static final int MAX_TICKET_BYTES = 64 << 10;

  private static final int MAX_CONTROLS = 64;
  private static final int MAX_SMALL_BYTES = 2 << 10;

  /** The objects of a write on its way to the journal. */
  private static final long OVERHEAD_BYTES = 1 << 10;

  public final int id;
  public final RequestKind operation;
  public final long receivedNanos;

  /** The request was not sent before this reading of the monotonic clock. */
  public final long earliestNanos;

  public final Timeline timeline;

  /** When the server could first have read it. */
  public long arrivedNanos;

  /** What the log is to add if the request is slow. It must hold no value of any entry. */
  public @Nullable Supplier<String> detail;

  /** Set once the session token that the request carries is known to be shown here. */
  public boolean covered;

  /** From before its work began, or before the present slice of a long search. */
  public @Nullable ReadStart readStart;

  /** Set if the client calls back an update that has started. */
  public volatile boolean abandoned;

  /** Whether it has reached the access checks, which write its line in the audit log. */
  public volatile boolean audited;

  private final byte[] message;
  private final int bodyStart;
  private final long mostWeight;
  private Map<RequestControl, Given> controls = Map.of();
  private @Nullable LDAPException fault;
  private long weight;

  /** A control as it was sent. An absent value is empty. */
  public record Given(boolean critical, byte[] value) {}

  /**
   * Reads the rest of a message, from its protocol operation on.
   *
   * @param mostWeight beyond which the {@link #weight} need not be exact
   */
  public LdapRequest(
      int id, BerReader rest, long receivedNanos, long earliestNanos, long mostWeight) {
    this.earliestNanos = earliestNanos;
    this.mostWeight = mostWeight;
    this.id = id;
    this.receivedNanos = receivedNanos;
    this.arrivedNanos = receivedNanos;
    this.timeline = new Timeline(receivedNanos);
    this.message = rest.array();
    this.bodyStart = rest.position();
    this.operation = operationOf(rest.peek());
    rest.enter(rest.peek());
    if (rest.peek() == Tag.CONTROLS) {
      readControls(rest.enter(Tag.CONTROLS));
    }
  }

  /** Stands for a request that was too large to keep now. */
  public static LdapRequest dropped(int id, int tag, long receivedNanos) {
    LdapRequest request =
        new LdapRequest(id, new BerReader(new byte[] {(byte) tag, 0}), receivedNanos, 0, 0);
    request.fault = ClientMemory.busy();
    return request;
  }

  public int size() {
    return message.length;
  }

  /** The protocol operation and the controls, from which the request can be read again. */
  public byte[] bytes() {
    return Arrays.copyOfRange(message, bodyStart, message.length);
  }

  /** The content of the protocol operation. */
  public BerReader body() {
    BerReader in = new BerReader(message, bodyStart, message.length);
    return in.enter(in.peek());
  }

  /** The name of the entry that an update is for, as it was sent. */
  public String target() {
    return operation == RequestKind.DELETE
        ? new BerReader(message, bodyStart, message.length).text(Tag.DELETE)
        : body().text(Tag.OCTETS);
  }

  /** Whether it is too short to weigh much, however it is made up. */
  public boolean isSmall() {
    return size() <= MAX_SMALL_BYTES;
  }

  /** About how much memory the request takes while it is carried out. */
  public long weight() {
    if (weight == 0) {
      BerReader in = new BerReader(message, bodyStart, message.length);
      weight = OVERHEAD_BYTES + message.length + in.decodedBytes(mostWeight);
      controls.forEach((control, given) -> {
        // A session token is not BER, and finding that out costs an exception.
        if (control != RequestControl.SESSION) {
          weight += new BerReader(given.value).decodedBytes(mostWeight);
        }
      });
    }
    return weight;
  }

  public boolean has(RequestControl control) {
    return control(control) != null;
  }

  public @Nullable Given control(RequestControl control) {
    return controls.get(control);
  }

  /**
   * Refuses a critical control that is unknown, a control given twice, and what is over a limit.
   */
  public void check() throws LDAPException {
    if (fault != null) {
      throw fault;
    }
    if (size() > MAX_FIELD_BYTES && hasLongField()) {
      throw new LDAPException(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "a name, a password or a control may have at most " + MAX_FIELD_BYTES + " bytes");
    }
  }

  private boolean hasLongField() {
    if (controls.values().stream().anyMatch(given -> given.value.length > MAX_FIELD_BYTES)) {
      return true;
    }
    BerReader body = body();
    return switch (operation) {
      case SEARCH, COMPARE, ADD, MODIFY -> body.enter(Tag.OCTETS).remaining() > MAX_FIELD_BYTES;
      case BIND -> body.remaining() > (holdsTicket(body) ? MAX_TICKET_BYTES : MAX_FIELD_BYTES);
      case DELETE, RENAME, EXTENDED -> body.remaining() > MAX_FIELD_BYTES;
    };
  }

  private static boolean holdsTicket(BerReader bind) {
    bind.enter(Tag.INTEGER);
    return bind.enter(Tag.OCTETS).remaining() <= MAX_FIELD_BYTES
        && bind.peek() == Tag.SASL
        && bind.enter(Tag.SASL).text(Tag.OCTETS).equals("GSSAPI");
  }

  private void readControls(BerReader list) {
    controls = new EnumMap<>(RequestControl.class);
    for (int count = 0; list.hasMore() && fault == null; count++) {
      BerReader in = list.enter(Tag.SEQUENCE);
      String oid = in.text(Tag.OCTETS);
      boolean critical = in.flag(Tag.BOOLEAN);
      byte[] value = in.peek() == Tag.OCTETS ? in.octets(Tag.OCTETS) : NO_VALUE;
      RequestControl control = RequestControl.find(oid, operation);
      if (count == MAX_CONTROLS) {
        fault =
            new LDAPException(
                ResultCode.ADMIN_LIMIT_EXCEEDED,
                "a request may have at most " + MAX_CONTROLS + " controls");
      } else if (control == null && critical) {
        fault =
            new LDAPException(
                ResultCode.UNAVAILABLE_CRITICAL_EXTENSION,
                "the critical control " + oid + " is not supported on this operation");
      } else if (control != null && controls.put(control, new Given(critical, value)) != null) {
        fault =
            new LDAPException(ResultCode.PROTOCOL_ERROR, "the control " + oid + " is given twice");
      }
    }
  }

  private static RequestKind operationOf(int tag) {
    return switch (tag) {
      case Tag.SEARCH -> RequestKind.SEARCH;
      case Tag.BIND -> RequestKind.BIND;
      case Tag.COMPARE -> RequestKind.COMPARE;
      case Tag.ADD -> RequestKind.ADD;
      case Tag.MODIFY -> RequestKind.MODIFY;
      case Tag.DELETE -> RequestKind.DELETE;
      case Tag.RENAME -> RequestKind.RENAME;
      case Tag.EXTENDED -> RequestKind.EXTENDED;
      default -> throw new BerException("the message holds no LDAP request");
    };
  }
}
