package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.Wiped;
import java.util.List;

/** One-time codes. A history gives a code by how many steps its device's clock is ahead. */
record Codes(View view, String account) {
  Truth areNeeded() {
    Truth asked = new Rights(view, account).holdsRole().not().or(Truth.MAYBE);
    return view.hasPolicy(account, Attribute.NEEDS_CODE).and(asked);
  }

  boolean accepts(int lead) {
    Undecided.unless(areNeeded().holds());
    return !view.sureValues(account, Attribute.SECRET).isEmpty() && Math.abs(lead - drift()) <= 1;
  }

  /** A drift counts until the secret is written again. */
  private int drift() {
    List<String> drift = view.sureValues(account, Attribute.DRIFT);
    if (drift.isEmpty()) {
      return 0;
    }
    Write ofDrift = lastWrite(Attribute.DRIFT);
    Write ofSecret = lastWrite(Attribute.SECRET);
    Undecided.unless(ofDrift.saw(ofSecret) || ofSecret.saw(ofDrift));
    return ofDrift.saw(ofSecret) ? Integer.parseInt(drift.getFirst()) : 0;
  }

  private Write lastWrite(Attribute attribute) {
    List<Write> writes =
        view.factsOf(account).stream()
            .filter(it -> it.fact().equals(new Wiped(account, attribute)))
            .map(Said::write)
            .toList();
    Undecided.unless(writes.stream().allMatch(writes.getLast()::saw));
    return writes.getLast();
  }
}
