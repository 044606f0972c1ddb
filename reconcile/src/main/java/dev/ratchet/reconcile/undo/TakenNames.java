package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NameSpans;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.JointPart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a void add or rename has done to others by giving an entry a name. It may have taken that
 * from a rival, and has bound the values that waited for it. Safe for any thread, once all void
 * events are noted.
 */
final class TakenNames {
  /** An entry that has a value, and the entry that the value has come to stand for. */
  private record Reference(long holder, long target) {}

  private final Directory directory;
  private final PublishedState published;
  private final FormerNames formerNames;

  /** The first void change to write a reference, and the forms in which it found that. */
  private record FirstWrite(Stamp stamp, List<byte[]> found) {}

  /** Those that void changes wrote while they were kept as names. */
  private final Map<Reference, FirstWrite> voidValues = new HashMap<>();

  /** By entry, the dynamic groups whose URLs name it. Null until it is needed. */
  private @Nullable Map<Long, Ids> urlHolders;

  /** The void claims of the names that are in conflict. */
  private final Map<Name, List<Stamp>> contested = new HashMap<>();

  TakenNames(Directory directory) {
    this.directory = directory;
    published = directory.published();
    formerNames = new FormerNames(published.store());
  }

  void noteValues(Event event) {
    Map<Reference, List<byte[]>> written = new HashMap<>(0);
    NameResolver resolver = new NameResolver(new EntryFinder(published));
    for (ValueChange change : UndoSpan.isOfUndo(event) ? List.<ValueChange>of() : event.values()) {
      Meanings meanings =
          new Meanings(directory.schema().attr(change.attribute()).type(), directory);
      BiConsumer<List<byte[]>, Boolean> note =
          (values, isFound) ->
              values.stream()
                  .flatMap(value -> meanings.namesIn(value).stream())
                  .filter(form -> !BoundName.isEntry(form))
                  .forEach(form ->
                      written
                          .computeIfAbsent(
                              new Reference(event.entry(), resolver.idOf(form)),
                              _ -> new ArrayList<>(0))
                          .addAll(isFound ? List.of(form) : List.of()));
      if (meanings.hasStoredForms()) {
        note.accept(change.before(), true);
        note.accept(change.addedAgain(), true);
        note.accept(change.after(), false);
      }
    }
    written.forEach((reference, found) ->
        voidValues.merge(
            reference,
            new FirstWrite(event.stamp(), found),
            (one, other) -> one.stamp.beats(other.stamp) ? other : one));
  }

  void noteClaim(Event event) {
    if (event.newName() instanceof Name name
        && !UndoSpan.isOfUndo(event)
        && claimants(name).anyMatch(Entry::conflicted)) {
      contested.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(event.stamp());
    }
  }

  private Stream<Entry> claimants(Name name) {
    return published.tree().names().claimants(name.parent(), Rdn.of(name.rdn())).stream()
        .flatMap(row -> Stream.ofNullable(directory.get(row.id())));
  }

  /** The entries that would have their names, but for a void claim. */
  Set<Long> losers() {
    Set<Long> losers = new HashSet<>();
    contested.forEach((name, claims) ->
        claimants(name)
            .filter(entry -> !claims.contains(entry.nameStamp()))
            .max(Comparator.comparing(Entry::nameStamp))
            .filter(entry -> claims.stream().anyMatch(claim -> hasBeaten(claim, entry)))
            .ifPresent(entry -> losers.add(entry.id())));
    return losers;
  }

  /** If the name was given up in between, the entry had lost it to another already. */
  private boolean hasBeaten(Stamp claim, Entry rival) {
    return rival.conflicted()
        && claim.beats(rival.nameStamp())
        && LongStream.of(formerNames.versions(rival.name().parent(), rival.name().normalizedRdn()))
            .noneMatch(end -> rival.nameStamp().version() < end && end < claim.version());
  }

  /**
   * Says where others' values name the entry only since a void change gave it the name that they
   * waited for. No write can make them wait as they did.
   */
  List<String> boundValues(Subject subject) {
    Entry entry = subject.entry();
    EntryEvents events = subject.past().events;
    boolean goes = subject.past().life.isAdded() || subject.fate() == JointPart.Fate.GOES;
    Set<String> found = new TreeSet<>();
    for (Event event : events.all()) {
      if (event.newName() instanceof Name name
          && subject.past().isConcerned(event)
          && events.isVoid(event)
          && !UndoSpan.isOfUndo(event)
          && (goes || !hasOtherClaim(subject, name))) {
        collect(entry, subject.tombstone() != null, name.normalizedRdn(), name, found);
        if (!goes && subject.tombstone() == null) {
          collectUrls(entry, name, found);
        }
        if (!goes && subject.tombstone() == null && entry.hasChildren()) {
          Cursor below = directory.search(entry, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
          while (!below.done()) {
            if (below.next() instanceof Entry child && child.id() != entry.id()) {
              collect(child, false, child.name().normalizedRdn(), name, found);
              collectUrls(child, name, found);
            }
          }
        }
      }
    }
    return List.copyOf(found);
  }

  /** Whether it has had that name by an import, by its add, or by a change that counts. */
  private static boolean hasOtherClaim(Subject subject, Name name) {
    EntryEvents events = subject.past().events;
    List<Event> namings = events.all().stream().filter(it -> it.newName() != null).toList();
    return Stream.concat(
            Stream.ofNullable(namings.getFirst().oldName()),
            namings.stream()
                .filter(it -> it.kind() == Event.Kind.ADD || !events.isVoid(it))
                .map(Event::newName))
        .anyMatch(other ->
            other != null
                && other.parent() == name.parent()
                && other.normalizedRdn().equals(name.normalizedRdn()));
  }

  /**
   * Of the values that begin with {@code rdn}. The name is the entry's, or that of one above it.
   */
  private void collect(Entry entry, boolean isDeleted, String rdn, Name name, Set<String> found) {
    NameSpans spans = new NameSpans(published.store()).add(rdn);
    Dn dn = new RecycleBin(directory).nameOf(name.parent()).child(Rdn.of(name.rdn()));
    byte[] written = dn.toString().getBytes(UTF_8);
    BiConsumer<Entry, Attr> note =
        (holder, attr) -> {
          // One that has ended with its entry may have been written anew.
          if (!isDeleted
              || !holder.hasValue(
                  new Filter.Equal(attr, written, attr.type().normalize(written), dn))) {
            found.add(attr + " of " + holder.dn());
          }
        };
    for (Index index : published.catalog().ofNames()) {
      Ids holders = new Ids();
      var _ = spans.collect(index, holders, Integer.MAX_VALUE);
      Attr attr = directory.schema().attr(index.attribute());
      others(holders, name, entry)
          .filter(holder -> anyWaited(attr, Subject.stored(holder, attr), name, entry))
          .forEach(holder -> note.accept(holder, attr));
    }
    for (MemberKind kind :
        published.anyDanglingName() ? MemberKind.OF_ENTRIES : List.<MemberKind>of()) {
      Ids holders = new Ids();
      var _ = spans.collect(kind, holders, Integer.MAX_VALUE);
      Attr attr = directory.schema().attr(kind.attribute());
      others(holders, name, entry)
          .filter(group ->
              isDeleted
                  ? Members.namedEvenIfDeleted(published, group, kind).contains(entry.id())
                  : anyWaited(
                      attr, Members.textsWithin(published, group.id(), kind, spans), name, entry))
          .forEach(group -> note.accept(group, attr));
    }
  }

  /** A URL follows its entry through a rename, but waits again after a delete. */
  private void collectUrls(Entry entry, Name name, Set<String> found) {
    Attr attr = BoundUrls.ATTR;
    others(urlHoldersOf(entry.id()), name, entry)
        .filter(group -> anyWaited(attr, Subject.stored(group, attr), name, entry))
        .forEach(group -> found.add(attr + " of " + group.dn()));
  }

  private synchronized Ids urlHoldersOf(long entry) {
    if (urlHolders == null) {
      urlHolders = new HashMap<>();
      BoundUrls urls = new BoundUrls(new EntryFinder(published));
      Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
      Cursor all =
          directory.search(base, Scope.SUBTREE, new Filter.Present(BoundUrls.ATTR), Access.ALL);
      while (!all.done()) {
        if (all.next() instanceof Entry group) {
          for (long named :
              Subject.stored(group, BoundUrls.ATTR).stream()
                  .flatMapToLong(urls::entriesIn)
                  .toArray()) {
            urlHolders.computeIfAbsent(named, _ -> new Ids()).add(group.id());
          }
        }
      }
    }
    return urlHolders.get(entry) instanceof Ids ids ? new Ids().addAll(ids.toArray()) : new Ids();
  }

  /** Leaves out those whose values only a void change has made wait. They go with the undo. */
  private Stream<Entry> others(Ids holders, Name name, Entry target) {
    return LongStream.of(holders.sorted())
        .filter(id ->
            !(voidValues.get(new Reference(id, target.id())) instanceof FirstWrite first)
                || first.found.stream().anyMatch(form -> waited(form, name, target)))
        .boxed()
        .flatMap(id -> Stream.ofNullable(Subject.evenIfDeleted(directory, id)));
  }

  private boolean anyWaited(Attr attr, List<byte[]> values, Name name, Entry entry) {
    Meanings meanings = new Meanings(attr.type(), directory);
    return values.stream()
        .flatMap(value -> meanings.namesIn(value).stream())
        .anyMatch(form -> waited(form, name, entry));
  }

  /** An entry that was only moved had the same RDN before, below another parent. */
  private boolean waited(byte[] stored, Name name, Entry entry) {
    NameResolver resolver = new NameResolver(new EntryFinder(published));
    if (!(Dn.parseOrNull(stored) instanceof Dn dn) || resolver.idOf(stored) != entry.id()) {
      return false;
    }
    for (Dn at = dn; !at.isRoot(); at = at.parent()) {
      if (at.rdn().normalized().equals(name.normalizedRdn())) {
        long parent = resolver.idOf(at.parent().toString().getBytes(UTF_8));
        long named = resolver.idOf(at.toString().getBytes(UTF_8));
        return parent == name.parent()
            || formerNames.firstOfEachName(named).stream()
                .noneMatch(former -> former.name().parent() == parent);
      }
    }
    return false;
  }
}
