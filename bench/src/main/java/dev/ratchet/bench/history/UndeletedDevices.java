package dev.ratchet.bench.history;

import java.util.List;

/** A device is added once, so a write that makes it present after its delete is an undelete. */
final class UndeletedDevices {
  private UndeletedDevices() {}

  /** Whether an undelete that was not refused was sent after the last saved delete, and by then. */
  static boolean explain(List<Event> writes, long micros) {
    boolean deleted = false;
    boolean undeleted = false;
    for (Event write : writes) {
      if (write.micros() > micros || write.type() == Event.Type.REFUSED) {
        continue;
      }
      if (write.value() == Key.PRESENT) {
        undeleted = deleted;
      } else {
        deleted = true;
        undeleted &= write.type() == Event.Type.UNKNOWN;
      }
    }
    return undeleted;
  }
}
