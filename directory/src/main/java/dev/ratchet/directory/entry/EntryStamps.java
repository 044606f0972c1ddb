package dev.ratchet.directory.entry;

import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.MemberKind;
import java.util.Objects;
import java.util.function.Consumer;

/** Lists the stamps of an entry's name, attributes and memberships. */
final class EntryStamps {
  private EntryStamps() {}

  /** A removed member's stamp is listed on the member, as one of its memberOf values. */
  static void visit(Entry entry, EntryFinder lookup, Consumer<Stamped> stamps) {
    stamps.accept(new Stamped("name", null, true, entry.nameStamp()));
    for (AttributeState attribute : entry.row().state().attributes()) {
      switch (attribute) {
        case AttributeState.Whole whole ->
            stamps.accept(new Stamped(whole.name(), null, whole.length() > 0, whole.stamp()));
        case StampedValues set ->
            set.elements()
                .forEach(e ->
                    stamps.accept(
                        new Stamped(
                            set.name(),
                            shown(set.name(), e.value(), lookup),
                            e.present(),
                            e.stamp())));
      }
    }
    for (MemberLink link : entry.row().state().links()) {
      if (link.kind() != MemberLink.BREAK && lookup.entry(link.group()) instanceof Entry group) {
        stamps.accept(
            new Stamped(Types.MEMBER_OF.name(), group.dnBytes(), link.present(), link.stamp()));
      }
    }
    Members members = new Members(lookup);
    for (MemberKind kind : MemberKind.values()) {
      members.linked(
          entry.id(),
          kind,
          row -> {
            Stamp stamp = Objects.requireNonNull(row.state().link(entry.id(), kind)).stamp();
            stamps.accept(new Stamped(kind.attribute(), lookup.entry(row).dnBytes(), true, stamp));
            return true;
          });
      new StoredTexts(lookup)
          .all(
              entry.id(),
              kind,
              member -> {
                byte[] value =
                    MemberText.of(member.value(), member.stamp(), new NameResolver(lookup)).shown();
                stamps.accept(
                    new Stamped(kind.attribute(), value, member.present(), member.stamp()));
                return true;
              });
    }
  }

  /** A value whose entry is deleted is given as it is stored. */
  private static byte[] shown(String attribute, byte[] stored, EntryFinder lookup) {
    AttributeType type = lookup.published().catalog().schema().attr(attribute).type();
    return NamedValues.mayName(type, stored)
            && new NameResolver(lookup).resolve(stored) instanceof Referent referent
        ? referent.shown()
        : stored;
  }
}
