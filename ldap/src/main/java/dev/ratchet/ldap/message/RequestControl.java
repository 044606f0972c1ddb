package dev.ratchet.ldap.message;

import static dev.ratchet.ldap.message.RequestKind.ADD;
import static dev.ratchet.ldap.message.RequestKind.COMPARE;
import static dev.ratchet.ldap.message.RequestKind.DELETE;
import static dev.ratchet.ldap.message.RequestKind.MODIFY;
import static dev.ratchet.ldap.message.RequestKind.RENAME;
import static dev.ratchet.ldap.message.RequestKind.SEARCH;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.wire.BerException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The request controls that the server knows, each with the operations that it applies to. */
@SuppressWarnings("ImmutableEnumChecker") // The sets are never changed.
public enum RequestControl {
  SESSION("2.25.258854369757153658730409660556979111903.1", RequestKind.values()),
  PAGING("1.2.840.113556.1.4.319", SEARCH),
  SORT("1.2.840.113556.1.4.473", SEARCH),
  VIRTUAL_LIST("2.16.840.1.113730.3.4.9", SEARCH),
  DEREFERENCE("1.3.6.1.4.1.4203.666.5.16", SEARCH),
  SYNC("1.3.6.1.4.1.4203.1.9.1.1", SEARCH),
  SUBENTRIES("1.3.6.1.4.1.4203.1.10.1", SEARCH),
  SHOW_DELETED("1.2.840.113556.1.4.417", SEARCH),
  ASSERTION("1.3.6.1.1.12", SEARCH, COMPARE, ADD, MODIFY, DELETE, RENAME),
  PRE_READ("1.3.6.1.1.13.1", MODIFY, DELETE, RENAME),
  POST_READ("1.3.6.1.1.13.2", ADD, MODIFY, RENAME),
  TREE_DELETE("1.2.840.113556.1.4.805", DELETE),
  PERMISSIVE_MODIFY("1.2.840.113556.1.4.1413", MODIFY),
  PROXIED(
      "2.16.840.1.113730.3.4.18",
      SEARCH,
      COMPARE,
      ADD,
      MODIFY,
      DELETE,
      RENAME,
      RequestKind.EXTENDED),
  /** Changes nothing, because the server never returns a referral. */
  MANAGE_DSA_IT("2.16.840.1.113730.3.4.2", RequestKind.values()),
  PASSWORD_POLICY("1.3.6.1.4.1.42.2.27.8.5.1", RequestKind.values());

  private static final Map<String, RequestControl> BY_OID = new HashMap<>();

  static {
    for (RequestControl control : values()) {
      BY_OID.put(control.oid, control);
    }
  }

  public final String oid;
  private final Set<RequestKind> operations;

  RequestControl(String oid, RequestKind... operations) {
    this.oid = oid;
    this.operations = EnumSet.copyOf(List.of(operations));
  }

  public LDAPException malformed(BerException cause) {
    return new LDAPException(
        ResultCode.PROTOCOL_ERROR,
        "the value of the control " + oid + " is malformed: " + cause.getMessage(),
        cause);
  }

  /** Null if the control is unknown or means nothing on this operation. */
  static @Nullable RequestControl find(String oid, RequestKind operation) {
    RequestControl control = BY_OID.get(oid);
    return control != null && control.operations.contains(operation) ? control : null;
  }
}
