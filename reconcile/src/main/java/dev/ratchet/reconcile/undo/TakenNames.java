package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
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
import dev.ratchet.history.EventText;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.JointPart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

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
  private final EventText text;

  /** Those that void changes wrote before their entries had the names. They go with the undo. */
  private final Set<Reference> voidValues = new HashSet<>();

  /** The void claims of the names that are in conflict. */
  private final Map<Name, List<Stamp>> contested = new HashMap<>();

  TakenNames(Directory directory) {
    this.directory = directory;
    published = directory.published();
    formerNames = new FormerNames(published.store());
    text = new EventText(directory);
  }

  void noteValues(Event event) {
    for (ValueChange change : event.values()) {
      AttributeType type = directory.schema().attr(change.attribute()).type();
      if (type.holdsNames() && !UndoSpan.isOfUndo(event)) {
        Set<ByteBuffer> found =
            change.before().stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
        change.after().stream()
            .filter(value -> !BoundName.isEntry(value) && !found.contains(ByteBuffer.wrap(value)))
            .forEach(
                value -> voidValues.add(new Reference(event.entry(), text.entryIn(type, value))));
      }
    }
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
        if (!goes && subject.tombstone() == null && entry.hasChildren()) {
          Cursor below = directory.search(entry, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
          while (!below.done()) {
            if (below.next() instanceof Entry child && child.id() != entry.id()) {
              collect(child, false, child.name().normalizedRdn(), name, found);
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
      others(holders, entry)
          .filter(holder ->
              Subject.stored(holder, attr).stream().anyMatch(value -> waited(value, name, entry)))
          .forEach(holder -> note.accept(holder, attr));
    }
    for (MemberKind kind :
        published.anyDanglingName() ? MemberKind.OF_ENTRIES : List.<MemberKind>of()) {
      Ids holders = new Ids();
      var _ = spans.collect(kind, holders, Integer.MAX_VALUE);
      Attr attr = directory.schema().attr(kind.attribute());
      others(holders, entry)
          .filter(group ->
              isDeleted
                  ? Members.namedEvenIfDeleted(published, group, kind).contains(entry.id())
                  : group.memberTexts(kind, attr.type().normalize(entry.dnBytes()), entry).stream()
                      .anyMatch(member -> waited(member.value(), name, entry)))
          .forEach(group -> note.accept(group, attr));
    }
  }

  private Stream<Entry> others(Ids holders, Entry target) {
    return LongStream.of(holders.sorted())
        .filter(id -> !voidValues.contains(new Reference(id, target.id())))
        .boxed()
        .flatMap(id -> Stream.ofNullable(directory.get(id)));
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
