package dev.ratchet.changelog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NameSpans;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.directory.index.UpperRdns;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Casts doubt on the values that name an entry which has come, moved or gone. */
final class Referrers {
  /** With so many names to take out for one member, the group is listed whole. */
  private static final int MOST_NAMES = 1000;

  private final Directory directory;
  private final CachedStore store;
  private final Places places;
  private final Beliefs beliefs;
  private final Settling settling;
  private final RightsChanges rights;
  private final List<Index> indexes;

  Referrers(
      Directory directory,
      Places places,
      Beliefs beliefs,
      Settling settling,
      RightsChanges rights) {
    this.directory = directory;
    this.places = places;
    this.beliefs = beliefs;
    this.settling = settling;
    this.rights = rights;
    store = directory.published().store();
    indexes =
        directory.published().catalog().ofNames().stream()
            .filter(index -> !index.ready() || !store.emptyIndexes().isEmpty(index.number()))
            .toList();
  }

  /** Takes the entries that are new, and those that have moved, gone or come back. */
  void doubt(Set<Long> added, Set<Long> moved) {
    Set<Long> all = new HashSet<>();
    Set<String> containers = new HashSet<>();
    for (long id : added) {
      ofName(id, false, all, containers);
    }
    for (long id : moved) {
      ofName(id, true, all, containers);
      ofLinks(id);
    }
    for (long id : all) {
      indexes.forEach(index -> doubt(store.term(NameSpans.boundTerm(index, id)), index));
      for (MemberKind kind : kindsWithTexts()) {
        doubt(store.term(Keys.memberNameTerm(kind, BoundName.of(id).bytes())), kind);
      }
    }
    all.addAll(added);
    if (!containers.isEmpty()) {
      ofDangling(containers);
    }
    if (!all.isEmpty()) {
      ofStraysAndUrls(all, !containers.isEmpty());
    }
  }

  /**
   * For the values that have its name as text, or wait for it.
   *
   * @param bound gets the entries whose bound values may show otherwise now
   * @param containers gets its RDNs, if no index lists what may lie below it
   */
  private void ofName(long id, boolean hasMoved, Set<Long> bound, Set<String> containers) {
    NameSpans spans = new NameSpans(store).addFormer(id);
    Stream.of(places.of(id), places.initial(id))
        .filter(at -> !at.rdn().isEmpty())
        .forEach(at -> spans.add(Rdn.of(at.rdn()).normalized()));
    if (places.state(id).name() instanceof Name written) {
      spans.add(written.normalizedRdn());
    }
    // What lies below a deleted entry passes to the next of its name, and so on.
    FormerNames former = new FormerNames(store);
    Set<Long> reached = new HashSet<>(hasMoved ? Set.of(id) : Set.of());
    for (int known = -1; known < spans.rdns().size(); ) {
      known = spans.rdns().size();
      for (byte[] rdn : spans.rdns()) {
        for (long namesake : former.deletedAs(rdn, Integer.MAX_VALUE)) {
          if (namesake != id && reached.add(namesake)) {
            spans.addFormer(namesake);
          }
        }
      }
    }
    ofTexts(spans);
    bound.addAll(reached);
    List<String> rdns = spans.rdns().stream().map(rdn -> new String(rdn, ISO_8859_1)).toList();
    if (!reached.isEmpty()
        && (rdns.stream().anyMatch(UpperRdns::isUnit)
            || reached.stream().anyMatch(places::isContainer))) {
      containers.addAll(rdns);
    }
  }

  private void ofTexts(NameSpans spans) {
    List<byte[]> below = spans.rdns().stream().map(UpperRdns::below).toList();
    for (Index index : indexes) {
      Ids found = new Ids();
      var _ = spans.collect(index, found, Integer.MAX_VALUE);
      below.forEach(value -> found.addAll(store.term(Keys.term(index.number(), value))));
      doubt(found.sorted(), index);
    }
    for (MemberKind kind : kindsWithTexts()) {
      Ids found = new Ids();
      var _ = spans.collect(kind, found, Integer.MAX_VALUE);
      below.forEach(value -> found.addAll(store.term(Keys.memberNameTerm(kind, value))));
      doubt(found.sorted(), kind);
    }
  }

  private void ofLinks(long id) {
    for (MemberLink link : places.state(id).links()) {
      if (link.kind().namesEntries() && (link.present() || !settling.covers(link.stamp()))) {
        doubtMember(beliefs.of(link.group(), link.kind().attribute()), id);
      }
    }
  }

  /** The copy may have it under any of its names. */
  void doubtMember(Belief members, long id) {
    List<Dn> names = places.possibleDns(id, MOST_NAMES);
    if (names.size() == MOST_NAMES
        || (names.stream()
                .anyMatch(dn ->
                    !Objects.equals(dn, places.dnInValues(id))
                        && !Objects.equals(dn, places.initialDn(id)))
            && rights.mayMisjudgeNamesOf(id))) {
      members.doubt();
    } else {
      names.forEach(dn -> members.doubt(Values.of(dn, id)));
    }
  }

  /** A consumer's full read may have had the edit's values under other names than the log's. */
  void doubtOtherNames(Belief belief, Attr attr, LogEdit edit) {
    boolean isLinked = DerivedAttributes.memberKind(attr) != null;
    for (LogEdit.Value value :
        edit.verb() == LogEdit.Verb.REPLACE ? List.<LogEdit.Value>of() : edit.values()) {
      boolean names = value.entry() != EntryId.NONE;
      if (isLinked && names && !Values.hasUid(attr.type(), value.bytes())) {
        doubtMember(belief, value.entry());
      } else if (names && places.possibleDns(value.entry(), 2).size() > 1) {
        belief.doubt();
      } else if (!isLinked && edit.verb() == LogEdit.Verb.DELETE) {
        // No index will lead here from a rename that is numbered later.
        belief.doubt();
      }
    }
  }

  /** For the values that name no entry, which takes a pass over the indexes of names. */
  private void ofDangling(Set<String> containers) {
    List<String> pieces =
        Stream.concat(containers.stream(), Stream.of(EntryId.RDN_TYPE))
            .map(rdn -> "," + rdn)
            .toList();
    Predicate<String> hasPiece = name -> pieces.stream().anyMatch(name::contains);
    Map<String, Boolean> byParent = new HashMap<>();
    Predicate<String> mayLieBelow =
        value ->
            hasPiece.test(value)
                || (value.contains(",")
                    && byParent.computeIfAbsent(
                        value.substring(value.indexOf(',')),
                        parent ->
                            !(shownBelow(parent) instanceof String now) || hasPiece.test(now)));
    indexes.forEach(index -> doubt(holders(Keys.index(index.number()), mayLieBelow), index));
    kindsWithTexts()
        .forEach(kind -> doubt(holders(Keys.memberNamePrefix(kind), mayLieBelow), kind));
  }

  /** The name that a text below that parent shows now, as a key has it. Null if that is unknown. */
  private @Nullable String shownBelow(String commaAndParent) {
    byte[] text = ("cn=nobody" + commaAndParent).getBytes(ISO_8859_1);
    return new NameResolver(new EntryFinder(directory.published())).resolve(text)
                instanceof Referent now
            && Dn.parseOrNull(now.shown()) instanceof Dn dn
        ? new String(dn.normalized().getBytes(UTF_8), ISO_8859_1)
        : null;
  }

  private void ofStraysAndUrls(Set<Long> named, boolean reachesAny) {
    for (byte[] term : StrayReferences.terms(store, directory.schema())) {
      for (long id : store.term(term)) {
        doubt(id, attr -> StrayReferences.possibleIn(attr.type()));
      }
    }
    BoundUrls urls = new BoundUrls(new EntryFinder(directory.published()));
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    Cursor groups =
        directory.search(base, Scope.SUBTREE, DynamicGroup.any(directory.schema()), Access.ALL);
    while (!groups.done()) {
      if (groups.next() instanceof Entry group
          && group.state().attribute(BoundUrls.ATTR.name()) instanceof AttributeState held
          && (reachesAny
              || held.values().stream().flatMapToLong(urls::entriesIn).anyMatch(named::contains))) {
        beliefs.of(group.id(), BoundUrls.ATTR).doubt();
      }
    }
  }

  /** The entries with a value under that prefix that passes the test, or that may be cut short. */
  private long[] holders(byte[] prefix, Predicate<String> test) {
    Ids found = new Ids();
    store
        .database()
        .scan(
            Family.INDEX,
            prefix,
            Keys.after(prefix),
            at -> {
              byte[] key = at.key();
              // A byte that ends the value comes before the ID.
              int length = key.length - prefix.length - 1 - Long.BYTES;
              if (key.length > Keys.MAX_TERM_VALUE_BYTES + Long.BYTES
                  || test.test(new String(key, prefix.length, length, ISO_8859_1))) {
                found.add(Keys.numberAt(key, key.length - Long.BYTES));
              }
              return true;
            });
    return found.sorted();
  }

  private List<MemberKind> kindsWithTexts() {
    return directory.published().anyDanglingName() ? MemberKind.OF_ENTRIES : List.of();
  }

  private void doubt(long[] groups, MemberKind kind) {
    Arrays.stream(groups).forEach(group -> beliefs.of(group, kind.attribute()).doubt());
  }

  private void doubt(long[] ids, Index index) {
    if (!index.ready()) {
      throw new Unlistable("an entry has moved while " + index.attribute() + " had no index");
    }
    for (long id : ids) {
      doubt(id, attr -> attr.type().key().equals(index.attribute()));
    }
  }

  private void doubt(long id, Predicate<Attr> wanted) {
    places.state(id).attributes().stream()
        .map(held -> directory.schema().attr(held.name()))
        .filter(wanted)
        .forEach(attr -> beliefs.of(id, attr).doubt());
  }
}
