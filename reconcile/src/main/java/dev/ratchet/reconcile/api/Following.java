package dev.ratchet.reconcile.api;

import dev.ratchet.interop.foreign.CarriedPolicy;
import dev.ratchet.interop.foreign.CarriedReadRule;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.api.Undo.EntryOutcome;
import java.util.List;
import java.util.Objects;

/** The bodies that pass between {@code ratchet follow} and a server. */
public final class Following {
  private Following() {}

  /**
   * The latest states of a followed server's entries. One without attributes has been deleted.
   *
   * @param session from the last answer of any server, or empty
   * @param aside the entryUUIDs of entries that first get a spare name, to free their own
   * @param rechecked those that are sent only because they have changed in the cluster
   * @param passwordUnseen those that may have a password which the copy lacks
   */
  public record Copies(
      String session,
      List<String> aside,
      List<EntryCopy> entries,
      List<String> rechecked,
      List<String> passwordUnseen) {
    /** The command of 0.6.0 sends neither of the last two lists. */
    public Copies {
      rechecked = Objects.requireNonNullElse(rechecked, List.of());
      passwordUnseen = Objects.requireNonNullElse(passwordUnseen, List.of());
    }
  }

  /** In which of the lists of {@link Copies} an entry is. */
  public record Handling(boolean aside, boolean rechecked, boolean passwordUnseen) {}

  /** A place in the journal of one run of a server. */
  public record Position(String run, long usn) {
    public static final Position NONE = new Position("", 0);
  }

  /**
   * Which of the followed server's entries have changed in the cluster since a position.
   *
   * @param whole false if they cannot be listed
   * @param written the ones that the cluster has, with their DNs
   * @param others the entryUUIDs of deleted ones, and of the base
   * @param namesakes the cluster's own attributes that have the names of bookkeeping
   */
  public record Changes(
      Position until,
      boolean whole,
      List<Referrer> written,
      List<String> others,
      List<String> namesakes) {}

  public record ReadRules(String session, List<CarriedReadRule> rules) {}

  /**
   * All of a followed server's password policies.
   *
   * @param accounts by a policy's description, the entryUUIDs of those that it must list
   */
  public record PasswordPolicies(
      String session, List<CarriedPolicy> policies, List<Accounts> accounts) {}

  /**
   * Where a followed server has some entries. The copies have no attributes, and a deleted one no
   * DN.
   */
  public record Places(List<EntryCopy> entries) {}

  /** The order in which to copy entries that wait for each other. */
  public record Steps(List<Step> steps) {}

  /** With {@code aside} the entry only gives up its name. */
  public record Step(String uuid, boolean aside) {}

  public record Accounts(String policy, List<String> uuids) {}

  /** One result for each entry, in order, or for each policy that was written. */
  public record Results(String session, List<Result> results) {}

  /**
   * What became of one entry.
   *
   * @param misplaced whether its add, rename or delete is still to be made
   * @param referrers the entries whose values its add, rename, delete or undelete has changed
   * @param formerNames those that it has given up
   * @param namesAsText the DNs in its stand-ins, which follow no rename here and cannot be searched
   * @param movedSubtree whether its rename may have changed any entry's values or name
   * @param mayLand whether a write that was not confirmed may still take effect
   */
  public record Result(
      EntryOutcome outcome,
      boolean misplaced,
      List<Referrer> referrers,
      List<String> formerNames,
      List<String> namesAsText,
      boolean movedSubtree,
      boolean mayLand) {}

  public record Referrer(String uuid, String dn) {}
}
