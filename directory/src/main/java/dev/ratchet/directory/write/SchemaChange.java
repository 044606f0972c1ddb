package dev.ratchet.directory.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.SchemaViolation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks a change to the definitions on cn=schema. */
final class SchemaChange {
  private SchemaChange() {}

  /**
   * What is added must fit with what stays, and what stays must not lose what it builds on. A
   * definition that was already out of force, after a partition say, blocks nothing. Returns the
   * schema that results.
   */
  static Schema check(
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
    return after;
  }

  /** Values that are bound to entries can be shown only while their attribute holds DNs. */
  static void checkBoundValues(Directory directory, Schema after) throws LDAPException {
    for (Index index : directory.published().catalog().ofNames()) {
      if (!Catalog.followsNames(after.type(index.attribute())) && isInUse(directory, index)) {
        throw Refusal.of(
            ResultCode.UNWILLING_TO_PERFORM,
            "entries have values of %s, which name other entries; remove those values first"
                .formatted(directory.schema().type(index.attribute())));
      }
    }
  }

  private static boolean isInUse(Directory directory, Index index) {
    Filter present = new Filter.Present(directory.schema().type(index.attribute()).attr());
    Cursor cursor =
        directory.search(
            Objects.requireNonNull(directory.get(EntryId.BASE)),
            Scope.SUBTREE,
            present,
            Access.ALL);
    while (!cursor.done()) {
      if (cursor.next() != null) {
        return true;
      }
    }
    return false;
  }

  private static List<String> among(List<byte[]> values, List<byte[]> others, boolean inOthers) {
    Set<String> known = new HashSet<>(texts(others));
    return texts(values).stream().filter(text -> known.contains(text) == inOthers).toList();
  }

  private static List<String> texts(List<byte[]> values) {
    return values.stream().map(value -> new String(value, UTF_8)).toList();
  }
}
