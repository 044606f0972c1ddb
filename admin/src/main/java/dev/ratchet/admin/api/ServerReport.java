package dev.ratchet.admin.api;

import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.server.config.SettingReport;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One server's account of itself. Other servers are named by address.
 *
 * @param state {@code serving}, {@code drained}, {@code read-only}, {@code at-gate}, {@code
 *     seeding} or {@code restarting}; or {@code unreachable} when the asker got no answer
 * @param reason why the invocation ID last changed
 * @param lagChanges changes that it is known to lack, or has yet to apply
 * @param secondsLeft until it has caught up at the present rate, or -1 if unknown
 * @param nextStep what the server is doing or needs, if it is not simply serving
 * @param warnings what is unsafe in its set-up, though the server is healthy
 * @param settings null if it did not say
 */
public record ServerReport(
    Member server,
    String state,
    String version,
    String invocationId,
    String reason,
    long identityChangedMillis,
    long lastUsn,
    long appliedUsn,
    long lagChanges,
    long secondsLeft,
    long entries,
    List<String> witnesses,
    boolean witnessInReach,
    List<String> voters,
    long idsInReserve,
    List<String> waitingFor,
    String nextStep,
    List<String> alarms,
    List<String> warnings,
    List<Link> links,
    Reach reach,
    Formats formats,
    Downtime downtime,
    Clients clients,
    @Nullable List<SettingReport> settings) {

  public static final String FULL =
      "It is at max-connections, and closes connections of its largest users. Mend those, or raise the limit.";

  public static final String SERVING = "serving";
  public static final String DRAINED = "drained";
  public static final String UNREACHABLE = "unreachable";

  /** One of the alarms. Servers of earlier releases send the same words. */
  public static final String DISK_FULL =
      "Its disk is full, so it takes no changes. Free some space.";

  /** Another of the alarms. */
  public static final String PORT_CLOSED =
      "It cannot serve, so its LDAP port is closed. That opens by itself once the cause is mended.";

  /** An open connection to a peer. It is a spare when changes flow neither way. */
  public record Link(String address, boolean pulling, boolean supplying, long lagChanges) {}

  /** The format that its cluster uses, as far as it knows, and the newest that it can read. */
  public record Formats(int inUse, int newest) {
    /** Of a server that did not say. */
    public static final Formats UNKNOWN = new Formats(0, 0);
  }

  /**
   * The last time that servers started and found none running, by the cluster's clock, or zeros.
   *
   * @param diskEndMillis of the last change on their disks
   * @param endMillis their start, or this process's if that was earlier
   */
  public record Downtime(long diskEndMillis, long endMillis) {
    /** Of a server that did not say. */
    public static final Downtime UNKNOWN = new Downtime(0, 0);
  }

  /**
   * How it stands with its LDAP clients.
   *
   * @param obstacle why {@code /ready} fails, or empty
   * @param largest the accounts and addresses with the most connections
   */
  public record Clients(String obstacle, List<User> largest) {
    /** Of a server that did not say. */
    public static final Clients UNKNOWN = new Clients("", List.of());

    public record User(String name, int connections) {}
  }

  /**
   * An older server leaves fields out, and its report must still be read to say that it is too old.
   */
  public ServerReport {
    formats = Objects.requireNonNullElse(formats, Formats.UNKNOWN);
    downtime = Objects.requireNonNullElse(downtime, Downtime.UNKNOWN);
    clients = Objects.requireNonNullElse(clients, Clients.UNKNOWN);
    reach = Objects.requireNonNullElse(reach, Reach.FULL);
    warnings = Objects.requireNonNullElse(warnings, List.of());
  }

  /** For a server that has nothing to say, or cannot be asked. */
  public static ServerReport without(Member server, String state, String nextStep) {
    List<String> none = List.of();
    return new ServerReport(
        server,
        state,
        "",
        "",
        "",
        0,
        0,
        0,
        0,
        -1,
        0,
        none,
        false,
        none,
        0,
        none,
        nextStep,
        none,
        none,
        List.of(),
        Reach.FULL,
        Formats.UNKNOWN,
        Downtime.UNKNOWN,
        Clients.UNKNOWN,
        null);
  }

  public boolean serving() {
    return state.equals(SERVING);
  }

  /** Whether it can take over other servers' clients, for reads and writes. */
  public boolean takesClients() {
    return serving()
        && witnessInReach
        && !reach.alone()
        && !reach.behind()
        && !reach.refusesWrites()
        && !hasFullDisk()
        && !closed();
  }

  /** Whether it is past its gate, and has closed its LDAP port again. */
  public boolean closed() {
    return serving() && alarms.contains(PORT_CLOSED);
  }

  /** Whether it passes {@code /ready}. An older server tells only some of the obstacles. */
  public boolean passesReady() {
    return serving() && !reach.alone() && !reach.behind() && clients.obstacle().isEmpty();
  }

  public boolean hasFullDisk() {
    return alarms.contains(DISK_FULL);
  }

  public boolean drained() {
    return state.equals(DRAINED);
  }

  public boolean answered() {
    return !state.equals(UNREACHABLE);
  }

  /** Whether it runs, but does not share the asker's cluster secret. */
  public boolean hasOtherSecret() {
    return !answered() && nextStep.contains(SecretLabel.REMEDY);
  }

  /** Whether it runs, but would not answer the person who asked. */
  public boolean turnedAway() {
    return !answered() && nextStep.contains(ClusterAccess.TURNED_AWAY);
  }

  /** Whether any of these has an open link to this server, which shows that it runs. */
  public boolean linkedFrom(List<ServerReport> others) {
    return others.stream()
        .flatMap(other -> other.links().stream())
        .anyMatch(link -> link.address().equals(server.address()));
  }

  public boolean healthy() {
    return healthyWithout(List.of());
  }

  /** Whether it is healthy, apart from not reaching the servers at those addresses. */
  public boolean healthyWithout(List<String> excused) {
    return serving()
        && witnessInReach
        && alarms.isEmpty()
        && reach.without(excused).equals(Reach.FULL);
  }

  /** A server that is cut off or stalled may not know its lag, but its suppliers do. */
  public ServerReport withLagAtLeast(long changes) {
    return with(server, Math.max(lagChanges, changes));
  }

  /** The URL that worked may not be the advertised one: it may be a tunnel's, say. */
  public ServerReport reachedAt(String url) {
    return with(
        new Member(server.name(), server.address(), server.site(), server.ldapUrl(), url),
        lagChanges);
  }

  private ServerReport with(Member member, long lag) {
    return new ServerReport(
        member,
        state,
        version,
        invocationId,
        reason,
        identityChangedMillis,
        lastUsn,
        appliedUsn,
        lag,
        secondsLeft,
        entries,
        witnesses,
        witnessInReach,
        voters,
        idsInReserve,
        waitingFor,
        nextStep,
        alarms,
        warnings,
        links,
        reach,
        formats,
        downtime,
        clients,
        settings);
  }
}
