package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Dismissal;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.Readmitted;
import dev.ratchet.replication.wire.Message.Removed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out servers that an operator has removed, disks of another epoch, and those that the {@link
 * ReopenFence} stops. If this server turns out to be removed or of another epoch, or to hold a
 * replaced secret, it stores that and stays at its gate.
 */
public final class Membership {
  private final LocalRun self;
  private final Ledger ledger;
  private final Roster roster;
  private final ReopenFence fence;
  private final Set<String> reported = new HashSet<>();
  private final Map<String, Long> readmitted = new HashMap<>();
  private @Nullable Hello laterEpoch;
  private long laterEpochUntil;
  private long removedVersion;
  private long removedUntil;

  Membership(LocalRun self, Ledger ledger) {
    this.self = self;
    this.ledger = ledger;
    roster = ledger.roster();
    fence = new ReopenFence(self, ledger);
  }

  public ReopenFence fence() {
    return fence;
  }

  /** Takes note of a greeting, and returns whether this server may replicate with its sender. */
  boolean greeted(Hello hello) {
    if (self.isEmpty()) {
      considerJoining(hello);
    } else if (!hello.empty()) {
      compareEpochs(hello);
    }
    if (isOfThisCluster(hello)) {
      fence.greeted(hello);
    }
    boolean admitted = admits(hello);
    if (admitted) {
      reported.remove(hello.address());
    } else if (reported.add(hello.address())) {
      self.note(Notice.OPERATOR, "not replicating with " + hello.address() + whyRefused(hello));
    }
    return admitted;
  }

  private String whyRefused(Hello hello) {
    if (isRemoved(hello)) {
      return ", which an operator removed";
    }
    return isOfThisCluster(hello)
        ? " unless it shows that its disk holds nothing that a reopen gave up"
        : ": the whole directory was restored, and only one of the two holds that restore";
  }

  /**
   * Of rivals, an empty disk prefers a restore that has just been made, and then one that serves.
   */
  private void considerJoining(Hello hello) {
    Hello known = remembered();
    if (!hello.empty()
        && (known == null
            || hello.epoch().supersedes(known.epoch().number())
            || (!known.epoch().supersedes(hello.epoch().number())
                && (hello.epoch().number() == known.epoch().number()
                    || appeal(hello) > appeal(known))))) {
      remember(hello);
    }
  }

  private static int appeal(Hello hello) {
    return !hello.knowsVoters() ? 2 : hello.pulse().serving() ? 1 : 0;
  }

  private void remember(Hello hello) {
    laterEpoch = hello;
    laterEpochUntil = self.now() + self.timing().links().hearsay();
  }

  private @Nullable Hello remembered() {
    return self.now() < laterEpochUntil
            && laterEpoch != null
            && !ledger.epochs().hasGivenUp(laterEpoch.epoch().number())
        ? laterEpoch
        : null;
  }

  private void compareEpochs(Hello hello) {
    // Safety rule: one-epoch.
    long own = ledger.epoch();
    Epochs theirs = hello.epoch();
    boolean serves = hello.pulse().serving();
    if (theirs.number() == own) {
      contest(hello.rivalEpoch());
    } else if (theirs.supersedes(own)) {
      if (!ledger.epochs().hasGivenUp(theirs.number())) {
        remember(hello);
      }
      if (serves) {
        // If operators have ruled each out for the other, this one's ruling must not lift that.
        metRestore(hello, ledger.epochs().supersedes(theirs.number()) ? own : theirs.number());
      }
    } else if (ledger.epochs().supersedes(theirs.number())) {
      return;
    } else if (hello.rivalEpoch() == own || (serves && self.isOpen())) {
      contest(theirs.number());
    } else if (serves && rivalEpoch() == 0) {
      metRestore(hello, theirs.number());
    } else if (!hello.knowsVoters() && ledger.electorate().settled() != null) {
      // A restore that waits for its second server must not find old disks serving when it opens.
      remember(hello);
    }
  }

  /** Two rivals have both served. Each server that hears of it closes, and tells those it meets. */
  private void contest(long rival) {
    if (stands(rival) && rivalEpoch() == 0) {
      // At its gate it may have taken that rival for the only one that serves.
      long later = stored().laterEpoch() == rival ? 0 : stored().laterEpoch();
      self.saveDismissal(stored().withRivalEpoch(rival).withLaterEpoch(later));
      self.end("two restores of the whole directory have both been serving");
    }
  }

  /** The epoch over which an operator has yet to choose this one, or 0. */
  public long rivalEpoch() {
    return stands(stored().rivalEpoch()) ? stored().rivalEpoch() : 0;
  }

  /** The restore that this server has met serving, or 0. */
  public long restoreMet() {
    return stands(stored().laterEpoch()) ? stored().laterEpoch() : 0;
  }

  /** Whether it names an epoch that has not been ruled out. */
  private boolean stands(long epoch) {
    return epoch != 0 && !ledger.epochs().supersedes(epoch);
  }

  private void metRestore(Hello hello, long epoch) {
    // Safety rule: dismissal-is-stored.
    if (!stands(stored().laterEpoch())) {
      self.saveDismissal(stored().withLaterEpoch(epoch));
      if (self.isOpen()) {
        self.dismiss(hello.address() + " serves a restore of the whole directory");
      }
    }
  }

  /**
   * Whether a link may stay. An empty disk belongs to no epoch, and joins the latest that it meets.
   */
  boolean admits(Hello hello) {
    return isOfThisCluster(hello) && fence.admits(hello);
  }

  private boolean isOfThisCluster(Hello hello) {
    // Safety rules: one-epoch, removed-stays-out.
    return !isRemoved(hello) && (hello.empty() || hello.epoch().number() == ownEpoch());
  }

  private boolean isRemoved(Hello hello) {
    return roster.isDeclaredGone(hello.address())
        && readmitted.getOrDefault(hello.address(), 0L) <= roster.version(hello.address());
  }

  /** The sender may be the only one left from which this server can fetch that readmission. */
  public void received(Readmitted back) {
    readmitted.merge(back.address(), back.version(), Math::max);
  }

  private long ownEpoch() {
    return self.isEmpty() && remembered() instanceof Hello hello
        ? hello.epoch().number()
        : ledger.epoch();
  }

  /** What tells a server that is not admitted why. Another epoch shows in the greeting itself. */
  @Nullable Message refusalOf(Hello hello) {
    if (isRemoved(hello)) {
      return new Removed(roster.version(hello.address()));
    }
    return isOfThisCluster(hello) && !self.isEmpty() ? fence.terms() : null;
  }

  /** A peer that has not yet heard of a readmission names an older version, and is told so. */
  public void received(Peer peer, Removed removed) {
    if (removed.version() >= roster.version(self.address())) {
      removedVersion = removed.version();
      removedUntil = self.now() + self.timing().links().hearsay();
      boolean news = removedVersion > stored().removedVersion();
      if (news) {
        self.saveDismissal(stored().withRemovedVersion(removedVersion));
      }
      if (!self.identity().suspect() || (news && self.isOpen())) {
        self.dismiss("an operator declared it gone");
      }
    } else if (!roster.isDeclaredGone(self.address())) {
      peer.send(new Readmitted(self.address(), roster.version(self.address())));
    }
  }

  /** Its peers can tell it nothing more, so it may as well have been removed or restored over. */
  public void secretReplaced(String notice) {
    if (!lacksSecret() && self.host().lacksSecret(notice)) {
      self.saveDismissal(stored().withSecretNotice(notice));
      if (self.isOpen()) {
        self.end("the cluster secret was replaced without this server");
      }
    }
  }

  /** Whoever told it may tell it again. */
  public void forget() {
    laterEpochUntil = 0;
    removedUntil = 0;
    self.saveDismissal(Dismissal.NONE);
  }

  /** Why this server must not open and what it needs, as sentences, or null. */
  public @Nullable String exclusion() {
    if (!self.isEmpty() && (stands(stored().laterEpoch()) || remembered() != null)) {
      return "The whole directory was restored, and this disk is not part of that restore. Stop the server, move its data directory aside, and start it. If the restore was a mistake, stop the restored servers instead, and run: ratchet reopen";
    }
    if (rivalEpoch() != 0) {
      return "The whole directory was restored twice, and the servers of both restores were serving. Nothing shows which is the later, so all are closed. Choose a server of the one to keep, and run: ratchet reopen --server NAME";
    }
    if (lacksSecret()) {
      return "The cluster secret was replaced without this server, so it stays closed until it has the new one.";
    }
    if (self.host().lacksSecret(roster.marks()::under)) {
      return "This disk records that the cluster secret was replaced, and the credentials hold the old one. Copy the current cluster-secret.pem to this server. If that is lost, see docs/secrets.md.";
    }
    long told = Math.max(stored().removedVersion(), self.now() < removedUntil ? removedVersion : 0);
    return (told > 0 && told >= roster.version(self.address()))
            || roster.isDeclaredGone(self.address())
        ? "An operator removed this server. To let it back, run on another one: ratchet readmit "
            + self.address()
        : null;
  }

  private boolean lacksSecret() {
    return !stored().secretNotice().isEmpty() && self.host().lacksSecret(stored().secretNotice());
  }

  private Dismissal stored() {
    return self.identity().dismissal();
  }
}
