package dev.ratchet.security.route;

import dev.ratchet.model.Lists;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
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
  /** Many editors send every change in this form, so it is not refused for a full line. */
  IF_ABLE,
  /** A site that is cut off must still add and edit people, so it then checks by itself. */
  IF_IN_REACH,
  ALWAYS;

  private static final Set<AttributeType> USES = Set.of(Types.CODE_USE, Types.PWD_GRACE_USE_TIME);

  /**
   * An assertion that is known to fail needs no owner to say so.
   *
   * @param unique the attributes that a rule makes unique
   */
  public static OwnerNeed of(
      ParsedWrite write, WriteOptions options, Set<AttributeType> unique, Schema schema) {
    List<Mod> asked = options.askedOf(write);
    if (LocalTerms.NEVER.equals(options.assertion())) {
      return NONE;
    } else if (options.needsOwner()
        || options.assertion() != null
        || !Counters.in(asked).isEmpty()) {
      return ALWAYS;
    } else if (claimsUniqueValue(write, unique, schema)) {
      return IF_IN_REACH;
    }
    boolean restsOnEntries = !asked.isEmpty() && !options.unchanged().isEmpty();
    return restsOnEntries || Counters.swapAnyValue(asked) ? IF_ABLE : NONE;
  }

  /** Whether this server makes the write itself after such a miss. */
  boolean yieldsTo(Routed.Miss miss) {
    return switch (miss) {
      case OUT_OF_REACH -> this != ALWAYS;
      case TURNED_AWAY -> this == IF_ABLE;
      case BEHIND, UNANSWERED, UNSHOWN -> false;
    };
  }

  /**
   * Whether the update may give its entry a value that a rule makes unique, or spends a code or a
   * sign-in of grace.
   */
  private static boolean claimsUniqueValue(
      ParsedWrite update, Set<AttributeType> unique, Schema schema) {
    Predicate<AttributeType> names = type -> SignInNames.dependOn(type, unique);
    return switch (update) {
      case ParsedWrite.Undelete _ -> !unique.isEmpty();
      case ParsedWrite.Renumber renumber -> unique.contains(renumber.attr().type());
      case ParsedWrite.Joint joint ->
          joint.parts().stream()
              .flatMap(
                  part -> Stream.of(part.asWrite(), new ParsedWrite.Modify(part.dn(), part.mods())))
              .anyMatch(part -> claimsUniqueValue(part, unique, schema));
      case ParsedWrite.Rename rename ->
          rename.newDn().rdn().avas().stream()
              .map(ava -> schema.attr(ava.type().name()).type())
              .anyMatch(names.or(unique::contains));
      default ->
          Lists.any(
              update.mods(),
              mod ->
                  names.test(mod.attr().type())
                      || PosixNumber.mayBeAssigned(mod, unique, schema)
                      || (mod.kind() != Mod.Kind.DELETE && unique.contains(mod.attr().type()))
                      || (mod.kind() == Mod.Kind.ADD
                          && update instanceof ParsedWrite.Modify
                          && USES.contains(mod.attr().type())));
    };
  }
}
