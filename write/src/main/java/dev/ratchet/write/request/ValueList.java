package dev.ratchet.write.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Modifications of an attribute whose values are all in memory, with OpenLDAP's result codes. */
public final class ValueList {
  private ValueList() {}

  public static List<byte[]> modify(List<byte[]> values, Mod mod, boolean permissive, Schema schema)
      throws Refusal {
    return switch (mod.kind()) {
      case REPLACE, DISCARD -> mod.values();
      case ADD -> values.isEmpty() ? mod.values() : add(values, mod, permissive, schema);
      case DELETE -> delete(values, mod, permissive, schema);
      case INCREMENT -> increment(values, mod);
    };
  }

  public static int indexOf(Attr attr, List<byte[]> values, byte[] wanted) {
    for (int i = 0; i < values.size(); i++) {
      if (Arrays.equals(values.get(i), wanted)
          || Arrays.equals(attr.type().normalize(values.get(i)), attr.type().normalize(wanted))) {
        return i;
      }
    }
    return -1;
  }

  public static Refusal exists(Attr attr, int index) {
    return Refusal.of(
        ResultCode.ATTRIBUTE_OR_VALUE_EXISTS,
        "modify/add: " + attr + ": value #" + index + " already exists");
  }

  public static Refusal noSuchValue(Attr attr) {
    return Refusal.of(ResultCode.NO_SUCH_ATTRIBUTE, "modify/delete: " + attr + ": no such value");
  }

  public static Refusal noSuchAttribute(Attr attr) {
    return Refusal.of(ResultCode.NO_SUCH_ATTRIBUTE, attr + ": no such attribute");
  }

  private static List<byte[]> add(List<byte[]> values, Mod mod, boolean permissive, Schema schema)
      throws Refusal {
    requireEquality(mod.attr());
    Set<ByteBuffer> held = new HashSet<>();
    for (byte[] value : values) {
      held.add(schema.identity(mod.attr().type(), value));
    }
    List<byte[]> result = new ArrayList<>(values);
    for (int i = 0; i < mod.values().size(); i++) {
      if (held.add(schema.identity(mod.attr().type(), mod.values().get(i)))) {
        result.add(mod.values().get(i));
      } else if (!permissive) {
        throw exists(mod.attr(), i);
      }
    }
    return result;
  }

  /** Removes every spelling of a value: two servers may have added one each. */
  private static List<byte[]> delete(
      List<byte[]> values, Mod mod, boolean permissive, Schema schema) throws Refusal {
    if (values.isEmpty() && !permissive) {
      throw noSuchAttribute(mod.attr());
    }
    if (values.isEmpty() || mod.values().isEmpty()) {
      return List.of();
    }
    requireEquality(mod.attr());
    Set<ByteBuffer> unwanted = new HashSet<>();
    for (byte[] value : mod.values()) {
      unwanted.add(schema.identity(mod.attr().type(), value));
    }
    Set<ByteBuffer> found = new HashSet<>();
    List<byte[]> result = new ArrayList<>();
    for (byte[] value : values) {
      ByteBuffer normal = schema.identity(mod.attr().type(), value);
      if (unwanted.contains(normal)) {
        found.add(normal);
      } else {
        result.add(value);
      }
    }
    if (found.size() < unwanted.size() && !permissive) {
      throw noSuchValue(mod.attr());
    }
    return result;
  }

  private static List<byte[]> increment(List<byte[]> values, Mod mod) throws Refusal {
    if (values.isEmpty()) {
      throw noSuchAttribute(mod.attr());
    }
    BigInteger step = integer(mod.attr(), mod.values().getFirst());
    List<byte[]> result = new ArrayList<>(values.size());
    for (byte[] value : values) {
      result.add(integer(mod.attr(), value).add(step).toString().getBytes(UTF_8));
    }
    return result;
  }

  /** Parsing takes quadratic time, and may run on the replica's thread. */
  private static BigInteger integer(Attr attr, byte[] value) throws Refusal {
    String text = new String(value, UTF_8);
    if (!text.matches("-?[0-9]{1,100}")) {
      throw Refusal.of(
          ResultCode.INVALID_ATTRIBUTE_SYNTAX, attr + ": not an integer of at most 100 digits");
    }
    return new BigInteger(text);
  }

  private static void requireEquality(Attr attr) throws Refusal {
    if (attr.type().equality() == null) {
      throw Refusal.of(ResultCode.INAPPROPRIATE_MATCHING, attr + ": no equality matching rule");
    }
  }

  public static ByteBuffer normal(Attr attr, byte[] value) {
    return ByteBuffer.wrap(attr.type().normalize(value));
  }
}
