package dev.ratchet.directory.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.SchemaViolation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks a change to the definitions on cn=schema. */
final class SchemaChange {
  private SchemaChange() {}

  /**
   * What is added must fit with what stays, and what stays must not lose what it builds on. A
   * definition that was already out of force, after a partition say, blocks nothing.
   */
  static void check(
      List<byte[]> oldTypes, List<byte[]> oldClasses, List<byte[]> types, List<byte[]> classes)
      throws LDAPException {
    Schema before = Schema.of(texts(oldTypes), texts(oldClasses));
    Schema kept = Schema.of(among(types, oldTypes, true), among(classes, oldClasses, true));
    Schema after =
        kept.checkAdditions(among(types, oldTypes, false), among(classes, oldClasses, false));
    for (Map.Entry<String, SchemaViolation> rejected : after.rejected().entrySet()) {
      if (!before.rejected().containsKey(rejected.getKey())) {
        throw Refusal.of(
            ResultCode.UNWILLING_TO_PERFORM,
            "another definition needs it: " + rejected.getValue().message());
      }
    }
  }

  private static List<String> among(List<byte[]> values, List<byte[]> others, boolean inOthers) {
    Set<String> known = new HashSet<>(texts(others));
    return texts(values).stream().filter(text -> known.contains(text) == inOthers).toList();
  }

  private static List<String> texts(List<byte[]> values) {
    return values.stream().map(value -> new String(value, UTF_8)).toList();
  }
}
