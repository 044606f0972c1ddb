package dev.ratchet.write.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/** Tells the mods that rest on an attribute's old value. */
public final class Counters {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

  private Counters() {}

  /** Each type with an increment, or with the delete of a number and the add of its next. */
  public static Set<AttributeType> in(List<Mod> mods) {
    Set<AttributeType> counters =
        swapped(
            mods,
            (delete, add) ->
                add.attr().type().equality() == MatchingRule.INTEGER || stepsUp(delete, add));
    for (Mod mod : mods) {
      if (mod.kind() == Mod.Kind.INCREMENT) {
        counters.add(mod.attr().type());
      }
    }
    return counters;
  }

  /** Whether they delete a value of any attribute, and then give it another. */
  public static boolean swapAnyValue(List<Mod> mods) {
    return !swapped(mods, (_, _) -> true).isEmpty();
  }

  /** The delete of an old password is a proof of who asks, which the client's own server checks. */
  private static Set<AttributeType> swapped(List<Mod> mods, BiPredicate<Mod, Mod> counts) {
    Set<AttributeType> swapped = new HashSet<>(0);
    Map<Attr, Mod> deletes = new HashMap<>(0);
    for (Mod mod : mods) {
      AttributeType type = mod.attr().type();
      if (mod.values().isEmpty() || type.isPassword()) {
        continue;
      }
      if (mod.kind() == Mod.Kind.DELETE) {
        deletes.put(mod.attr(), mod);
      } else if (deletes.get(mod.attr()) instanceof Mod delete && counts.test(delete, mod)) {
        swapped.add(type);
      }
    }
    return swapped;
  }

  /** A counter that is kept as text shows by its step. */
  private static boolean stepsUp(Mod delete, Mod add) {
    if (delete.values().size() != 1 || add.values().size() != 1) {
      return false;
    }
    String old = new String(delete.values().getFirst(), US_ASCII);
    String next = new String(add.values().getFirst(), US_ASCII);
    return NUMBER.matcher(old).matches()
        && NUMBER.matcher(next).matches()
        && Long.parseLong(next) == Long.parseLong(old) + 1;
  }
}
