package dev.ratchet.reference.model;

import java.util.List;
import java.util.stream.Stream;

/** One-time codes. A history gives a code by how many steps its device's clock is ahead. */
public record Codes(View view, String account) {
  Truth areNeeded() {
    Truth asked = new Rights(view, account).holdsRole().not().or(Truth.MAYBE);
    return view.hasPolicy(account, Attribute.NEEDS_CODE).and(asked);
  }

  boolean accepts(int lead) {
    Undecided.unless(areNeeded().holds());
    return !view.sureValues(account, Attribute.SECRET).isEmpty() && Math.abs(lead - drift()) <= 1;
  }

  private int drift() {
    List<String> drift = view.sureValues(account, Attribute.DRIFT);
    return !drift.isEmpty() && hasDrift().holds() ? Integer.parseInt(drift.getFirst()) : 0;
  }

  /** A drift counts until the secret is written again. */
  public Truth hasDrift() {
    List<Write> drifts = view.replaces(account, Attribute.DRIFT);
    List<Write> secrets = view.replaces(account, Attribute.SECRET);
    Truth counts = Truth.MAYBE;
    if (isFollowedByOne(secrets, drifts)) {
      counts = Truth.YES;
    } else if (isFollowedByOne(drifts, secrets)) {
      counts = Truth.NO;
    }
    return view.hasAny(account, Attribute.DRIFT).and(counts);
  }

  /** Whether the last of the {@code later} writes had seen all of both kinds. */
  private static boolean isFollowedByOne(List<Write> earlier, List<Write> later) {
    return !later.isEmpty()
        && Stream.concat(earlier.stream(), later.stream()).allMatch(later.getLast()::saw);
  }
}
