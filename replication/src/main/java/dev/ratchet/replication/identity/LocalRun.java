package dev.ratchet.replication.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Host;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Patience;
import dev.ratchet.replication.port.ReplicaStatus.State;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Dismissal;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.record.Trust;
import dev.ratchet.replication.record.Uuids;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One run's identity, state and sense of time, which every part of the replica shares. {@link
 * Lifecycle} has its states.
 */
public final class LocalRun {
  private static final RunId UNNAMED = new RunId(0, 0);

  private final Settings settings;
  private final Host host;
  private final ClusterClock clock;
  private final Disk disk;
  private final byte[] token;
  private final Lifecycle lifecycle;
  private final long startedAt;
  private byte[] nonces = new byte[0];
  private volatile RunId run = UNNAMED;
  private volatile UUID invocationId;
  private SplittableRandom random;
  private Identity identity;
  private boolean distrusted;

  private boolean inDoubt;
  private long now;
  private long wakeAt;
  private long dueAt = Long.MAX_VALUE;

  /** Stores a new token only together with the suspicion that it causes. */
  public LocalRun(Settings settings, Host host, Disk disk) {
    // Safety rule: suspect-until-gate.
    this.settings = settings;
    this.host = host;
    clock = new ClusterClock(host, settings.address());
    this.disk = disk;
    token = host.token();
    now = host.uptimeMillis();
    startedAt = now;
    Optional<Identity> found = disk.identity();
    Identity stored =
        found.orElseGet(() -> Identity.missing(isCloneWithoutData(disk, settings.address())));
    identity = stored;
    lifecycle = new Lifecycle(found.isPresent());
    if (Suspicion.atStart(disk, settings, host, token) instanceof Suspicion suspicion) {
      boolean restored = disk.isRestored() && suspicion.trust() == Trust.REPLACED;
      reidentify(suspicion.reason(), suspicion.trust());
      if (restored) {
        host.spendTicket();
      }
    } else if (stored.address().isEmpty()) {
      reidentify("it founded the directory", Trust.SOUND);
    } else if (!Arrays.equals(stored.token(), token)) {
      store(identity.withToken(token));
    }
    invocationId = identity.invocationId();
    random = new SplittableRandom(newRun().low());
  }

  /**
   * A damaged disk that no longer says whose it was counts as a clone's. That has no effect at an
   * address which the cluster already lists.
   */
  private static boolean isCloneWithoutData(Disk disk, String address) {
    return disk.remains()
        .map(remains -> remains.identity().map(old -> old.isCloneAt(address)).orElse(true))
        .orElseGet(() -> !disk.firstAddress(address).equals(address));
  }

  /**
   * Names the run, and draws the invocation ID if a new one is due.
   *
   * @param unrepeatable bytes from outside this machine. A memory snapshot that is resumed twice
   *     may meet the same new token and the same randomness both times.
   */
  public void name(byte[] unrepeatable) {
    lifecycle.name();
    nonces = unrepeatable;
    run = newRun();
    random = new SplittableRandom(run.low());
    if (identity.awaitsInvocationId() && tokenUnchanged()) {
      invocationId = freshHash();
      store(identity.withInvocationId(invocationId));
      note(
          Notice.INVOCATION_ID_DRAWN,
          "new invocation ID " + invocationId + ", because " + identity.reason());
    }
  }

  public boolean isNamed() {
    return lifecycle.isNamed();
  }

  /** Once this run is named: a name that no run has had, even in a memory clone of this one. */
  public RunId newRun() {
    UUID hash = freshHash();
    return new RunId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  private UUID freshHash() {
    // Safety rule: fresh-names.
    ByteWriter material = new ByteWriter().bytes(token).bytes(host.entropy()).bytes(nonces);
    Uuids.write(identity.invocationId(), material.bytes(settings.address().getBytes(UTF_8)));
    return UUID.nameUUIDFromBytes(material.toArray());
  }

  /** Gives up the invocation ID. The next run to be named draws a new one. */
  private void reidentify(String reason, Trust trust) {
    boolean moved = !identity.address().equals(address());
    store(
        new Identity(
            Identity.NO_INVOCATION_ID,
            address(),
            token,
            trust.atBest(identity.trust()),
            reason,
            host.timeMillis(),
            !trust.isSuspect(),
            identity.isCloneAt(address()) || reason.equals(Suspicion.SET_UP_IMAGE),
            moved ? 0 : identity.countedVersion(),
            moved ? List.of() : identity.countedWitnesses(),
            moved ? identity.dismissal().withRemovedVersion(0) : identity.dismissal(),
            !moved && identity.savedAlone()));
    note(Notice.REIDENTIFIED, "taking a new identity, because " + reason);
  }

  /** An empty disk stays empty: the identity goes onto the copy that replaces it. */
  private void store(Identity changed) {
    identity = changed;
    if (!isEmpty()) {
      disk.saveIdentity(changed);
    }
  }

  /** Acts on evidence that this run continues a history other than the one its peers know. */
  public void suspect(String reason) {
    startAgain(reason, Trust.REPLACED);
  }

  /** The cluster has gone on without this server, whose disk has lost nothing. */
  public void dismiss(String reason) {
    startAgain(reason, Trust.UNPROVEN);
  }

  private void startAgain(String reason, Trust trust) {
    if (tokenUnchanged()) {
      reidentify(reason, trust);
      end(reason);
    }
  }

  public void save(Identity changed) {
    if (tokenUnchanged()) {
      identity = changed;
      distrusted = false;
      disk.saveIdentity(changed);
    }
  }

  public void saveDismissal(Dismissal heard) {
    if (!heard.equals(identity.dismissal())) {
      amend(identity.withDismissal(heard));
    }
  }

  /** Leaves a {@link #distrustNextStart} in force. */
  public void amend(Identity changed) {
    if (!isEmpty() && tokenUnchanged()) {
      identity = changed;
      disk.saveIdentity(distrusted ? identity.unproven() : identity);
    }
  }

  /** Until the next {@link #save}, a start from this disk passes a suspect's gate. */
  public void distrustNextStart() {
    if (tokenUnchanged()) {
      distrusted = true;
      disk.saveIdentity(identity.unproven());
    }
  }

  /** Undoes {@link #distrustNextStart}, and costs nothing if there is nothing to undo. */
  public void trustNextStart() {
    if (distrusted) {
      save(identity);
    }
  }

  /** Reads the token, and ends the run if it has changed. False once the run has ended. */
  public boolean tokenUnchanged() {
    if (ending() == null && !Arrays.equals(token, host.token())) {
      end("the generation token changed");
    }
    return ending() == null;
  }

  public void end(String reason) {
    lifecycle.end(reason);
  }

  /** Why the run has ended, or null. */
  public @Nullable String ending() {
    return lifecycle.ending();
  }

  public void enter(State next) {
    lifecycle.enter(next);
  }

  public State state() {
    return lifecycle.state();
  }

  public boolean isServing() {
    return state() == State.SERVING;
  }

  /** What its pulse tells the others: it serves, and has room for more. */
  public boolean takesChanges() {
    return isServing() && disk().hasRoom();
  }

  /** Whether this run has had the answers that a suspect needs, and so has forgotten no vote. */
  public boolean isVouched() {
    return lifecycle.isVouched();
  }

  /** Whether it has yet to rule out that another run served at this address while it was paused. */
  public boolean isInDoubt() {
    return inDoubt;
  }

  public void setInDoubt(boolean isInDoubt) {
    inDoubt = isInDoubt;
  }

  public void vouch() {
    lifecycle.vouch();
  }

  public boolean isEmpty() {
    return state() == State.SEEDING;
  }

  /** Whether clients can see the entries, so that only what a witness holds may be applied. */
  public boolean isOpen() {
    return isServing() || state() == State.READ_ONLY;
  }

  /** A young clone is often discarded, so older servers do not lean on it. */
  public boolean isOnProbation(ServerEntry entry) {
    return entry.cloned() && clock.millis() - entry.joinedMillis() < tuning().probationMillis();
  }

  /** The same for this server, given its entry if it has one yet. */
  public boolean isYoungClone(@Nullable ServerEntry mine) {
    return mine == null ? identity.cloned() : isOnProbation(mine);
  }

  /** Reads the clock for an event. False if the run has ended, and must not act on it. */
  public boolean beginEvent() {
    if (ending() == null) {
      readClock();
    }
    return ending() == null;
  }

  public void readClock() {
    now = host.uptimeMillis();
  }

  /** The uptime at the last {@link #readClock}. */
  public long now() {
    return now;
  }

  public long ageMillis() {
    return now - startedAt;
  }

  /** Whether a time has come. If not, the replica is woken when it does. */
  public boolean reached(long uptimeMillis) {
    if (now >= uptimeMillis) {
      return true;
    }
    wakeAt = Math.min(wakeAt, uptimeMillis);
    return false;
  }

  /** Asks for another turn at once, after any waiting events. */
  public void again() {
    wakeAt = now;
  }

  /** Returns when the replica wants its next turn, at the latest {@code latest}. */
  public long takeWakeTime(long latest) {
    dueAt = Math.max(now, Math.min(wakeAt, latest));
    wakeAt = Long.MAX_VALUE;
    return dueAt;
  }

  /** How much later than the replica wanted this turn has begun. */
  public long overdueMillis() {
    return Math.max(0, now - dueAt);
  }

  public void note(Notice notice, String text) {
    host.note(notice, text);
  }

  public String address() {
    return settings.address();
  }

  public Settings settings() {
    return settings;
  }

  public Tuning tuning() {
    return settings.tuning();
  }

  public Timing timing() {
    return tuning().timing();
  }

  public Patience patience() {
    return timing().patience();
  }

  public Host host() {
    return host;
  }

  public ClusterClock clock() {
    return clock;
  }

  public Disk disk() {
    return disk;
  }

  public byte[] token() {
    return token;
  }

  /** All zeros until the run is named. Safe on any thread. */
  public RunId run() {
    return run;
  }

  /** The one that this run was named under. Safe on any thread. */
  public UUID invocationId() {
    return invocationId;
  }

  public Identity identity() {
    return identity;
  }

  public SplittableRandom random() {
    return random;
  }
}
