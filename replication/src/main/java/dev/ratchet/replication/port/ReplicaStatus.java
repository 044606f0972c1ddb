package dev.ratchet.replication.port;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.ServerEntry;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One moment of a replica, for operators.
 *
 * @param lastUsn the journal's end; durable, confirmed and applied USNs follow it in that order
 * @param backlog changes that a source still has to send, as far as known
 * @param lacksIds whether it has none in reserve although it has asked for some
 * @param catchUp present while a large backlog is being pulled or applied
 * @param knowsTime whether it has the cluster's time, without which it takes no writes
 * @param waitingFor the servers that the gate waits for
 * @param nextStep what the gate is doing or needs, as a sentence; empty when serving
 * @param warnings about the layout, and about servers that lag, as sentences
 * @param servers every server that has not departed, and any expired one that is named here
 * @param identityChanges the cluster's latest joins, reverts and clones, oldest first
 * @param format the one that the cluster uses
 * @param runs entries in the vector
 * @param changesReceived from peers in this run, of which {@code duplicatesReceived} were held
 */
public record ReplicaStatus(
    String address,
    String site,
    State state,
    Identity identity,
    RunId run,
    long trimmedUsn,
    long lastUsn,
    long durableUsn,
    long confirmedUsn,
    long appliedUsn,
    long backlog,
    @Nullable CatchUp catchUp,
    List<String> witnesses,
    boolean witnessInReach,
    boolean knowsTime,
    SiteStatus inSite,
    List<String> voters,
    long idsInReserve,
    boolean lacksIds,
    List<String> waitingFor,
    String nextStep,
    List<LinkStatus> links,
    List<String> warnings,
    List<ServerEntry> servers,
    List<ServerEntry> identityChanges,
    int format,
    int runs,
    long changesReceived,
    long duplicatesReceived) {

  /** The addresses of its own site's servers that serve and have a link to it. */
  public List<String> servingMates() {
    return links.stream()
        .filter(link -> link.serving && link.site.equals(site))
        .map(LinkStatus::address)
        .toList();
  }

  public enum State {
    SEEDING,
    AT_GATE,
    READ_ONLY,
    SERVING,
    ENDED
  }

  /**
   * How this server stands with its own site and with the others.
   *
   * @param twoSites whether the cluster has another site for a write's second copy
   * @param cutOff whether the site is alone, or has writes from then that have yet to cross
   * @param refusesWrites whether it takes no writes for that reason
   * @param offSiteUsn the journal up to here is durable in another site
   * @param missing the servers of this site that it does not reach
   * @param isolated whether it reaches no server at all
   * @param behind whether requests wait because it lacks writes that its site has saved
   * @param members the site's settled list
   * @param refusal why it gets no leases and what would reopen it, as sentences; or empty
   */
  public record SiteStatus(
      boolean twoSites,
      boolean cutOff,
      boolean refusesWrites,
      long offSiteUsn,
      List<String> missing,
      boolean isolated,
      boolean behind,
      List<String> members,
      String refusal) {}

  /** The changes of a backlog that are applied and that are left, and the time so far. */
  public record CatchUp(long applied, long left, long millis) {
    public long perSecond() {
      return applied * 1000 / Math.max(1, millis);
    }

    /** {@code Long.MAX_VALUE} until a hundredth is applied. */
    public long millisLeft() {
      return applied * 100 <= left ? Long.MAX_VALUE : (long) ((double) left * millis / applied);
    }

    /** For operators. */
    public String sentence() {
      long total = applied + left;
      return millisLeft() == Long.MAX_VALUE
          ? String.format(Locale.ROOT, "Catching up on %,d changes.", total)
          : String.format(
              Locale.ROOT,
              "Catching up: %,d of %,d changes (%d%%), %,d a second, about %,d s left.",
              applied,
              total,
              100 * applied / total,
              perSecond(),
              Math.ceilDiv(millisLeft(), 1000));
    }
  }

  /**
   * One open link.
   *
   * @param pulling whether changes flow from that server
   * @param supplying whether changes flow to it
   * @param lagChanges how far it is behind this server's journal, while it is supplied
   */
  public record LinkStatus(
      String address,
      String site,
      boolean serving,
      boolean pulling,
      boolean supplying,
      long lagChanges,
      long silentMillis) {}
}
