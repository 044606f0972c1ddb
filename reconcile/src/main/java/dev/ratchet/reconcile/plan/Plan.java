package dev.ratchet.reconcile.plan;

import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.reconcile.api.Plans.Return;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The writes on which names and numbers depend, in the order in which they can be made. The other
 * values of all entries follow them. Entries are named by their entryUUIDs.
 *
 * @param exchanges for each change, the entries that give up unique values which others need, with
 *     those attributes. They get their copies' values of them.
 * @param amendedFirst entries whose values free a number, as they lose the class that it goes with
 * @param returns parents first
 * @param settled by entry, the attributes that its other values must leave alone
 * @param obstacles by entry, why it will not be the same as its copy
 */
public record Plan(
    List<Map<String, Set<String>>> exchanges,
    Set<String> amendedFirst,
    List<Renumbering> renumberings,
    List<Return> returns,
    Map<String, List<String>> settled,
    Map<String, Obstacle> obstacles) {

  /**
   * Why an entry will not be the same as its copy.
   *
   * @param barsValues whether it gets none of its copy's values
   */
  public record Obstacle(String dn, String text, boolean barsValues) {}
}
