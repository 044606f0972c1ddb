package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Domain;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views by which an account signs in. A write can change them without naming them. */
public final class SignInNames {
  private SignInNames() {}

  public static boolean isOne(AttributeType type) {
    return type.view() == View.ACCOUNT_NAME || type.view() == View.PRINCIPAL_NAME;
  }

  /** Whether one of them is unique, and any edit of the type may give an entry a new one. */
  public static boolean dependOn(AttributeType type, Set<AttributeType> unique) {
    return (type.equals(Types.UID) || type.equals(Types.CN) || chooses(type))
        && unique.stream().anyMatch(SignInNames::isOne);
  }

  /** Whether the type has a say in which attribute the names come from. */
  static boolean chooses(AttributeType type) {
    return isOne(type) || type.equals(Types.OBJECT_CLASS);
  }

  /** The values of the view that an entry with these attributes may take from them. */
  public static List<byte[]> anyFrom(
      Map<AttributeType, List<byte[]>> attributes, AttributeType view, Dn base) {
    return Stream.of(Types.UID, Types.CN)
        .flatMap(type ->
            attributes.getOrDefault(type, List.of()).stream()
                .flatMap(value -> Stream.ofNullable(from(type, value, view, base))))
        .toList();
  }

  /** The value of the view that a value of the type may give, or null. */
  static byte @Nullable [] from(AttributeType type, byte[] value, AttributeType view, Dn base) {
    if (view.view() == View.PRINCIPAL_NAME && type.equals(Types.UID)) {
      return (new String(value, UTF_8) + "@" + Domain.dnsName(base)).getBytes(UTF_8);
    }
    return view.view() == View.ACCOUNT_NAME && (type.equals(Types.UID) || type.equals(Types.CN))
        ? value
        : null;
  }
}
