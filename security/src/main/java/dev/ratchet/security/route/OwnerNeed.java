package dev.ratchet.security.route;

import dev.ratchet.model.Lists;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.SignInNames;
import dev.ratchet.write.request.Counters;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** How much a write needs the owner. */
public enum OwnerNeed {
  NONE,
  /** A site that is cut off must still edit people and sign them in, so it then does without. */
  IF_IN_REACH,
  /** It has no condition, but may take a value that must stay unique through a partition. */
  FOR_UNIQUE_VALUE,
  FOR_CONDITION;

  private static final Set<AttributeType> USES = Set.of(Types.CODE_USE, Types.PWD_GRACE_USE_TIME);

  /** An assertion that is known to fail needs no owner to say so. */
  public static OwnerNeed of(ParsedWrite write, WriteOptions options, Configuration configuration) {
    List<Mod> asked = options.askedOf(write);
    Schema schema = configuration.directory().schema();
    Set<AttributeType> unique = configuration.uniqueTypes();
    if (LocalTerms.NEVER.equals(options.assertion())) {
      return NONE;
    } else if (options.needsOwner()
        || options.assertion() != null
        || !Counters.in(asked).isEmpty()) {
      return FOR_CONDITION;
    } else if (givesValue(write, configuration.strictlyUniqueTypes(), schema)) {
      return FOR_UNIQUE_VALUE;
    }
    return (!asked.isEmpty() && !options.unchanged().isEmpty())
            || Counters.swapAnyValue(asked)
            || givesValue(write, unique, schema)
            || takesNumberOrUse(write, unique, schema)
        ? IF_IN_REACH
        : NONE;
  }

  /** Whether this server makes the write itself after such a miss. */
  boolean yieldsTo(Routed.Miss miss) {
    return this == IF_IN_REACH && miss == Routed.Miss.OUT_OF_REACH;
  }

  /** Whether it leaves a unique number to the server, or spends a code or a sign-in of grace. */
  private static boolean takesNumberOrUse(
      ParsedWrite update, Set<AttributeType> unique, Schema schema) {
    if (update instanceof ParsedWrite.Joint joint) {
      return partsOf(joint).anyMatch(part -> takesNumberOrUse(part, unique, schema));
    }
    return Lists.any(
        update.mods(),
        mod ->
            PosixNumber.mayBeAssigned(mod, unique, schema)
                || (mod.kind() == Mod.Kind.ADD
                    && update instanceof ParsedWrite.Modify
                    && USES.contains(mod.attr().type())));
  }

  private static Stream<ParsedWrite> partsOf(ParsedWrite.Joint joint) {
    return joint.parts().stream()
        .flatMap(part -> Stream.of(part.asWrite(), new ParsedWrite.Modify(part.dn(), part.mods())));
  }

  /** Whether the update may give its entry a value of one of these attributes. */
  private static boolean givesValue(ParsedWrite update, Set<AttributeType> unique, Schema schema) {
    if (unique.isEmpty()) {
      return false;
    }
    Predicate<AttributeType> names = type -> SignInNames.dependOn(type, unique);
    Predicate<Dn> isNamedByOne =
        dn ->
            !dn.isRoot()
                && dn.rdn().avas().stream()
                    .map(ava -> schema.attr(ava.type().name()).type())
                    .anyMatch(names.or(unique::contains));
    return switch (update) {
      case ParsedWrite.Undelete _ -> true;
      case ParsedWrite.Renumber renumber -> unique.contains(renumber.attr().type());
      case ParsedWrite.Joint joint ->
          partsOf(joint).anyMatch(part -> givesValue(part, unique, schema));
      case ParsedWrite.Rename rename -> isNamedByOne.test(rename.newDn());
      case ParsedWrite.Add add when isNamedByOne.test(add.dn()) -> true;
      default ->
          Lists.any(
              update.mods(),
              mod ->
                  names.test(mod.attr().type())
                      || (mod.kind() != Mod.Kind.DELETE
                          && !mod.values().isEmpty()
                          && unique.contains(mod.attr().type())));
    };
  }
}
