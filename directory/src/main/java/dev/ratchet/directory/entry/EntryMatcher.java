package dev.ratchet.directory.entry;

import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.ValueTest;
import dev.ratchet.schema.View;
import dev.ratchet.state.Ber;
import dev.ratchet.state.LaterLockout;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import java.util.Arrays;
import java.util.List;

/**
 * Answers the terms of a filter for one {@link Entry}, without listing its members or its groups.
 */
record EntryMatcher(Entry entry, EntryFinder lookup) {
  boolean hasMembers(Attr attr, MemberKind kind) {
    int ended = entry.row().hasMembers(kind) ? new ShownEnds(lookup).ended(entry.id()).length : 0;
    return entry.members(kind, ended + 1).size() > ended
        || (ended > 0 && entry.attribute(attr) != null)
        || anyWithOption(attr, (_, _, _) -> true);
  }

  boolean anyValue(Attr attr, ValueTest test) {
    List<byte[]> derived = DerivedAttributes.values(entry, attr, lookup);
    if (derived != null && DerivedAttributes.memberKind(attr) != null) {
      return derived.stream().anyMatch(test::test) || anyWithOption(attr, test);
    } else if (test instanceof Filter.Equal term
        && LatestChange.dates(attr)
        && entry.hasUrls()
        && LatestChange.of(lookup.published()).wasShownSinceEdit(entry, term)) {
      return true;
    } else if (derived != null
        && test instanceof Filter.Range until
        && !until.greater()
        && LatestChange.dates(attr)
        && entry.hasUrls()) {
      return derived.stream().anyMatch(own -> LatestChange.wasEditedBy(entry, own, until));
    } else if (derived != null) {
      // A client that syncs by time must see a change that arrived here after its last visit.
      boolean since =
          (attr.type().equals(Types.MODIFY_TIMESTAMP) || attr.view() == View.WHEN_CHANGED)
              && test instanceof Filter.Range range
              && range.greater();
      return since
          ? test.test(
              DerivedAttributes.time(
                  entry.dates().arrivedSeconds(), DerivedAttributes.MICROS_A_SECOND - 1))
          : derived.stream().anyMatch(test::test);
    }
    if (test instanceof Filter.Equal term
        && term.attr().equals(attr)
        && !attr.type().holdsNames()
        && !StrayReferences.possibleIn(attr.type())
        && !LaterLockout.involves(attr)
        && !attr.equals(ShownEnds.ATTR)
        && !attr.includes(BoundUrls.ATTR)
        && !attr.type().equals(Types.NS_ACCOUNT_LOCK)
        && !attr.type().equals(Types.PWD_END_TIME)
        && !entry.conflicted()
        && !entry.row().flawed()) {
      return UsualPositions.holds(entry.row(), lookup.published().catalog(), term);
    }
    return entry.anyAttribute(
        attr::includes, (_, ber, offset, _) -> Ber.anyValue(ber, offset, test));
  }

  /**
   * A member with an option, which an old import stored, is a plain value until it is rewritten.
   */
  private boolean anyWithOption(Attr members, ValueTest test) {
    return entry.anyAttribute(
        members::includes, (_, ber, offset, _) -> Ber.anyValue(ber, offset, test));
  }

  boolean hasValue(Filter.Equal term) {
    MemberKind kind = DerivedAttributes.memberKind(term.attr());
    Dn dn = term.dn();
    if (kind != null) {
      Entry target = dn == null || !entry.row().hasMembers(kind) ? null : lookup.named(dn);
      if (target != null && new ShownEnds(lookup).hasEnded(entry.id(), target)) {
        return false;
      }
      return (target != null && target.linkedTo(entry.id(), kind))
          || !entry.memberTexts(kind, term.normalized(), target).isEmpty()
          || anyWithOption(term.attr(), term);
    } else if (dn != null && term.attr().equals(Types.MEMBER_OF.attr())) {
      return Dependence.ofGroups(() -> lookup.named(dn)) instanceof Entry group
          && Ids.contains(entry.groupsOnce(), group.id());
    }
    return anyValue(term.attr(), term);
  }

  boolean inChain(Attr attr, Dn dn) {
    Entry other = lookup.named(dn);
    if (other == null) {
      return hasValue(Filter.Equal.of(attr, dn));
    } else if (attr.equals(Types.MEMBER_OF.attr())) {
      return Ids.contains(entry.nestedGroups(), other.id());
    } else if (DerivedAttributes.memberKind(attr) instanceof MemberKind kind) {
      return (entry.row().hasMembers(kind) && Ids.contains(other.nestedGroups(), entry.id()))
          || anyWithOption(attr, Filter.Equal.of(attr, dn));
    }
    long[] reached =
        Members.closure(
            targets(attr),
            id ->
                lookup.entry(id) instanceof Entry next
                    ? new EntryMatcher(next, lookup).targets(attr)
                    : null);
    return Ids.contains(reached, other.id());
  }

  private long[] targets(Attr attr) {
    Ids ids = new Ids();
    anyValue(
        attr,
        (bytes, offset, length) -> {
          if (Dn.parseOrNull(Arrays.copyOfRange(bytes, offset, offset + length)) instanceof Dn dn
              && lookup.entry(dn) instanceof Entry target) {
            ids.add(target.id());
          }
          return false;
        });
    return ids.toArray();
  }
}
