package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.DeletedName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The subtrees that a rule names. A rule gives rights only below the very entries that it is bound
 * to. It hides also below whatever else has their names.
 */
public final class Scopes {
  public static final int NOT_COVERED = -1;
  static final Scopes EVERYWHERE = new Scopes(List.of(), true);

  /**
   * The top of one subtree.
   *
   * @param id {@link EntryId#NONE} if its entry is deleted, or no entry has taken the name yet
   * @param name without the marks of name conflicts
   */
  public record Top(long id, Dn name, boolean deleted) {
    public boolean awaited() {
      return id == EntryId.NONE && !deleted;
    }
  }

  private final List<Top> tops;
  private final boolean everywhere;
  private final Set<Long> ids = new HashSet<>();
  private final Set<Dn> awaited = new HashSet<>();
  private final Set<Dn> names = new HashSet<>();

  private Scopes(List<Top> tops, boolean everywhere) {
    this.tops = tops;
    this.everywhere = everywhere;
    for (Top top : tops) {
      names.add(top.name);
      var _ = top.awaited() ? awaited.add(top.name) : ids.add(top.id);
    }
  }

  /** Only a rule that was written without a scope is about the whole base. */
  static Scopes read(Entry rule) {
    if (!RuleLimit.SCOPE.wasGiven(rule)) {
      return EVERYWHERE;
    }
    List<Top> tops = new ArrayList<>();
    for (Referent scope : rule.named(RuleLimit.SCOPE.attr()).referents()) {
      if (rule.entryOf(scope) instanceof Entry top) {
        tops.add(new Top(top.id(), writtenName(top.place()), false));
      } else if (!RuleLimit.SCOPE.isNothing(scope.shown())
          && Dn.parseOrNull(scope.shown()) instanceof Dn dn) {
        tops.add(
            DeletedName.lastName(dn) instanceof Dn last
                ? new Top(EntryId.NONE, last, true)
                : new Top(EntryId.NONE, dn, false));
      }
    }
    return new Scopes(tops, false);
  }

  public static Dn writtenName(Place place) {
    if (!anyConflict(place)) {
      return place.dn();
    }
    Rdn rdn = place.dn().rdn();
    return writtenName(place.parent()).child(place.conflicted() ? Place.unmarkedRdn(rdn) : rdn);
  }

  private static boolean anyConflict(Place place) {
    return place.id() != EntryId.NONE && (place.conflicted() || anyConflict(place.parent()));
  }

  public List<Top> tops() {
    return tops;
  }

  /** Is the same on every server, and differs if a top or its name does. */
  public Stream<String> terms() {
    return tops.stream().map(top -> List.of(top.id, top.name.normalized(), top.deleted).toString());
  }

  public boolean everywhere() {
    return everywhere;
  }

  public boolean hasName(Dn name) {
    return names.contains(name);
  }

  /** The level of the deepest top that the entry lies in, which is 0 for the whole base. */
  int depth(Entry entry) {
    return depth(entry, awaited);
  }

  /** The same, where a namesake of a top counts too. */
  int hidingDepth(Entry entry) {
    return depth(entry, names);
  }

  /** An equal name may be another entry's, if its attribute's rule keeps case. */
  private boolean isAmong(Dn name, Set<Dn> byName, Entry entry) {
    return byName.contains(name)
        && tops.stream().anyMatch(top -> entry.schema().isSameName(top.name, name));
  }

  private int depth(Entry entry, Set<Dn> byName) {
    if (everywhere) {
      return 0;
    }
    for (Place at = entry.place(); at.id() != EntryId.NONE; at = at.parent()) {
      if (ids.contains(at.id()) || (!byName.isEmpty() && isAmong(writtenName(at), byName, entry))) {
        return at.dn().size();
      }
    }
    return NOT_COVERED;
  }
}
