package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds one entry against RFC 4512's rules, with OpenLDAP's result codes in OpenLDAP's order. */
final class EntryCheck {
  /** Structural in RFC 2307 and auxiliary in 2307bis: it counts only where no other class does. */
  private static final ObjectClass POSIX_GROUP = StandardSchema.requireClass("posixGroup");

  private final Schema schema;
  private final Rdn rdn;
  private final Map<Attr, List<byte[]>> attributes;
  private final List<byte[]> classNames;
  private final List<ObjectClass> classes;
  private final List<SchemaViolation> faults = new ArrayList<>(0);

  EntryCheck(Schema schema, Rdn rdn, Map<Attr, List<byte[]>> attributes) {
    this.schema = schema;
    this.rdn = rdn;
    this.attributes = attributes;
    this.classNames = valuesOf(Types.OBJECT_CLASS);
    this.classes = schema.resolve(classNames);
  }

  static void syntax(Schema schema, Attr attr, List<byte[]> values) throws LDAPException {
    AttributeType type = attr.type();
    if (!type.known()) {
      throw new LDAPException(
          ResultCode.UNDEFINED_ATTRIBUTE_TYPE, attr + ": attribute type undefined");
    }
    for (int i = 0; i < values.size(); i++) {
      byte[] value = values.get(i);
      if (!type.standIn() && !type.syntax().accepts(value)) {
        throw new LDAPException(
            ResultCode.INVALID_ATTRIBUTE_SYNTAX,
            attr + ": value #" + i + " is not a valid " + type.syntax().description());
      }
      if (type.equals(Types.OBJECT_CLASS) && schema.objectClass(new String(value, UTF_8)) == null) {
        throw new LDAPException(
            ResultCode.INVALID_ATTRIBUTE_SYNTAX,
            attr + ": value #" + i + " is not a known object class");
      }
    }
  }

  static void several(Schema schema, Attr attr, List<byte[]> values) throws LDAPException {
    if (attr.type().singleValued()) {
      throw new LDAPException(ResultCode.CONSTRAINT_VIOLATION, attr + ": multiple values provided");
    }
    Set<ByteBuffer> seen = new HashSet<>();
    for (int i = 0; i < values.size(); i++) {
      if (!seen.add(schema.identity(attr.type(), values.get(i)))) {
        throw new LDAPException(
            ResultCode.ATTRIBUTE_OR_VALUE_EXISTS,
            attr + ": value #" + i + " provided more than once");
      }
    }
  }

  static void throwFirst(List<SchemaViolation> faults) throws LDAPException {
    if (!faults.isEmpty()) {
      throw new LDAPException(faults.getFirst().code(), faults.getFirst().message());
    }
  }

  static @Nullable ObjectClass structural(List<ObjectClass> classes) {
    ObjectClass found = null;
    for (ObjectClass candidate : classes) {
      if (candidate.kind() == ObjectClass.Kind.STRUCTURAL
          && (found == null || found.equals(POSIX_GROUP) || candidate.isSubclassOf(found))) {
        found = candidate;
      }
    }
    return found;
  }

  void checkAgainst(Map<Attr, List<byte[]>> before) throws LDAPException {
    EntryCheck earlier = new EntryCheck(schema, rdn, before);
    ObjectClass was = structural(earlier.classes);
    ObjectClass now = structural(classes);
    // A posixGroup may gain a structural class, which is how a group moves to RFC 2307bis.
    if (was != null
        && now != null
        && !was.equals(now)
        && !(was.equals(POSIX_GROUP) && classes.contains(was))
        && hasOneChain()
        && earlier.hasOneChain()) {
      throw new LDAPException(
          ResultCode.OBJECT_CLASS_MODS_PROHIBITED,
          "the structural object class cannot change from '" + was + "' to '" + now + "'");
    }
    if (!faults().isEmpty()) {
      faults.removeAll(earlier.faults());
      throwFirst(faults);
    }
  }

  private boolean hasOneChain() {
    checkClasses();
    return faults.isEmpty();
  }

  List<SchemaViolation> faults() {
    faults.clear();
    attributes.forEach((attr, values) -> {
      if (!attr.type().known() && !values.isEmpty()) {
        fault(ResultCode.UNDEFINED_ATTRIBUTE_TYPE, attr + ": attribute type undefined");
      } else if (!values.isEmpty() && !schema.knowsOptions(attr)) {
        fault(ResultCode.UNDEFINED_ATTRIBUTE_TYPE, attr + ": unrecognized option");
      } else if (attr.type().singleValued() && values.size() > 1) {
        fault(
            ResultCode.CONSTRAINT_VIOLATION,
            "attribute '" + attr + "' cannot have multiple values");
      }
    });
    checkClasses();
    checkName();
    // Only a copy from Active Directory has an objectGUID, and its classes mean something else
    // there.
    if (valuesOf(View.GUID.attr(schema).type()).isEmpty()
        || !View.GUID.attr(schema).type().supplied()) {
      checkRequired();
      checkAllowed();
    }
    return faults;
  }

  private void checkClasses() {
    for (int i = 0; classes.size() < classNames.size() && i < classNames.size(); i++) {
      String name = new String(classNames.get(i), UTF_8);
      if (schema.objectClass(name) == null) {
        violation("unknown object class '" + name + "'");
      }
    }
    ObjectClass structural = structural(classes);
    if (structural == null) {
      if (classes.stream()
          .noneMatch(each -> each.standIn() || SuppliedSchema.CLASSES.contains(each))) {
        violation("no structural object class");
      }
      return;
    }
    for (ObjectClass other : classes) {
      if (other.kind() == ObjectClass.Kind.STRUCTURAL
          && !other.equals(POSIX_GROUP)
          && !structural.isSubclassOf(other)) {
        violation("invalid structural object class chain (" + structural + "/" + other + ")");
      }
    }
  }

  private void checkName() {
    for (Rdn.Ava ava : rdn.avas()) {
      AttributeType type = schema.type(ava.type().name());
      if (!holds(type, ava.value())) {
        fault(
            ResultCode.NAMING_VIOLATION,
            "the value of naming attribute '" + type + "' is not present in the entry");
      }
    }
  }

  private boolean holds(AttributeType type, byte[] wanted) {
    for (byte[] value : valuesOf(type)) {
      if (Arrays.equals(value, wanted)
          || Arrays.equals(type.normalize(value), type.normalize(wanted))) {
        return true;
      }
    }
    return false;
  }

  private void checkRequired() {
    for (ObjectClass objectClass : classes) {
      for (AttributeType type : objectClass.required()) {
        if (valuesOf(type).isEmpty() && !heldWithOptions(type) && !isWaived(type)) {
          violation("object class '" + objectClass + "' requires attribute '" + type + "'");
        }
      }
    }
  }

  /** Active Directory's persons need no surname. */
  private boolean isWaived(AttributeType type) {
    return type.name().equals("sn") && classes.stream().anyMatch(SuppliedSchema::isPerson);
  }

  private boolean heldWithOptions(AttributeType type) {
    return attributes.entrySet().stream()
        .anyMatch(held -> held.getKey().type().equals(type) && !held.getValue().isEmpty());
  }

  private void checkAllowed() {
    attributes.forEach((attr, values) -> {
      if (!values.isEmpty()
          && attr.type().known()
          && !attr.type().operational()
          && !allowed(attr.type())) {
        violation("attribute '" + attr.type() + "' not allowed");
      }
    });
  }

  private boolean allowed(AttributeType type) {
    for (ObjectClass objectClass : classes) {
      if (objectClass.allows(type)) {
        return true;
      }
    }
    // No class lists a stand-in, which may well have been operational on the old server.
    return type.standIn() || SuppliedSchema.TYPES.contains(type);
  }

  private List<byte[]> valuesOf(AttributeType type) {
    return attributes.getOrDefault(type.attr(), List.of());
  }

  private void violation(String message) {
    fault(ResultCode.OBJECT_CLASS_VIOLATION, message);
  }

  private void fault(ResultCode code, String message) {
    faults.add(new SchemaViolation(code, message));
  }
}
