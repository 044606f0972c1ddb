package dev.ratchet.reconcile.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.reconcile.api.Plans.Claim;
import dev.ratchet.reconcile.api.Plans.Place;
import dev.ratchet.reconcile.api.Plans.Presence;
import dev.ratchet.reconcile.api.Plans.Reference;
import dev.ratchet.reconcile.api.Plans.Standing;
import dev.ratchet.reconcile.api.Plans.UniqueValue;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.reconcile.write.DeletedCopies;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.request.RdnRules;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what the {@link Planner} must know of the directory, for one request's copies. */
public final class Survey {
  private static final Attr OBJECT_CLASS = Types.OBJECT_CLASS.attr();

  private final Directory directory;
  private final DeletedCopies deleted;
  private final RecycleBin bin;
  private final UniqueSurvey uniques;
  private final boolean withReferences;

  /** Only a {@link Foresight} needs the references. */
  public Survey(Directory directory, List<EntryCopy> copies, boolean withReferences) {
    this.withReferences = withReferences;
    this.directory = directory;
    deleted = new DeletedCopies(directory, copies);
    bin = new RecycleBin(directory);
    uniques = new UniqueSurvey(directory);
  }

  public List<String> uniqueAttributes() {
    return uniques.attributes();
  }

  /** Null for a live entry that bears on no other. */
  public @Nullable Standing of(EntryCopy given, Policy policy) {
    CopiedEntry copy =
        new CopiedEntry(given, directory, directory.schema(), attr -> policy.covers(attr.type()));
    if (directory.get(copy.uuid) instanceof Entry live) {
      List<Claim> claims = claims(copy, live, policy);
      List<Reference> references = withReferences ? referencesFrom(live) : List.of();
      List<UniqueValue> values = uniques.ofAmended(live, live.dn().rdn(), copy, policy);
      return claims.isEmpty() && references.isEmpty() && values.isEmpty()
          ? null
          : new Standing(
              given.uuid(),
              Presence.LIVE,
              live.id(),
              live.dn().toString(),
              List.of(),
              claims,
              references,
              values);
    }
    if (!policy.wholeEntries()) {
      return gone(given, copy, List.of(), List.of());
    }
    if (deleted.kept(given) instanceof Item kept
        && bin.isWithinReach(kept)
        && Tombstone.of(directory, kept.id()) instanceof Tombstone tombstone) {
      Entry revived = tombstone.undeletedAnywhere();
      List<Reference> references = new ArrayList<>(0);
      if (withReferences) {
        references.addAll(referencesFrom(revived));
        references.addAll(membershipsOf(revived));
      }
      List<Place> places = places(given, kept);
      Rdn name =
          places.stream()
              .filter(place -> !place.taken())
              .map(place -> Rdn.of(place.rdn()))
              .findFirst()
              .orElse(revived.dn().rdn());
      return new Standing(
          given.uuid(),
          Presence.KEPT,
          kept.id(),
          kept.dn().toString(),
          places,
          claims(copy, revived, policy),
          references,
          Stream.concat(
                  uniques
                      .ofReturning(revived, uniques.replacements(revived, name, copy, policy))
                      .stream(),
                  uniques.ofAmended(revived, name, copy, policy).stream())
              .toList());
    }
    return gone(given, copy, placesInCopy(given, copy.dn.rdn()), claims(copy, null, policy));
  }

  private Standing gone(EntryCopy given, CopiedEntry copy, List<Place> places, List<Claim> claims) {
    return new Standing(
        given.uuid(),
        Presence.GONE,
        EntryId.NONE,
        copy.dn.toString(),
        places,
        claims,
        List.of(),
        uniques.ofReturning(copy));
  }

  /** The name that it was deleted under comes first. A conflict's loser stays one anywhere. */
  private List<Place> places(EntryCopy given, Item kept) {
    List<Place> places = new ArrayList<>();
    if (uuidOf(kept.parent()) instanceof UUID parent) {
      places.add(place(directory, parent.toString(), kept.parent(), kept.dn().rdn(), false));
    }
    Rdn copied = Undeletes.dn(given.dn()).rdn();
    boolean loser = isMarked(copied, given) || isMarked(kept.dn().rdn(), given);
    places.addAll(placesInCopy(given, loser ? kept.dn().rdn() : copied));
    return places;
  }

  private static boolean isMarked(Rdn rdn, EntryCopy given) {
    return rdn.toString().endsWith(dev.ratchet.directory.tree.Place.CONFLICT_MARK + given.uuid());
  }

  /** Below the copy's parent, or failing that, below whatever has that parent's name now. */
  private List<Place> placesInCopy(EntryCopy given, Rdn rdn) {
    Dn above = Undeletes.dn(given.dn()).parent();
    if (above.equals(RecycleBin.lostAndFound(directory))) {
      return List.of(
          new Place(
              "",
              above.toString(),
              rdn.toString(),
              RecycleBin.keyOf(rdn, directory),
              true,
              directory.get(above.child(rdn)) != null));
    }
    UUID parent = UUID.fromString(given.parentUuid());
    if (directory.get(parent) instanceof Entry live) {
      return List.of(place(directory, given.parentUuid(), live.id(), rdn, true));
    }
    List<Place> places = new ArrayList<>();
    places.add(place(directory, given.parentUuid(), deleted.idOfParent(given), rdn, true));
    if (directory.get(above) instanceof Entry namesake) {
      places.add(place(directory, namesake.uuid().toString(), namesake.id(), rdn, true));
    }
    return places;
  }

  /** An orphan holds its name below its deleted parent too, and returns there with that. */
  static Place place(
      Directory directory, String parentUuid, long parentId, Rdn rdn, boolean inCopy) {
    return new Place(
        parentUuid,
        directory.get(parentId) instanceof Entry live ? live.dn().toString() : "",
        rdn.toString(),
        RecycleBin.keyOf(rdn, directory),
        inCopy,
        parentId != EntryId.NONE && !directory.holders(RdnRules.of(parentId, rdn)).isEmpty());
  }

  /** {@code held} is null for an entry that is gone. A number in its name cannot change. */
  private List<Claim> claims(CopiedEntry copy, @Nullable Entry held, Policy policy) {
    List<byte[]> before = held == null ? List.of() : held.values(OBJECT_CLASS);
    List<byte[]> after = policy.covers(Types.OBJECT_CLASS) ? copy.values(OBJECT_CLASS) : before;
    List<Claim> claims = new ArrayList<>(0);
    for (PosixNumber number : PosixNumber.values()) {
      Attr attr = number.type().attr();
      String value = held == null ? "" : first(held.values(attr));
      boolean stays =
          copy.values(attr).isEmpty() || (held != null && copy.names(attr, held.dn().rdn()));
      String had = number.appliesTo(before, directory.schema()) ? value : "";
      String wanted =
          !number.appliesTo(after, directory.schema())
              ? ""
              : stays ? value : first(copy.values(attr));
      boolean settled = had.equals(wanted) && (had.isEmpty() || directory.get(copy.uuid) != null);
      if (!settled) {
        claims.add(
            new Claim(
                number, had, holders(number, had, copy), wanted, holders(number, wanted, copy)));
      }
    }
    return claims;
  }

  private List<String> holders(PosixNumber number, String value, CopiedEntry self) {
    return value.isEmpty()
        ? List.of()
        : number.holders(directory, value.getBytes(UTF_8)).stream()
            .filter(holder -> !holder.equals(self.uuid))
            .map(UUID::toString)
            .toList();
  }

  private static String first(List<byte[]> values) {
    return values.isEmpty() ? "" : new String(values.getFirst(), UTF_8);
  }

  private List<Reference> referencesFrom(Entry holder) {
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    List<Reference> references = new ArrayList<>(0);
    for (AttributeState stored : holder.state().attributes()) {
      Attr attr = directory.schema().attr(stored.name());
      for (byte[] value : Catalog.followsNames(attr.type()) ? stored.values() : List.<byte[]>of()) {
        addIfDeleted(holder, attr.name(), resolver.idOf(value), references);
      }
    }
    for (MemberKind kind : MemberKind.values()) {
      if (kind.namesEntries() && holder.row().isGroup()) {
        Members.namedEvenIfDeleted(directory.published(), holder, kind)
            .forEach(id -> addIfDeleted(holder, kind.attribute(), id, references));
      }
    }
    return references;
  }

  private void addIfDeleted(Entry holder, String attribute, long id, List<Reference> references) {
    if (Tombstone.of(directory, id) instanceof Tombstone target) {
      references.add(new Reference(holder.uuid().toString(), attribute, target.uuid().toString()));
    }
  }

  /** A group's values are kept with its members. */
  private List<Reference> membershipsOf(Entry member) {
    List<Reference> references = new ArrayList<>(0);
    for (MemberLink link : member.state().links()) {
      if (link.present() && uuidOf(link.group()) instanceof UUID group) {
        references.add(
            new Reference(group.toString(), link.kind().attribute(), member.uuid().toString()));
      }
    }
    return references;
  }

  /** Of an entry that is live or in the recycle bin. */
  private @Nullable UUID uuidOf(long id) {
    if (id != EntryId.LOST_AND_FOUND && directory.get(id) instanceof Entry live) {
      return live.uuid();
    }
    return Tombstone.of(directory, id) instanceof Tombstone kept ? kept.uuid() : null;
  }
}
