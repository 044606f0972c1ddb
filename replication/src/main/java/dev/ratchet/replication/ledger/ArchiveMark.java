package dev.ratchet.replication.ledger;

import java.util.Map;

/** The {@link Marks} about the archive, each a time. A new epoch has none until one reports. */
public enum ArchiveMark {
  /** The archive can restore every write up to then. */
  IN_STEP("in step"),
  /** Its last gap ended then. */
  GAP("gap"),
  /** The last {@link #IN_STEP} of an archive that an operator has stopped for good. */
  RETIRED("retired"),
  /** The last {@link #IN_STEP} of an archive that signs in, and has no pass for a closed server. */
  AS_PERSON("as person");

  private final String words;

  ArchiveMark(String words) {
    this.words = words;
  }

  public String nameIn(Ledger ledger) {
    return "archive " + ledger.epoch() + " " + words;
  }

  public long in(Ledger ledger) {
    return ledger.roster().marks().get(nameIn(ledger));
  }

  public long inAnyEpoch(Ledger ledger) {
    Map<String, Long> marks = ledger.roster().marks().under("archive ");
    marks.keySet().removeIf(name -> !name.endsWith(words));
    return marks.values().stream().reduce(0L, Math::max);
  }

  /** Whether the cluster has an archive that can speak to a server at its gate. */
  public static boolean showsWitness(Ledger ledger) {
    return IN_STEP.in(ledger) > Math.max(RETIRED.in(ledger), AS_PERSON.in(ledger));
  }
}
