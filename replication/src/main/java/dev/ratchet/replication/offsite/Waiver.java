package dev.ratchet.replication.offsite;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message.Standing;

/**
 * Says what does without a copy in another site.
 *
 * <p>A site that is alone saves writes on its own servers, unless it is set to refuse them. Once it
 * is linked again those writes are a backlog, and it drains. It goes on saving alone while that is
 * a {@link LongBacklog}, and then new writes wait unjournaled for the rest. What comes in meanwhile
 * lies behind the backlog in the journal, and is shown without a confirmation.
 */
final class Waiver {
  private static final long NO_ORDER = -1;

  private final LocalRun self;
  private final Ledger ledger;
  private final OffSiteCopy copy;
  private final Isolation isolation;
  private final SiteNews news;
  private final Departures departures;
  private final LongBacklog longBacklog;

  /** The journal may be shown up to here without a copy in another site. */
  private long shownUsn;

  /** The last client write that was waived while this server saved alone. */
  private long backlogUsn;

  /** The last client write that may be shown without that copy. */
  private long shownWriteUsn;

  /** An operator's order holds until the journal is off site up to here. */
  private long orderedUsn = NO_ORDER;

  private boolean savesAlone;
  private boolean draining;

  private boolean warned;
  private boolean recalled;

  Waiver(
      LocalRun self,
      Ledger ledger,
      OffSiteCopy copy,
      Isolation isolation,
      SiteNews news,
      Departures departures) {
    this.self = self;
    this.ledger = ledger;
    this.copy = copy;
    this.isolation = isolation;
    this.news = news;
    this.departures = departures;
    longBacklog = new LongBacklog(self, ledger, copy);
  }

  /** There is no other site, so nothing is owed to one. */
  void rest() {
    shownUsn = ledger.lastUsn();
    backlogUsn = 0;
    shownWriteUsn = 0;
    orderedUsn = NO_ORDER;
    savesAlone = false;
    draining = false;
    warned = false;
    longBacklog.end();
  }

  /**
   * @param listens whether the gate has its answers, so that the mates have been heard
   */
  void advance(boolean listens, long roundTripMillis) {
    // Safety rules: alone-by-silence, strict-site.
    boolean alone = isolation.isAlone();
    if (!alone && copy.usn() >= orderedUsn) {
      orderedUsn = NO_ORDER;
    }
    boolean bySetting = isApart(alone, roundTripMillis) && !self.settings().refusesWhenCutOff();
    savesAlone = bySetting || orderedUsn != NO_ORDER;
    if (savesAlone) {
      backlogUsn = ledger.lastWriteUsn();
    }
    if (listens) {
      remember();
    }
    draining = hasBacklog() || news.anyMateIs(Standing.DRAINING);

    if (waivesShowing()) {
      shownUsn = ledger.lastUsn();
      shownWriteUsn = ledger.lastWriteUsn();
    } else if (alone) {
      shownUsn = Math.max(shownUsn, departures.usn());
    }
    report();
  }

  /** Whether a new write could not reach another site soon. */
  private boolean isApart(boolean alone, long roundTripMillis) {
    if (alone) {
      longBacklog.grow();
      return true;
    }
    if (savesAlone && haveMatesDrained()) {
      // This server may have been frozen through the heal, and know nothing of it yet.
      longBacklog.end();
    }
    return longBacklog.cross(roundTripMillis);
  }

  private boolean haveMatesDrained() {
    return news.anyMateIs(Standing.LINKED)
        && !news.anyMateIs(Standing.DRAINING)
        && !news.anyMateIs(Standing.SILENT);
  }

  /**
   * The disk says whether there is a backlog, so that a restart neither hides it nor waits for it.
   */
  private void remember() {
    boolean stored = self.identity().savedAlone();
    if (!recalled && stored && !news.anyMateIs(Standing.LINKED)) {
      backlogUsn = ledger.lastWriteUsn();
    }
    recalled = true;
    boolean owes = savesAlone || hasBacklog();
    if (owes != stored && self.disk().hasRoom()) {
      self.amend(self.identity().withSavedAlone(owes));
    }
  }

  /** Saves alone until what the journal holds now has crossed. */
  void order() {
    orderedUsn = ledger.lastUsn();
  }

  private void report() {
    if (isCutOff() && !warned) {
      self.note(
          Notice.SITE_APART,
          "the site "
              + self.settings().site()
              + " is cut off from the other sites: "
              + (refusesWrites()
                  ? "it refuses writes"
                  : "writes are saved on two of its own servers only"));
    } else if (warned && !isCutOff()) {
      self.note(Notice.SITE_WHOLE, "writes are saved in two sites again");
    }
    warned = isCutOff();
  }

  private boolean hasBacklog() {
    return copy.usn() < backlogUsn;
  }

  Standing standing() {
    return isolation.isSilent()
        ? Standing.SILENT
        : savesAlone || hasBacklog() ? Standing.DRAINING : Standing.LINKED;
  }

  long shownUsn() {
    return shownUsn;
  }

  boolean savesAlone() {
    return savesAlone;
  }

  /** Whether new changes are shown without a copy in another site. */
  boolean waivesShowing() {
    return savesAlone || draining;
  }

  /** Whether a new write is to wait before it is journaled. */
  boolean holdsWrites() {
    return !savesAlone && draining;
  }

  boolean refusesWrites() {
    return isolation.isAlone() && !savesAlone;
  }

  /** Whether the site is alone, or shows writes from then that have yet to cross. */
  boolean isCutOff() {
    return isolation.seemsAlone() || waivesShowing() || copy.usn() < shownWriteUsn;
  }
}
