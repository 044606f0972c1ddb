package dev.ratchet.admin.api;

import java.util.List;

/**
 * How a server stands with its own site and with the others.
 *
 * @param cutOff whether its site's writes get no copy in another site for now
 * @param refusesWrites whether it refuses writes for that reason
 * @param missing the addresses of the servers of its site that it does not reach
 * @param alone whether it reaches no server at all; JSON would take "isolated" for a getter
 * @param behind whether requests wait because it lacks writes that its site has saved, or reaches
 *     too few of that site
 */
public record Reach(
    boolean cutOff, boolean refusesWrites, List<String> missing, boolean alone, boolean behind) {
  /** Also stands for a server that says nothing of its reach. */
  public static final Reach FULL = new Reach(false, false, List.of(), false, false);

  Reach without(List<String> excused) {
    List<String> others = missing.stream().filter(address -> !excused.contains(address)).toList();
    return new Reach(cutOff, refusesWrites, others, alone, behind);
  }
}
