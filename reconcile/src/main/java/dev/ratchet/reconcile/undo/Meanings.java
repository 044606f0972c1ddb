package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.history.EventText;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import java.util.List;

/** What the stored values of one attribute mean. */
record Meanings(AttributeType type, Schema schema, EventText text) {
  /** Equal for all that a client takes for one value, however they are spelled or stored. */
  Object of(byte[] stored) {
    return hasStoredForms()
        ? List.of(text.entryIn(type, stored), schema.identity(type, text.shown(type, stored)))
        : schema.identity(type, stored);
  }

  /** Whether one spelling may be stored in several forms. */
  boolean hasStoredForms() {
    return type.holdsNames() || type.equals(BoundUrls.ATTR.type());
  }

  boolean isPartOf(Name name, byte[] stored) {
    return NamedValues.isPartOf(Rdn.of(name.rdn()), type, stored);
  }

  boolean areMembers() {
    return MemberKind.of(type.name()) != null;
  }
}
