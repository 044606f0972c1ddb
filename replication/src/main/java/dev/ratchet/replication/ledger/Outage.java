package dev.ratchet.replication.ledger;

import dev.ratchet.replication.record.Control;
import java.util.List;

/**
 * The last time that servers started and found none running, or zeros. It lies in the {@link
 * Marks}, so that later restarts and reverts neither end nor imitate it.
 *
 * @param fromMillis the last change on their disks
 * @param untilMillis their start
 */
public record Outage(long fromMillis, long untilMillis) {
  private static final String FROM = "outage from";
  private static final String UNTIL = "outage until";

  public static Outage in(Ledger ledger) {
    return new Outage(ledger.roster().marks().get(FROM), ledger.roster().marks().get(UNTIL));
  }

  public List<Control> marks() {
    return List.of(Marks.record(FROM, fromMillis), Marks.record(UNTIL, untilMillis));
  }
}
