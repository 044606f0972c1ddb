package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.RenamedAttribute;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FormerTypes;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.SchemaViolation;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Refusal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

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

  /**
   * Notes the rules that the new definitions end or put in doubt. A removal from before format 4
   * does not say which rule it had, and keeps its meaning by these.
   */
  static List<Edit> ruleNotes(Schema before, Schema after) {
    return Stream.concat(before.types().stream(), after.types().stream())
        .filter(type -> type.id() < 0)
        .flatMap(type -> type.names().stream())
        .map(before::type)
        .filter(type -> type.ruleSinceMillis() < Long.MAX_VALUE)
        .filter(type -> mayLoseItsPast(type, after.type(type.name())))
        .map(FormerTypes::ruleNote)
        .distinct()
        .<Edit>map(
            note -> new Edit.Value(Types.ATTRIBUTE_TYPES.name(), note.getBytes(UTF_8), false))
        .toList();
  }

  private static boolean mayLoseItsPast(AttributeType before, AttributeType after) {
    return before.rule() != after.rule()
        || before.ruleSinceMillis() > 0
        || (after.supertype() instanceof AttributeType above && above.id() < 0);
  }

  /** Refuses a change after which stored values would be misread. */
  static void checkStoredValues(Reads reads, Schema after) throws LDAPException {
    checkBoundValues(reads, after);
    checkEndedValues(reads, after);
  }

  /** Values that are bound to entries can be shown only while their attribute holds DNs. */
  private static void checkBoundValues(Reads reads, Schema after) throws Refusal {
    Directory directory = reads.directory();
    for (Index index : directory.published().catalog().ofNames()) {
      AttributeType type = directory.schema().type(index.attribute());
      if (!type.names().stream().map(after::type).allMatch(Catalog::followsNames)) {
        reads.dependOn(ReadKey.customValues(type));
        requireNone(
            directory,
            state ->
                state.attributes().stream()
                    .anyMatch(held ->
                        directory.schema().attr(held.name()).type().equals(type)
                            && !Catalog.followsNames(after.attr(held.name()).type())
                            && !held.values().isEmpty()),
            "values of %s name other entries".formatted(type),
            "replace them with none first");
      }
    }
  }

  /** An edit under one name ends values under another only while both are of one attribute. */
  private static void checkEndedValues(Reads reads, Schema after) throws Refusal {
    Schema before = reads.directory().schema();
    for (AttributeType type : before.types()) {
      if (RenamedAttribute.isPossible(type, before)
          && type.names().stream().map(name -> after.type(name).key()).distinct().count() > 1) {
        type.names()
            .forEach(name -> reads.dependOn(ReadKey.customValues(Schema.standard().type(name))));
        requireNone(
            reads.directory(),
            state ->
                state.attributes().stream()
                    .map(held -> before.attr(held.name()))
                    .filter(
                        attr -> attr.type().equals(type) && partsNames(state, attr, before, after))
                    .anyMatch(
                        attr -> !RenamedAttribute.endedValues(attr, () -> state, before).isEmpty()),
            "deleted values of %s would come back".formatted(type),
            "replace the attribute there first");
      }
    }
  }

  /** Whether the names under which the record has the attribute would be several attributes. */
  private static boolean partsNames(EntryState state, Attr attr, Schema before, Schema after) {
    return state.attributes().stream()
            .filter(held -> before.attr(held.name()).equals(attr))
            .map(held -> after.attr(held.name()).type().key())
            .distinct()
            .count()
        > 1;
  }

  /** A value is hidden while its entry is deleted, and comes back with it. */
  private static void requireNone(
      Directory directory, Predicate<EntryState> blocks, String reason, String remedy)
      throws Refusal {
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    Cursor cursor =
        directory.search(
            base, Scope.SUBTREE, Filter.Constant.TRUE, (entry, _) -> blocks.test(entry.state()));
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry user) {
        throw blocked(reason, user.dn() + "; " + remedy);
      }
    }
    RecycleBin bin = new RecycleBin(directory);
    RecycleBin.Choice deleted =
        bin.newest(
            item ->
                bin.isWithinReach(item)
                    && Tombstone.of(directory, item.id()) instanceof Tombstone kept
                    && blocks.test(kept.state()),
            1);
    if (!deleted.items().isEmpty()) {
      throw blocked(
          reason, "the deleted " + deleted.items().getFirst().dn() + ", which can be undeleted");
    }
  }

  private static Refusal blocked(String reason, String where) {
    return Refusal.of(ResultCode.UNWILLING_TO_PERFORM, reason + ", as in " + where);
  }

  private static List<String> among(List<byte[]> values, List<byte[]> others, boolean inOthers) {
    Set<String> known = new HashSet<>(texts(others));
    return texts(values).stream().filter(text -> known.contains(text) == inOthers).toList();
  }

  private static List<String> texts(List<byte[]> values) {
    return values.stream().map(value -> new String(value, UTF_8)).toList();
  }
}
