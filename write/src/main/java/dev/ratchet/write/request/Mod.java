package dev.ratchet.write.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * One modification, with its attribute looked up and its values checked for syntax.
 *
 * @param unbound the IDs of entries whose names it writes as if they were older than the entries,
 *     so that those gain no right. Only the server's own copies have any.
 */
public record Mod(Kind kind, Attr attr, List<byte[]> values, Set<Long> unbound) {
  public Mod(Kind kind, Attr attr, List<byte[]> values) {
    this(kind, attr, values, Set.of());
  }

  /** The four of RFC 4511 and 4525, and one for the server's own bookkeeping. */
  public enum Kind {
    ADD,
    DELETE,
    REPLACE,
    INCREMENT,
    /** Removes the attribute if it is there, and otherwise stamps nothing. */
    DISCARD
  }

  public static Mod replace(AttributeType type, String value) {
    return new Mod(Kind.REPLACE, type.attr(), List.of(value.getBytes(UTF_8)));
  }

  public static Mod discard(AttributeType type) {
    return new Mod(Kind.DISCARD, type.attr(), List.of());
  }

  static Mod parse(Modification modification, Schema schema) throws LDAPException {
    Kind kind =
        switch (modification.getModificationType().intValue()) {
          case ModificationType.ADD_INT_VALUE -> Kind.ADD;
          case ModificationType.DELETE_INT_VALUE -> Kind.DELETE;
          case ModificationType.REPLACE_INT_VALUE -> Kind.REPLACE;
          case ModificationType.INCREMENT_INT_VALUE -> Kind.INCREMENT;
          default -> throw Refusal.of(ResultCode.PROTOCOL_ERROR, "unknown kind of modification");
        };
    Attr attr = schema.attr(modification.getAttributeName());
    return checked(kind, attr, Arrays.asList(modification.getValueByteArrays()), schema);
  }

  static Mod checked(Kind kind, Attr attr, List<byte[]> values, Schema schema)
      throws LDAPException {
    if (kind == Kind.ADD && values.isEmpty()) {
      throw Refusal.of(ResultCode.PROTOCOL_ERROR, attr + ": an add needs a value");
    }
    if (kind == Kind.INCREMENT && values.size() != 1) {
      throw Refusal.of(ResultCode.PROTOCOL_ERROR, attr + ": an increment needs exactly one value");
    }
    // An imported value that is not valid must be deletable, so a delete's are checked if it fails.
    schema.checkValues(attr, kind == Kind.DELETE ? List.of() : values);
    if (!attr.type().userModifiable()) {
      throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, attr + ": no user modification allowed");
    }
    if (kind == Kind.INCREMENT && attr.type().equality() != MatchingRule.INTEGER) {
      throw Refusal.of(
          ResultCode.CONSTRAINT_VIOLATION, attr + ": only an integer can be incremented");
    }
    return new Mod(kind, attr, values);
  }
}
