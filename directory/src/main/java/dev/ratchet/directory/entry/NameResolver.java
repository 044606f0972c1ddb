package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.NameClaims;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a client's DN into the value to store, and a stored value into the name to show. No rename
 * or delete edits a value. Where it has no ID, each of its RDNs stands for the first entry to hold
 * that name, which is either in {@link FormerNames} or holds it still. Plain text, from an import
 * or an earlier format, is read in the same way from the top of the tree.
 */
public final class NameResolver {
  private final EntryFinder lookup;
  private final PublishedState published;
  private final FormerNames formerNames;

  public NameResolver(EntryFinder lookup) {
    this.lookup = lookup;
    published = lookup.published();
    formerNames = new FormerNames(published.store());
  }

  public Schema schema() {
    return published.catalog().schema();
  }

  /** The form in which to store a value. One that can name nothing here stays as it is. */
  public byte[] bind(byte[] value) {
    Dn dn = Dn.parseOrNull(value);
    if (dn == null) {
      return value;
    } else if (lookup.entry(dn) instanceof Entry named) {
      return BoundName.of(named.id()).bytes();
    }
    Trail trail = new Trail(dn);
    while (!trail.rest.isEmpty()
        && holder(trail.at, trail.rest.getLast()) instanceof Row row
        && !cutsCycle(row, trail.at)) {
      trail.descend(row.id());
    }
    if (trail.at == EntryId.NONE) {
      return value;
    } else if (trail.rest.isEmpty()
        && entry(trail.at) instanceof Entry doomed
        && doomed.place().hidden()) {
      // The value must wait for the name's next holder, and cannot say so until the name is given
      // up.
      throw new BusyEntryException(BusyEntryException.BEING_DELETED);
    }
    long after = 0;
    if (!trail.rest.isEmpty()) {
      Rdn rdn = trail.rest.getLast();
      after = formerNames.lastVersion(trail.at, rdn.normalized());
      // A conflict's loser may have taken the name, and lost it, with no record of the winner.
      for (FormerNames.Tenure past : tenures(trail.at, rdn, after)) {
        after = Math.max(after, past.since());
      }
      after = Arrays.stream(formerNames.returns(trail.at)).reduce(after, Math::max);
    }
    return new BoundName(trail.at, List.copyOf(trail.rest), after).bytes();
  }

  /**
   * Whether a value named its entry when it was written. Plain text did if the entry, and each one
   * above it, had taken its name by the version {@code written}, which is 0 for an import.
   */
  public boolean isBound(byte[] stored, long written) {
    return BoundName.isEntry(stored)
        || (followed(stored, () -> 0) instanceof Trail trail
            && trail.plain
            && trail.rest.isEmpty()
            && trail.after() <= written);
  }

  /** A form that stands for a live entry, as a value would that is older than the entry's name. */
  public byte @Nullable [] unbound(long id) {
    if (!(entry(id) instanceof Entry named)) {
      return null;
    }
    Name name = named.name();
    long since = named.nameStamp().version();
    long after =
        LongStream.concat(
                Arrays.stream(formerNames.versions(name.parent(), name.normalizedRdn())),
                Arrays.stream(formerNames.returns(name.parent())))
            .filter(version -> version < since)
            .reduce(0, Math::max);
    byte[] form = new BoundName(name.parent(), List.of(Rdn.of(name.rdn())), after).bytes();
    // A rival may have taken the name first.
    return idOf(form) == id ? form : null;
  }

  /** Null if the value's entry is deleted. */
  public @Nullable Referent resolve(byte[] stored) {
    return resolve(stored, () -> 0);
  }

  /** {@code written} is a version up to which the holders of a plain text's name do not count. */
  @Nullable Referent resolve(byte[] stored, LongSupplier written) {
    Trail trail = followed(stored, written);
    if (trail == null) {
      return Referent.literal(stored);
    }
    Entry reached = entry(trail.at);
    Entry named = trail.rest.isEmpty() ? reached : null;
    long id = named == null ? EntryId.NONE : named.id();
    if (named != null && named.place().hidden()) {
      return null;
    } else if (trail.asWritten) {
      return new Referent(stored, stored, id);
    } else if (reached == null) {
      return null;
    } else if (trail.plain
        && !trail.renamed
        && Objects.equals(trail.nameBelow(reached), Dn.parseOrNull(stored))) {
      return new Referent(stored, stored, id);
    } else if (trail.respelled) {
      return new Referent(stored, trail.spelledBelow(reached).toString().getBytes(UTF_8), id);
    } else if (named != null) {
      return new Referent(stored, named.dnBytes(), id);
    }
    return new Referent(stored, trail.nameBelow(reached).toString().getBytes(UTF_8), id);
  }

  /**
   * Whether a value's entry is deleted, so that only an undelete or a rival's name can end that.
   */
  boolean endedWithItsEntry(byte[] stored, long written) {
    return followed(stored, () -> written) instanceof Trail trail
        && trail.rest.isEmpty()
        && !trail.asWritten
        && !trail.provisional
        && entry(trail.at) == null
        && formerNames.returns(trail.at).length == 0
        && formerNames.wasDeleted(trail.at);
  }

  /** The last name of a value's entry if that is deleted, under the present names above it. */
  @Nullable Dn nameOfDeleted(byte[] stored) {
    Trail trail = followed(stored, () -> 0);
    if (trail == null || trail.asWritten || entry(trail.at) != null) {
      return null;
    }
    while (trail.takeNameOfDeleted()) {
      if (entry(trail.at) instanceof Entry reached) {
        return trail.nameBelow(reached);
      }
    }
    return null;
  }

  /**
   * The present name of a value's entry. Once that is deleted, the value stands for whichever entry
   * takes its name next. Null if it is to be read as it was written.
   */
  @Nullable Dn nameOrSuccessor(byte[] stored, LongSupplier written) {
    Trail trail = followed(stored, written);
    if (trail == null || trail.asWritten) {
      return null;
    }
    while (entry(trail.at) == null && trail.takeNameOfDeleted()) {
      trail.follow();
    }
    return entry(trail.at) instanceof Entry reached ? trail.spelledBelow(reached) : null;
  }

  /** The entry that a value has come to stand for, live or deleted, or {@link EntryId#NONE}. */
  public long idOf(byte[] stored) {
    return followed(stored, () -> 0) instanceof Trail trail && trail.rest.isEmpty()
        ? trail.at
        : EntryId.NONE;
  }

  /** Null for plain text, which every server had before any could store another form. */
  @Nullable Binding binding(byte[] stored, Stamp stamp) {
    if (!(BoundName.parse(stored) instanceof BoundName bound)) {
      return null;
    }
    Trail trail = new Trail(bound);
    trail.follow();
    Set<Long> moves = new HashSet<>(trail.orphanedAt);
    for (FormerNames.Tenure tenure : trail.tenures) {
      // An entry that was added under the name has no earlier record.
      if (formerNames.firstOfEachName(tenure.id()).stream()
          .anyMatch(past -> past.version() <= tenure.since())) {
        moves.add(tenure.since());
      }
    }
    List<String> below = trail.rest.stream().map(Rdn::normalized).toList();
    return new Binding(new Binding.Target(trail.at, below), moves, stamp);
  }

  boolean overrules(Binding removal, Binding add) {
    return removal.overrules(add, formerNames);
  }

  /**
   * The forms in which a value waited for its target, on servers that had yet to get the adds of
   * its entry or of those above. A target that was renamed to its name has none.
   */
  List<byte[]> waitingForms(byte[] stored, Binding value) {
    List<byte[]> forms = new ArrayList<>();
    if (followed(stored, () -> 0) instanceof Trail trail) {
      addWaitingForms(value, trail.at, List.copyOf(trail.rest), forms);
    }
    return forms;
  }

  private void addWaitingForms(Binding value, long at, List<Rdn> below, List<byte[]> forms) {
    if (!below.isEmpty()) {
      long[] freed = formerNames.versions(at, below.getLast().normalized());
      List<byte[]> own =
          LongStream.concat(LongStream.of(0), Arrays.stream(freed))
              .mapToObj(after -> new BoundName(at, below, after).bytes())
              .filter(form ->
                  new Binding(value.target(), Set.of(), value.stamp())
                      .equals(binding(form, value.stamp())))
              .toList();
      if (!forms.addAll(own)) {
        return;
      }
    }
    if (!EntryId.isImported(at)) {
      Stream.concat(
              formerNames.firstOfEachName(at).stream().map(FormerNames.Former::name),
              Stream.ofNullable(published.store().row(at)).map(Row::name))
          .distinct()
          .forEach(name -> {
            List<Rdn> longer = new ArrayList<>(below);
            longer.add(Rdn.of(name.rdn()));
            addWaitingForms(value, name.parent(), longer, forms);
          });
    }
  }

  /** Null if the value is no DN. */
  private @Nullable Trail followed(byte[] stored, LongSupplier written) {
    Trail trail =
        BoundName.parse(stored) instanceof BoundName bound
            ? new Trail(bound)
            : Dn.parseOrNull(stored) instanceof Dn dn ? new Trail(dn) : null;
    if (trail != null) {
      trail.written = trail.asWritten ? written : trail.written;
      trail.follow();
    }
    return trail;
  }

  /** LostAndFound comes and goes, and a value must mean the same all the while. */
  private @Nullable Entry entry(long id) {
    return id == EntryId.LOST_AND_FOUND
        ? lookup.entry(published.tree().container())
        : lookup.evenIfHidden(id);
  }

  /** By the name that it was given, or else by the one that a conflict has left it. */
  private @Nullable Row holder(long parent, Rdn rdn) {
    if (parent == EntryId.BASE && rdn.normalized().equals(Tree.LOST_AND_FOUND)) {
      return published.tree().container();
    }
    List<Row> holders = published.tree().names().holders(parent, rdn);
    if (!holders.isEmpty() && parent != EntryId.LOST_AND_FOUND) {
      return holders.getFirst();
    }
    return entry(parent) instanceof Entry above
            && lookup.entry(above.dn().child(rdn)) instanceof Entry shown
        ? shown.row()
        : null;
  }

  /** Such an entry is shown in LostAndFound, though the parent that it was given lives. */
  private boolean cutsCycle(Row holder, long parent) {
    return published.tree().place(holder).parent().id() != parent && entry(parent) != null;
  }

  /**
   * Of a name's winner and losers, and the first that began after a version of those that have
   * ended.
   */
  private List<FormerNames.Tenure> tenures(long parent, Rdn rdn, long after) {
    List<FormerNames.Tenure> all = new ArrayList<>(2);
    // In this order, a rename between the two reads is found by the second.
    for (Row claimant : published.tree().names().claimants(parent, rdn)) {
      FormerNames.Tenure claim = FormerNames.Tenure.of(claimant);
      if (!claimant.marked() || !formerNames.neverHeld(parent, rdn.normalized(), claim)) {
        all.add(claim);
      }
    }
    formerNames.lost(parent, rdn.normalized()).stream()
        .filter(lost -> wasNamed(lost, rdn))
        .forEach(all::add);
    FormerNames.Tenure ended = formerNames.firstBegunAfter(parent, rdn.normalized(), after);
    while (ended != null && !wasNamed(ended, rdn)) {
      ended = formerNames.firstBegunAfter(parent, rdn.normalized(), ended.since());
    }
    if (ended != null) {
      all.add(ended);
    }
    return all;
  }

  /** Former names are listed by their normal form, which may be that of another name too. */
  private boolean wasNamed(FormerNames.Tenure tenure, Rdn rdn) {
    NameClaims names = published.tree().names();
    return !names.sharesKey(rdn)
        || (published.store().row(tenure.id()) instanceof Row row && names.isNamed(row.name(), rdn))
        || formerNames.firstOfEachName(tenure.id()).stream()
            .anyMatch(former -> names.isNamed(former.name(), rdn));
  }

  /** The way from an entry down to what a value names. */
  private final class Trail {
    /** An entry that was undeleted can be passed once for each of its deletes. */
    private record Delete(long id, long version) {}

    /** All that the answer of {@link #takenBefore} depends on. */
    private record Absence(long id, long undeleted, String rdn, boolean atStart) {}

    /** The lowest first. */
    final Deque<Rdn> rest;

    long at;

    /** Whether it is plain text, and no entry on its way has given up its name. */
    boolean asWritten;

    /** Those on the way of a bound value. */
    final List<FormerNames.Tenure> tenures = new ArrayList<>(0);

    /** The versions of the deletes of entries above it. */
    final List<Long> orphanedAt = new ArrayList<>(0);

    /**
     * Whether it has passed a tenure that an earlier end, which is still on its way, would rule
     * out.
     */
    boolean provisional;

    /**
     * Whether an entry on its way may spell its RDN otherwise, and whether any has been renamed.
     */
    boolean respelled;

    boolean renamed;

    /**
     * The value's own RDNs for the last entries on its way that were added and never renamed, the
     * lowest first. It keeps them because an add dates no other entry, so a poll would miss any
     * change that it made to the value.
     */
    private final Deque<Rdn> spellings = new ArrayDeque<>(0);

    private final boolean plain;

    /** Whoever gave up the next name by this version is not what the value meant. */
    private long after;

    /** Nor is whoever did so before the entries above it had taken their names. */
    private long aboveSince;

    LongSupplier written = () -> 0;

    /** Their names' versions count towards {@link #aboveSince}, and are decoded only if need be. */
    private final List<Row> passed = new ArrayList<>();

    private final List<Delete> deletedOnTheWay = new ArrayList<>(0);

    /** Shared with the trails that branch off, or each undelete would double the work. */
    private @Nullable Map<Absence, Boolean> absences;

    Trail(BoundName bound) {
      rest = new ArrayDeque<>(bound.below());
      at = bound.id();
      after = bound.after();
      plain = false;
    }

    Trail(Dn dn) {
      Dn base = published.identity().base();
      boolean inBase = dn.isWithin(base);
      rest = new ArrayDeque<>(dn.rdns().subList(0, dn.size() - (inBase ? base.size() : 0)));
      at = inBase ? EntryId.BASE : EntryId.NONE;
      asWritten = true;
      plain = true;
    }

    /** For only the next name of another. */
    private Trail(Trail whole) {
      rest = new ArrayDeque<>(List.of(whole.rest.getLast()));
      at = whole.at;
      plain = whole.plain;
      tenures.addAll(whole.tenures);
      deletedOnTheWay.addAll(whole.deletedOnTheWay);
      absences = whole.absences;
    }

    void descend(long id) {
      at = id;
      after = 0;
      rest.removeLast();
    }

    /**
     * Descends to the entry that took the next name, of which {@code holder} is the present one.
     */
    private void pass(long id, @Nullable Row holder, boolean mayHaveLeft) {
      boolean moved =
          mayHaveLeft
              && !formerNames.firstOfEachName(id).stream().allMatch(FormerNames.Former::byDelete);
      renamed |= moved;
      if (moved || EntryId.isImported(id)) {
        spellings.clear();
      } else {
        spellings.addFirst(rest.getLast());
        respelled |=
            holder == null
                || holder.id() != id
                || !holder.name().rdn().equals(rest.getLast().toString());
      }
      descend(id);
    }

    Dn spelledBelow(Entry reached) {
      return below(spelled(reached.dn(), spellings.iterator()));
    }

    private static Dn spelled(Dn dn, Iterator<Rdn> own) {
      Rdn rdn = own.hasNext() ? own.next() : null;
      return rdn != null && rdn.equals(dn.rdn()) ? spelled(dn.parent(), own).child(rdn) : dn;
    }

    Dn nameBelow(Entry reached) {
      return below(reached.dn());
    }

    private Dn below(Dn top) {
      Dn dn = top;
      for (Rdn rdn : rest.reversed()) {
        dn = dn.child(rdn);
      }
      return dn;
    }

    void follow() {
      while (!rest.isEmpty()) {
        Rdn rdn = rest.getLast();
        // In this order, a rename between the two reads is found by the second.
        Row holder = holder(at, rdn);
        if (holder != null
            && !plain
            && isOld(FormerNames.Tenure.of(holder))
            && cutsCycle(holder, at)) {
          holder = null;
        }
        FormerNames.Tenure former =
            formerNames.firstAfter(
                at, rdn.normalized(), this::after, this::isOld, each -> wasNamed(each, rdn));
        FormerNames.Tenure tenure = firstToTake(rdn, former, holder);
        if (!asWritten && leftWhileDeleted(tenure, holder)) {
          continue;
        }
        if (tenure != null) {
          asWritten = false;
          provisional |= after() > 0 && tenure.since() <= after();
          aboveSince = Math.max(aboveSince, tenure.since());
          tenures.add(tenure);
          pass(tenure.id(), holder, former != null);
        } else if (holder != null) {
          passed.add(holder);
          pass(holder.id(), holder, false);
        } else if (asWritten || entry(at) != null || !takeNameOfDeleted()) {
          return;
        }
      }
    }

    /**
     * Of entries that held a name at once, the first to take it need not be the one that keeps it,
     * or the first to leave. Plain text means the winner of a conflict from before format 3, as it
     * did then. Null if it is plain text that means the holder.
     */
    private FormerNames.@Nullable Tenure firstToTake(
        Rdn rdn, FormerNames.@Nullable Tenure former, @Nullable Row holder) {
      if (former == null && (holder == null || (plain && EntryId.isImported(holder.id())))) {
        return null;
      }
      FormerNames.Tenure first =
          former != null ? former : FormerNames.Tenure.of(Objects.requireNonNull(holder));
      FormerNames.Tenure found = plain ? former : first;
      long floor = plain ? Math.max(after(), formerNames.firstAdd() - 1) : after();
      for (FormerNames.Tenure rival : tenures(at, rdn, floor)) {
        if (rival.since() > floor && rival.isBefore(first)) {
          first = rival;
          found = rival;
        }
      }
      return found;
    }

    /**
     * If the entry that it has reached was undeleted, the next name may have been taken meanwhile
     * below a namesake. Unless it was taken here before, the way then goes on from that delete.
     */
    private boolean leftWhileDeleted(FormerNames.@Nullable Tenure tenure, @Nullable Row holder) {
      long[] returns = formerNames.returns(at);
      if (returns.length == 0) {
        return false;
      }
      FormerNames.Tenure here =
          tenure != null || holder == null ? tenure : FormerNames.Tenure.of(holder);
      long floor = after();
      Deque<Long> taken = new ArrayDeque<>(0);
      // The way from each delete passes the later ones, so this order keeps the recursion shallow.
      for (int i = returns.length - 1; i >= 0 && returns[i] > floor; i--) {
        if ((here == null || here.since() >= returns[i]) && takenBefore(returns[i])) {
          taken.addFirst(returns[i]);
        }
      }
      for (long undeleted : taken) {
        if (takeNameOfDeleted(undeleted)) {
          return true;
        }
      }
      return false;
    }

    /** Whether the next name was taken below a namesake between a delete and this undelete. */
    private boolean takenBefore(long undeleted) {
      Absence absence = new Absence(at, undeleted, rest.getLast().normalized(), tenures.isEmpty());
      if (absences == null) {
        absences = new HashMap<>();
      } else if (absences.get(absence) instanceof Boolean known) {
        return known;
      }
      Trail other = new Trail(this);
      if (!other.takeNameOfDeleted(undeleted)) {
        return false;
      }
      other.follow();
      boolean taken = other.rest.isEmpty() && other.after() < undeleted;
      absences.put(absence, taken);
      return taken;
    }

    /** Whether it began before a bound value was written to wait for that very name. */
    private boolean isOld(FormerNames.Tenure tenure) {
      return !plain && tenures.isEmpty() && tenure.since() <= after;
    }

    private long after() {
      passed.forEach(row -> aboveSince = Math.max(aboveSince, row.state().nameStamp().version()));
      passed.clear();
      return Math.max(after, Math.max(aboveSince, written.getAsLong()));
    }

    /** A value that names no entry outlives the entry above it, and keeps that one's last name. */
    boolean takeNameOfDeleted() {
      return takeNameOfDeleted(Long.MAX_VALUE);
    }

    private boolean takeNameOfDeleted(long before) {
      FormerNames.Former last =
          formerNames.of(at).stream()
              .filter(former -> former.byDelete() && former.version() < before)
              .max(Comparator.comparingLong(FormerNames.Former::version))
              .orElse(null);
      if (last == null || deletedOnTheWay.contains(new Delete(at, last.version()))) {
        return false;
      }
      deletedOnTheWay.add(new Delete(at, last.version()));
      Rdn name = Rdn.of(last.name().rdn());
      if (name.equals(spellings.peekFirst())) {
        rest.addLast(spellings.removeFirst());
      } else {
        spellings.clear();
        rest.addLast(name);
      }
      at = last.name().parent();
      after = last.version();
      orphanedAt.add(after);
      aboveSince = 0;
      passed.clear();
      return true;
    }
  }
}
