package dev.ratchet.state;

import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a merge can leave that no single server would have accepted. The rules here know no schema,
 * so they only say where to look, and may be wrong in saying yes.
 */
final class Flaws {
  private Flaws() {}

  static boolean any(EntryState state) {
    for (AttributeState attribute : state.attributes) {
      if (attribute instanceof StampedValues set && Spellings.mayClash(set)) {
        return true;
      }
    }
    return !missingNamingValues(state).isEmpty();
  }

  /** The values of the RDN that the entry does not hold as they are spelled there. */
  static List<AttributeState> missingNamingValues(EntryState state) {
    Name name = state.name;
    if (name == null || name.parent() == EntryId.NONE || !mayLackValue(name, state)) {
      return List.of();
    }
    List<AttributeState> missing = new ArrayList<>(0);
    for (Rdn.Ava ava : Rdn.of(name.rdn()).avas()) {
      AttributeState held = state.attribute(ava.type().name());
      if (held == null || (held.writtenAfter(state.givenStamp) && !holds(held, ava.value()))) {
        missing.add(
            AttributeState.Whole.of(ava.type().name(), List.of(ava.value()), state.givenStamp));
      }
    }
    return missing;
  }

  /** The change that gave the name gave its values too. */
  private static boolean mayLackValue(Name name, EntryState state) {
    String rdn = name.rdn();
    if (rdn.indexOf('+') < 0
        && state.attribute(rdn.substring(0, rdn.indexOf('='))) instanceof AttributeState only) {
      return only.writtenAfter(state.givenStamp);
    }
    for (AttributeState attribute : state.attributes) {
      if (attribute.writtenAfter(state.givenStamp)) {
        return true;
      }
    }
    return false;
  }

  private static boolean holds(AttributeState attribute, byte[] wanted) {
    for (byte[] value : attribute.values()) {
      if (Arrays.equals(value, wanted)) {
        return true;
      }
    }
    return false;
  }
}
