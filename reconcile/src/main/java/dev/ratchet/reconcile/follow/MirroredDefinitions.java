package dev.ratchet.reconcile.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.interop.foreign.CarriedReadRule;
import dev.ratchet.interop.foreign.ImportedReadRules;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Definitions;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives stand-ins, as an import does, to the unknown attributes that decide a sign-in. Any other
 * can wait for its definition, but an account that came without these would be let in.
 */
record MirroredDefinitions(Directory directory, OperatorWrites writes) {
  /** If a write is refused, the copies report what they had to leave out, and come again. */
  void supply(List<EntryCopy> copies) {
    Schema schema = directory.schema();
    Set<String> types = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Set<String> classes = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (EntryCopy copy : copies) {
      for (CopiedValues values : copy.attributes()) {
        AttributeType type = schema.attr(values.name()).type();
        if (SignInTerms.isTerm(type) || SignInTerms.isOfFactor(type)) {
          types.add(type.name());
          classes.addAll(classesOf(copy));
        } else if (type.name().equalsIgnoreCase(UnreadablePasswords.KEY_VERSION)) {
          types.add(type.name());
        }
      }
    }
    types.removeIf(name -> schema.type(name).known());
    classes.removeIf(name -> schema.objectClass(name) != null || !Schema.isValidName(name));
    List<Mod> mods = new ArrayList<>();
    types.forEach(name -> mods.add(adding(Types.ATTRIBUTE_TYPES, Definitions.standInType(name))));
    classes.forEach(name -> mods.add(adding(Types.OBJECT_CLASSES, Definitions.standInClass(name))));
    if (!mods.isEmpty()) {
      var _ =
          writes.reproduce(
              new ParsedWrite.Modify(Schema.ENTRY, mods),
              WriteOptions.ifStillNamed(Map.of()),
              "follow");
      ImportedReadRules hidden = new ImportedReadRules();
      types.stream().map(directory.schema()::type).forEach(hidden::met);
      var _ =
          new MirroredReadRules(directory, writes)
              .apply(hidden.onAttributes().map(CarriedReadRule::of).stream().toList());
    }
  }

  private static List<String> classesOf(EntryCopy copy) {
    return copy.attributes().stream()
        .filter(values -> values.name().equalsIgnoreCase(Types.OBJECT_CLASS.name()))
        .flatMap(values -> values.base64().stream())
        .map(value -> new String(Base64.getDecoder().decode(value), UTF_8))
        .toList();
  }

  private static Mod adding(AttributeType type, String definition) {
    return new Mod(Mod.Kind.ADD, type.attr(), List.of(definition.getBytes(UTF_8)));
  }
}
