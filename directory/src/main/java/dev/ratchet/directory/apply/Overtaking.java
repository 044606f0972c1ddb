package dev.ratchet.directory.apply;

import dev.ratchet.store.Ids;
import java.util.ArrayList;
import java.util.List;

/** What the batches do to names while a mount is being prepared. */
final class Overtaking {
  /** More would take longer to check than the whole mount. */
  private static final int MAX_NOTES = 200_000;

  private final List<byte[]> names = new ArrayList<>();
  private final Ids leaving = new Ids();
  private int handedNames;
  private boolean complete = true;

  synchronized void add(EncodedChanges changes) {
    complete &= names.size() + leaving.size() < MAX_NOTES;
    if (complete) {
      changes.claims.forEach(claim -> names.add(claim.nameKey()));
      leaving.addAll(changes.leaving());
    }
  }

  /** Has the survey check the notes that it has not had. */
  void handTo(MountSurvey survey) {
    List<byte[]> claimed;
    long[] left;
    synchronized (this) {
      claimed = List.copyOf(names.subList(handedNames, names.size()));
      left = leaving.sorted();
      handedNames = names.size();
      leaving.clear();
    }
    survey.check(claimed, left);
  }

  /** A further layer may claim any of the names, and is checked only against older ones. */
  synchronized void handOverAgain() {
    handedNames = 0;
  }

  synchronized void loseTrack() {
    complete = false;
  }

  synchronized boolean isComplete() {
    return complete;
  }
}
