package dev.ratchet.write;

import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.ParsedWrite;

/**
 * What an entry shows of other entries: their names, its groups and its children. An assertion on
 * that waits for each of the owner's earlier writes that may change any of it. It need not wait for
 * a plain write that is not yet shown, since that counts as coming afterwards.
 */
final class Relations {
  private Relations() {}

  static boolean decide(Filter.Leaf term) {
    AttributeType type = term.attr().type();
    return refers(type)
        || type.view() == View.TOKEN_GROUPS
        || type.equals(Types.HAS_SUBORDINATES)
        || type.equals(Types.NUM_SUBORDINATES)
        || (term instanceof Filter.Extensible any && any.inDn());
  }

  static boolean mayChangeBy(ParsedWrite update) {
    return !(update instanceof ParsedWrite.Modify)
        || update.mods().stream().anyMatch(mod -> refers(mod.attr().type()));
  }

  private static boolean refers(AttributeType type) {
    return type.holdsNames() || MemberKind.of(type.name()) != null;
  }
}
