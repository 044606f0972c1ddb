package dev.ratchet.changelog;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the items of one cut. It plays the events on an imagined copy, compares what they touch
 * with the directory, and adds a record for each <em>outcome</em> that no event tells.
 */
final class Cutter {
  /** Beyond this many, reading the whole directory again is the lesser load. */
  private static final int MAX_ENTRIES = 200_000;

  /** A DN, and the entry that it lies directly below. */
  private record Where(String dn, long parent) {}

  private final Directory directory;
  private final HistoryStore store;
  private final Frontier before;
  private final Frontier after;
  private final Backlog backlog;
  private final Referrers referrers;
  private final long nowMillis;
  private final Places places;
  private final Values values;
  private final Views views;
  private final Beliefs beliefs;
  private final Set<Long> displaced;
  private final RightsChanges rights;
  private final List<Item> items = new ArrayList<>();

  private final Set<Long> reached = new HashSet<>();

  /** The name under which the copy has last heard of each entry. */
  private final Map<Long, Where> told = new HashMap<>();

  /** The entries that values may have named, and that have moved, gone or come back. */
  private final Set<Long> moved = new LinkedHashSet<>();

  private final Set<Long> renamed = new LinkedHashSet<>();

  /** Those whose winning rename has been played. */
  private final Set<Long> named = new HashSet<>();

  private boolean hadOrphans;

  Cutter(
      Configuration configuration,
      History history,
      Frontier before,
      Backlog backlog,
      Settling settling,
      long nowMillis) {
    store = history.store();
    this.before = before;
    this.backlog = backlog;
    this.nowMillis = nowMillis;
    directory = configuration.directory();
    after = before.plus(new Frontier(backlog.heads(), Map.of(), Set.of()));
    places = new Places(directory, history, before, after, settling);
    values = new Values(directory, places, new EventText(directory));
    views = new Views(directory, places);
    beliefs = new Beliefs(directory.schema());
    displaced = places.displaced();
    rights = new RightsChanges(configuration, places, values);
    referrers = new Referrers(directory, places, beliefs, settling, rights);
  }

  /** Its frontier is a step. */
  Cut.Body make() {
    Set<Long> placed = new LinkedHashSet<>();
    backlog.events().stream()
        .filter(event -> event.kind() != Event.Kind.MODIFY)
        .forEach(event -> placed.add(event.entry()));
    // A loser leaves its name before the winner comes, and an orphan before its parent goes.
    displaced.stream().filter(id -> !placed.contains(id)).forEach(this::settle);
    for (int from = 0, to; from < backlog.events().size(); from = to) {
      Stamp change = backlog.events().get(from).stamp();
      to = from + 1;
      while (to < backlog.events().size() && backlog.events().get(to).stamp().equals(change)) {
        to++;
      }
      inTreeOrder(backlog.events().subList(from, to)).forEach(this::play);
    }
    placed.addAll(displaced);
    placed.addAll(before.exceptions().keySet());
    placed.stream()
        .sorted(Comparator.comparing(id -> id == EntryId.LOST_AND_FOUND))
        .forEach(this::settle);
    if (hadOrphans && !places.has(EntryId.LOST_AND_FOUND)) {
      delete(EntryId.LOST_AND_FOUND, nowMillis);
    }
    carryDescendants();
    doubtReferrers();
    correctValues();
    rights.record(nowMillis).map(Item::whole).ifPresent(this::push);
    long scopes = rights.scopes();
    items.replaceAll(item -> item.under(scopes));
    return new Cut.Body(places.exceptionsAmong(placed, backlog.heads()), items);
  }

  /** Children are deleted before their parents, and come back after them. */
  private List<Event> inTreeOrder(List<Event> ofOneChange) {
    return ofOneChange.size() == 1
        ? ofOneChange
        : ofOneChange.stream()
            .sorted(
                Comparator.comparingInt(event -> {
                  int depth = places.dn(event.entry()) instanceof Dn dn ? dn.size() : 0;
                  return event.kind() == Event.Kind.DELETE ? -depth : depth;
                }))
            .toList();
  }

  private void play(Event event) {
    long id = event.entry();
    long millis = event.stamp().timeMillis();
    if (id == EntryId.SCHEMA) {
      new Definitions(directory, beliefs).take(event);
    }
    noteIfOrphan(id);
    switch (event.kind()) {
      case ADD -> {
        arrive(id, standingFor(id, Objects.requireNonNull(event.newName())));
        edit(LogRecord.Kind.ADD, event);
      }
      case MODIFY -> edit(LogRecord.Kind.MODIFY, event);
      case RENAME -> rename(event);
      case DELETE -> {
        // The directory counts a large tree as deleted before each entry's event has come.
        if (places.of(id).live() || !places.changed().contains(id)) {
          delete(id, millis);
        }
      }
      case UNDELETE -> {
        if (new PastEntries(directory).liveOrDeleted(id) instanceof Entry entry) {
          Standing back = places.of(id).living(true);
          add(entry, event.newName() instanceof Name name ? standingFor(id, name) : back, millis);
          retellBelow(id, true, millis);
        }
      }
      case MEMBERSHIP, UNDO, CUT -> {}
    }
    noteIfOrphan(id);
    rights.take(event);
  }

  /** A full read may have found it so, though the directory no longer shows that. */
  private void noteIfOrphan(long id) {
    long parent = places.of(id).parent();
    if (parent != EntryId.BASE
        && parent != EntryId.LOST_AND_FOUND
        && places.has(id)
        && !places.of(parent).live()) {
      mayHaveBeenOrphan(id);
    }
  }

  private void mayHaveBeenOrphan(long id) {
    places.mayHaveStood(id, new Standing(EntryId.LOST_AND_FOUND, places.of(id).rdn(), true));
    moved.add(id);
    hadOrphans = true;
  }

  /**
   * An entry that the copy has under the name that another now leaves may have shown as a loser.
   */
  private void retellNamesake(long leaver, Standing left, long millis) {
    if (places.dn(left.parent()) instanceof Dn parent
        && directory.get(parent.child(Rdn.of(left.rdn()))) instanceof Entry rival
        && rival.id() != leaver
        && places.has(rival.id())
        && Objects.equals(places.dn(rival.id()), rival.dn())) {
      String marked = Place.markedRdn(rival.name().rdn(), rival.uuid()).toString();
      places.mayHaveStood(rival.id(), new Standing(left.parent(), marked, true));
      retell(rival, millis);
    }
  }

  /**
   * The copy has kept these, but a full read may have missed them or found them elsewhere: a large
   * delete hides them before their own events come, and any other makes them orphans.
   */
  private void retellBelow(long parent, boolean wasDeleted, long millis) {
    for (long id : directory.children(parent, MAX_ENTRIES + 1)) {
      if (places.has(id)
          && places.of(id).parent() == parent
          && directory.get(id) instanceof Entry entry) {
        if (wasDeleted) {
          mayHaveBeenOrphan(id);
        }
        retell(entry, millis);
      }
    }
  }

  /** An add replaces whatever the copy has. */
  private void retell(Entry entry, long millis) {
    add(entry, places.of(entry.id()), millis);
    retellBelow(entry.id(), false, millis);
  }

  /** A name that a conflict has taken from it never shows. */
  private Standing standingFor(long id, Name given) {
    return displaced.contains(id)
            && directory.get(id) instanceof Entry entry
            && entry.name().equals(given)
        ? Standing.shown(entry)
        : Standing.of(given, true);
  }

  private void edit(LogRecord.Kind kind, Event event) {
    long id = event.entry();
    if (!places.has(id)) {
      return;
    } else if (kind == LogRecord.Kind.ADD) {
      beliefs.add(id, List.of());
    } else {
      carry(id, event.stamp().timeMillis());
    }
    List<LogEdit> own = new ArrayList<>();
    List<LogEdit> all = new ArrayList<>();
    for (ValueChange change : event.values()) {
      Attr attr = directory.schema().attr(change.attribute());
      AttributeType type = attr.type();
      if (attr.view() != null) {
        own.add(LogEdit.none(change.attribute()));
      } else if (LogEdit.covers(type)) {
        boolean shows = Values.needShowing(type, change);
        Function<byte[], LogEdit.Value> shown =
            shows ? value -> values.ofStored(type, value) : LogEdit.Value::plain;
        List<LogEdit> edits = LogEdit.of(change, shown);
        all.addAll(edits);
        own.addAll(shows ? edits : List.of());
        // They changed nothing where they were made, but may beat another server's edits.
        Stream.concat(change.addedAgain().stream(), change.removedAgain().stream())
            .forEach(value -> beliefs.of(id, attr).doubt(shown.apply(value)));
        if (type.equals(Types.MEMBER_END)) {
          doubtMembers(id, change);
        } else if (shows && kind != LogRecord.Kind.ADD) {
          edits.forEach(edit -> referrers.doubtOtherNames(beliefs.of(id, attr), attr, edit));
        }
      }
    }
    List<LogEdit> ofViews = views.after(event, doubtViews(event), values);
    all.addAll(ofViews);
    beliefs.take(id, LogEdit.asSent(all, directory.schema()));
    own.addAll(ofViews);
    Stamp stamp = event.stamp();
    LogRecord record = record(kind, id, stamp.timeMillis(), where(id).dn, null, own);
    push(new Item(record, stamp.origin(), stamp.originUsn()));
  }

  private List<Attr> doubtViews(Event event) {
    List<Attr> touched = views.touchedBy(event);
    touched.forEach(view -> beliefs.of(event.entry(), view).doubt());
    return touched;
  }

  /** An end that comes or goes can take a member with it, or bring one back. */
  private void doubtMembers(long group, ValueChange ends) {
    values
        .membersIn(ends)
        .forEach(member -> {
          for (MemberKind kind : MemberKind.OF_ENTRIES) {
            if (member.state().link(group, kind) != null) {
              referrers.doubtMember(beliefs.of(group, kind.attribute()), member.id());
            }
          }
        });
    beliefs.of(group, Types.MEMBER_END.attr()).doubt();
  }

  private void rename(Event event) {
    long id = event.entry();
    Stamp winner = places.state(id).givenStamp();
    Standing from = places.of(id);
    Name name = Objects.requireNonNull(event.newName());
    Standing to = standingFor(id, name);
    Name oldName = Objects.requireNonNull(event.oldName());
    Rdn oldRdn = Rdn.of(oldName.rdn());
    boolean loses = before.covers(winner) || named.contains(id);
    if (winner.origin().equals(event.stamp().origin())
        && winner.originUsn() == event.stamp().originUsn()) {
      named.add(id);
    }
    if (!loses && places.has(id)) {
      boolean removes = event.values().stream().anyMatch(change -> removesPartOf(oldRdn, change));
      move(id, to, removes, event.stamp().timeMillis());
    } else if (!loses) {
      places.put(id, to.living(from.live()));
      renamed.add(id);
    } else {
      // It has still taken the values that waited for that name.
      moved.add(id);
    }
    if (loses || !places.has(id)) {
      retellNamesake(id, Standing.of(name, true), event.stamp().timeMillis());
    }
    boolean isPlain =
        !loses && to.equals(Standing.of(name, true)) && from.equals(Standing.of(oldName, true));
    for (ValueChange change : event.values()) {
      if (!isPlain || !isOfNames(change, oldRdn, Rdn.of(name.rdn()))) {
        beliefs.of(id, change.attribute()).doubt();
      }
    }
    if (!isPlain) {
      doubtNaming(id, from, to);
    }
    var _ = doubtViews(event);
  }

  /** Whether a modrdn tells all of it. */
  private boolean isOfNames(ValueChange change, Rdn from, Rdn to) {
    return !(change.before().isEmpty() && change.after().isEmpty())
        && change.before().stream().allMatch(value -> isPartOf(from, change, value))
        && change.after().stream()
            .allMatch(value -> isPartOf(from, change, value) || isPartOf(to, change, value));
  }

  private boolean removesPartOf(Rdn rdn, ValueChange change) {
    return change.before().stream().anyMatch(value -> isPartOf(rdn, change, value));
  }

  private boolean isPartOf(Rdn rdn, ValueChange change, byte[] value) {
    Attr attr = directory.schema().attr(change.attribute());
    return !attr.hasOptions() && NamedValues.isPartOf(rdn, attr.type(), value);
  }

  private void move(long id, Standing to, boolean removesValues, long millis) {
    carry(id, millis);
    Standing from = places.of(id);
    Where old = where(id);
    places.put(id, to);
    if (places.dn(id) == null) {
      places.put(id, from);
      delete(id, millis);
      places.put(id, to);
      return;
    }
    LogRecord.Kind kind =
        removesValues ? LogRecord.Kind.RENAME : LogRecord.Kind.RENAME_KEEPING_VALUES;
    push(Item.whole(record(kind, id, millis, old.dn, where(id).dn, List.of())));
    name(id, from, removesValues ? LogEdit.Verb.DELETE : LogEdit.Verb.ADD);
    name(id, to, LogEdit.Verb.ADD);
    moved.add(id);
    renamed.add(id);
    retellNamesake(id, from, millis);
  }

  private void name(long id, Standing at, LogEdit.Verb verb) {
    for (Rdn.Ava ava : Rdn.of(at.rdn()).avas()) {
      beliefs.take(
          id,
          List.of(new LogEdit(verb, ava.type().name(), List.of(LogEdit.Value.plain(ava.value())))));
    }
  }

  private void doubtNaming(long id, Standing from, Standing to) {
    Stream.of(from, to)
        .filter(at -> !at.rdn().isEmpty())
        .flatMap(at -> Rdn.of(at.rdn()).avas().stream())
        .forEach(ava -> beliefs.of(id, ava.type().name()).doubt());
  }

  private void delete(long id, long millis) {
    // Nothing tells where a purged entry lay.
    var _ = places.uuid(id);
    carry(id, millis);
    if (places.dn(id) != null) {
      push(Item.whole(record(LogRecord.Kind.DELETE, id, millis, where(id).dn, null, List.of())));
    }
    moved.add(id);
    Standing from = places.of(id);
    places.put(id, from.living(false));
    if (from.live()) {
      retellNamesake(id, from, millis);
    }
    rights.comesOrGoes(id);
  }

  /** The copy may have values that name it otherwise, from before it had the entry. */
  private void arrive(long id, Standing at) {
    if (!places.of(id).living(true).equals(at)) {
      renamed.add(id);
    }
    places.put(id, at);
  }

  private void add(Entry entry, Standing at, long millis) {
    long id = entry.id();
    arrive(id, at);
    rights.comesOrGoes(id);
    if (places.has(id)) {
      List<LogEdit> edits = values.of(entry);
      pushRead(LogRecord.Kind.ADD, entry, millis, edits);
      beliefs.add(id, edits);
    }
    moved.add(id);
  }

  /** Puts the entry where the directory shows it, unless a later cut will. */
  private void settle(long id) {
    Entry entry = directory.getEvenIfHidden(id);
    if (places.movesLater(id) || (entry != null && !places.state(id).live())) {
      return;
    }
    Standing from = places.of(id);
    if (entry == null) {
      // It may have been deleted only since its state was read.
      if (from.live() && (id == EntryId.LOST_AND_FOUND || !places.state(id).live())) {
        delete(id, nowMillis);
      }
    } else if (!from.equals(Standing.shown(entry))) {
      Standing to = Standing.shown(entry);
      if (places.has(id)) {
        move(id, to, true, nowMillis);
        doubtNaming(id, from, to);
      } else {
        add(entry, to, nowMillis);
      }
    }
  }

  /** A consumer that goes by entryUUID must hear of each new name. */
  private void carryDescendants() {
    Set<Long> below = new LinkedHashSet<>();
    addDescendants(renamed, below);
    if (renamed.stream().anyMatch(places::isContainer)) {
      Set<Long> movers = new LinkedHashSet<>(places.changed());
      // The copy may have them below a renamed entry, though the directory no longer does.
      store
          .heads()
          .forEach((run, head) ->
              store.read(
                  run,
                  after.head(run),
                  head,
                  event -> {
                    if (event.kind() == Event.Kind.RENAME || event.kind() == Event.Kind.DELETE) {
                      movers.add(event.entry());
                    }
                    return true;
                  }));
      addDescendants(movers.stream().filter(id -> places.isAtOrBelow(id, renamed)).toList(), below);
      below.addAll(movers);
    }
    for (long id : below) {
      carry(id, nowMillis);
      // The copy may have values that name an entry which it is yet to get.
      if (places.isAtOrBelow(id, renamed)) {
        moved.add(id);
      }
    }
  }

  private void addDescendants(Collection<Long> tops, Set<Long> below) {
    ArrayDeque<Long> parents = new ArrayDeque<>(tops);
    while (parents.poll() instanceof Long parent) {
      for (long child : directory.children(parent, MAX_ENTRIES + 1)) {
        if (below.add(child)) {
          parents.add(child);
        }
      }
      requireFew(below.size());
    }
  }

  /** Tells of the name that a rename above the entry has given it, before any record uses that. */
  private void carry(long id, long millis) {
    if (renamed.isEmpty() || !places.has(id)) {
      return;
    }
    Where known =
        told.containsKey(id) || !(places.initialDn(id) instanceof Dn dn)
            ? told.get(id)
            : new Where(dn.toString(), places.initial(id).parent());
    if (known != null && !known.equals(where(id))) {
      LogRecord.Kind kind = LogRecord.Kind.RENAME_KEEPING_VALUES;
      push(Item.whole(record(kind, id, millis, known.dn, where(id).dn, List.of())));
      moved.add(id);
    }
  }

  private void doubtReferrers() {
    moved.addAll(renamed);
    Set<Long> added = new HashSet<>(places.changed());
    added.removeIf(id -> moved.contains(id) || !places.of(id).live());
    referrers.doubt(added, moved);
  }

  private void correctValues() {
    for (long id : beliefs.entries()) {
      if (places.has(id) && directory.getEvenIfHidden(id) instanceof Entry entry) {
        List<LogEdit> edits = beliefs.corrections(entry, values, after);
        if (!edits.isEmpty()) {
          pushRead(LogRecord.Kind.MODIFY, entry, nowMillis, edits);
        }
      }
    }
  }

  /** For values that are read from the directory, where the entry may have moved on. */
  private void pushRead(LogRecord.Kind kind, Entry entry, long millis, List<LogEdit> edits) {
    String name = where(entry.id()).dn;
    String now = entry.dn().toString();
    boolean hasMoved = !now.equals(name) && entry.isWithin(EntryId.BASE);
    push(Item.whole(record(kind, entry.id(), millis, name, hasMoved ? now : null, edits)));
  }

  private LogRecord record(
      LogRecord.Kind kind,
      long id,
      long millis,
      String name,
      @Nullable String laterName,
      List<LogEdit> edits) {
    if (kind != LogRecord.Kind.MODIFY) {
      told.put(id, where(id));
    }
    if (!kind.edits() && views.arePossibleIn(id)) {
      // Of a view that the entry shows, this is a doubt.
      var _ = beliefs.of(id, View.OWN_NAME.attr(directory.schema()));
    }
    return new LogRecord(
        kind, id, places.uuid(id), millis, name, laterName, edits, LogRecord.UNSETTLED);
  }

  private Where where(long id) {
    return new Where(Objects.requireNonNull(places.dn(id)).toString(), places.of(id).parent());
  }

  private void push(Item item) {
    items.add(item);
    reached.add(item.record().entry());
    requireFew(reached.size());
  }

  private static void requireFew(int count) {
    if (count > MAX_ENTRIES) {
      throw new Unlistable("one change has reached over " + MAX_ENTRIES + " entries", true);
    }
  }
}
