package dev.ratchet.ldap;

import com.unboundid.asn1.ASN1Element;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message that needs an answer. Its controls are read at once, and its body when it starts. */
final class Request {
  private static final byte[] NO_VALUE = {};

  /** Enough for any update: the deepest is a modify's list, change, attribute and value set. */
  private static final int MAX_BODY_LEVELS = 5;

  final int id;
  final Operation operation;
  final long receivedNanos;

  /** Set once the session token that the request carries is known to be shown here. */
  boolean covered;

  private final byte[] message;
  private final int bodyStart;
  private Map<Control, Given> controls = Map.of();
  private @Nullable LDAPException controlFault;
  private @Nullable String subtree;

  /** A control as it was sent. An absent value is empty. */
  record Given(boolean critical, byte[] value) {}

  /** Reads the rest of a message, from its protocol operation on. */
  Request(int id, BerReader rest, long receivedNanos) {
    this.id = id;
    this.receivedNanos = receivedNanos;
    this.message = rest.array();
    this.bodyStart = rest.position();
    this.operation = operationOf(rest.peek());
    rest.enter(rest.peek());
    if (rest.peek() == Tag.CONTROLS) {
      readControls(rest.enter(Tag.CONTROLS));
    }
  }

  int size() {
    return message.length;
  }

  /** The content of the protocol operation. */
  BerReader body() {
    BerReader in = new BerReader(message, bodyStart, message.length);
    return in.enter(in.peek());
  }

  /** The protocol operation of an update or a compare, safe for the SDK to decode. */
  ASN1Element element() {
    BerReader in = new BerReader(message, bodyStart, message.length);
    if (in.nestsDeeperThan(MAX_BODY_LEVELS)) {
      throw new BerException("the request is nested too deeply");
    }
    return in.element();
  }

  /** The name, in lower case, at and below which an update acts. Empty if it may act anywhere. */
  String subtree() {
    if (subtree == null) {
      String name =
          switch (operation) {
            case ADD, MODIFY -> body().text(Tag.OCTETS);
            case DELETE -> new BerReader(message, bodyStart, message.length).text(Tag.DELETE);
            case RENAME, EXTENDED, BIND, SEARCH, COMPARE -> "";
          };
      subtree = name.toLowerCase(Locale.ROOT);
    }
    return subtree;
  }

  boolean has(Control control) {
    return control(control) != null;
  }

  @Nullable Given control(Control control) {
    return controls.get(control);
  }

  /** Refuses a critical control that is unknown, and a control given twice. */
  void checkControls() throws LDAPException {
    if (controlFault != null) {
      throw controlFault;
    }
  }

  private void readControls(BerReader list) {
    controls = new EnumMap<>(Control.class);
    while (list.hasMore()) {
      BerReader in = list.enter(Tag.SEQUENCE);
      String oid = in.text(Tag.OCTETS);
      boolean critical = in.peek() == Tag.BOOLEAN && in.bool(Tag.BOOLEAN);
      byte[] value = in.hasMore() ? in.octets(Tag.OCTETS) : NO_VALUE;
      Control control = Control.find(oid, operation);
      if (controlFault != null) {
        continue;
      }
      if (control == null && critical) {
        controlFault =
            new LDAPException(
                ResultCode.UNAVAILABLE_CRITICAL_EXTENSION,
                "the critical control " + oid + " is not supported on this operation");
      } else if (control != null && controls.put(control, new Given(critical, value)) != null) {
        controlFault =
            new LDAPException(ResultCode.PROTOCOL_ERROR, "the control " + oid + " is given twice");
      }
    }
  }

  private static Operation operationOf(int tag) {
    return switch (tag) {
      case Tag.SEARCH -> Operation.SEARCH;
      case Tag.BIND -> Operation.BIND;
      case Tag.COMPARE -> Operation.COMPARE;
      case Tag.ADD -> Operation.ADD;
      case Tag.MODIFY -> Operation.MODIFY;
      case Tag.DELETE -> Operation.DELETE;
      case Tag.RENAME -> Operation.RENAME;
      case Tag.EXTENDED -> Operation.EXTENDED;
      default -> throw new BerException("the message holds no LDAP request");
    };
  }
}
