package dev.ratchet.reconcile.api;

import dev.ratchet.interop.foreign.CarriedPolicy;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.api.Undo.EntryOutcome;
import java.util.List;

/** The bodies that pass between {@code ratchet follow} and a server. */
public final class Following {
  private Following() {}

  /**
   * The latest states of a followed server's entries. One without attributes has been deleted.
   *
   * @param session from the last answer of any server, or empty
   * @param aside the entryUUIDs of entries that first get a spare name, to free their own
   */
  public record Copies(String session, List<String> aside, List<EntryCopy> entries) {}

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
