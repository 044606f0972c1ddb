package dev.ratchet.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.schema.AttributeTypeDefinition;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.EntryId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Judges whether a copy can go on past a change of the attributes' definitions. */
record Definitions(Directory directory, Beliefs beliefs) {
  /** Only a new definition lets it, and only if no entry had values under its names. */
  void take(Event event) {
    for (ValueChange change : event.values()) {
      if (!change.attribute().equalsIgnoreCase("attributeTypes")) {
        continue;
      } else if (change.form() != ValueChange.Form.EDITED
          || !change.before().isEmpty()
          || !change.removedAgain().isEmpty()) {
        throw redefined();
      }
      checkHolders(
          Stream.concat(change.after().stream(), change.addedAgain().stream())
              .flatMap(Definitions::namesIn)
              .map(directory.schema()::attr)
              .toList(),
          event.stamp());
    }
  }

  private static Stream<String> namesIn(byte[] definition) {
    try {
      AttributeTypeDefinition parsed = new AttributeTypeDefinition(new String(definition, UTF_8));
      return Stream.of(
          parsed.getNames().length == 0 ? new String[] {parsed.getOID()} : parsed.getNames());
    } catch (LDAPException unreadable) {
      throw redefined();
    }
  }

  private void checkHolders(List<Attr> defined, Stamp since) {
    // An entry may show a view without storing it.
    if (defined.stream().anyMatch(attr -> !attr.type().known() || attr.view() != null)) {
      throw redefined();
    }
    Filter anyOfThem =
        new Filter.Or(
            defined.stream()
                .distinct()
                .map(attr ->
                    Filter.compile(
                        com.unboundid.ldap.sdk.Filter.createPresenceFilter(attr.name()),
                        directory.schema()))
                .toList());
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    Cursor holders = directory.search(base, Scope.SUBTREE, anyOfThem, Access.ALL);
    while (!holders.done()) {
      if (holders.next() instanceof Entry entry) {
        for (AttributeState held : entry.state().attributes()) {
          Attr attr = directory.schema().attr(held.name());
          if (defined.stream().anyMatch(each -> each.selects(attr))) {
            if (!held.writtenAfter(since)) {
              throw redefined();
            }
            // A keeper that had the value before the definition has recorded it as a secret.
            beliefs.of(entry.id(), attr).doubt();
          }
        }
      }
    }
  }

  private static Unlistable redefined() {
    return new Unlistable("an attribute's definition has changed");
  }
}
