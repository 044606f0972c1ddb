package dev.ratchet.reconcile.api;

import dev.ratchet.write.PosixNumber;
import java.util.List;
import java.util.Objects;

/**
 * What a server tells the planner about entries, and the steps that the planner gives it. Entries
 * are named by their entryUUIDs. An empty number stands for none.
 */
public final class Plans {
  private Plans() {}

  /** Whether the directory has an entry. */
  public enum Presence {
    LIVE,
    /** The recycle bin can bring it back. */
    KEPT,
    GONE
  }

  /**
   * How the directory stands to one entry that is to be made the same as a copy.
   *
   * @param id its key, unless it is gone
   * @param places where it could come back, the best first; none if it is live or must stay deleted
   */
  public record Standing(
      String uuid,
      Presence presence,
      long id,
      String dn,
      List<Place> places,
      List<Claim> claims,
      List<Reference> references,
      List<UniqueValue> uniques) {
    /** An older server sends no unique values. */
    public Standing {
      uniques = Objects.requireNonNullElse(uniques, List.of());
    }
  }

  /**
   * The answer to a survey.
   *
   * @param standings one for each entry that is deleted, or bears on another
   * @param uniqueAttributes those that a rule makes unique
   */
  public record Standings(List<Standing> standings, List<String> uniqueAttributes) {
    public Standings {
      uniqueAttributes = Objects.requireNonNullElse(uniqueAttributes, List.of());
    }
  }

  /** What becomes of one of an entry's unique values. */
  public enum Fate {
    /** The entry cannot come back without it. */
    NEEDED,
    GAINED,
    /**
     * The entry loses it, and the schema lets it have its copy's values of that attribute alone.
     */
    SPARED
  }

  /**
   * A value of an attribute that a rule makes unique.
   *
   * @param key equal for all spellings of the value
   * @param holders the other entries that have it
   */
  public record UniqueValue(
      Fate fate, String attribute, String base64, String key, List<String> holders) {}

  /**
   * A name under which a deleted entry could come back.
   *
   * @param parentUuid empty for LostAndFound
   * @param parentDn empty while the parent is deleted
   * @param key equal for the RDNs that are one name by the schema
   * @param inCopy whether the copy has this name, and not only the recycle bin
   */
  public record Place(
      String parentUuid, String parentDn, String rdn, String key, boolean inCopy, boolean taken) {}

  /**
   * The unique number that an entry has and the one that it is to have, with their other holders.
   */
  public record Claim(
      PosixNumber number,
      String held,
      List<String> holdersOfHeld,
      String wanted,
      List<String> holdersOfWanted) {}

  /** A value that names a deleted entry, and shows again if that is undeleted. */
  public record Reference(String holder, String attribute, String target) {}

  /** An entry's new number. */
  public record Move(String uuid, PosixNumber number, String to) {}

  /** Moves of one kind of number that are made in one change, so that none is ever shared. */
  public record Renumbering(List<Move> moves) {}

  /**
   * A deleted entry's way back.
   *
   * @param keptId its key in the recycle bin, or 0 if it is added again
   * @param numbers those that it gets in place of the ones that it was deleted with
   * @param set the attributes that its name and those numbers change
   */
  public record Return(
      String uuid,
      long keptId,
      String parentUuid,
      String dn,
      List<Move> numbers,
      List<String> set) {
    public boolean undeletes() {
      return keptId != 0;
    }
  }

  /**
   * An attribute's values that name entries which have yet to come back.
   *
   * @param inEntry whether the entry will show any
   * @param inCopy the names that the copy has, or only one of them if they are members
   * @param differ whether those two are not the same
   */
  public record Awaited(String attribute, boolean inEntry, List<String> inCopy, boolean differ) {}
}
