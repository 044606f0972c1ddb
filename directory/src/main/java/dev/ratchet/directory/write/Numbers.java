package dev.ratchet.directory.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.Write;
import dev.ratchet.schema.Types;
import java.util.List;

/** Takes numbers from the run's pool, passing over those that an import or a client has used. */
final class Numbers {
  private Numbers() {}

  static byte[] sid(String domainSid, long rid) {
    return domainSid.concat("-").concat(Long.toString(rid)).getBytes(UTF_8);
  }

  static byte[] text(long number) {
    return Long.toString(number).getBytes(UTF_8);
  }

  /** A number that is free as a RID (if one is needed) and for each attribute, or NO_ID. */
  static long take(
      Write.Draft draft, boolean rid, List<PosixNumber> uses, Directory directory, Tail tail) {
    long number;
    do {
      number = draft.takeId();
    } while (number != Write.Draft.NO_ID && taken(number, rid, uses, directory, tail));
    return number;
  }

  /** A pool's numbers are neighbours in each index, so only its first probe can reach the disk. */
  private static boolean taken(
      long number, boolean rid, List<PosixNumber> uses, Directory directory, Tail tail) {
    for (PosixNumber use : uses) {
      byte[] value = text(number);
      if (tail.lastTouched(List.of(Key.number(use.type(), value))) > 0
          || directory.holding(use.type(), value, 1).length > 0) {
        return true;
      }
    }
    return rid
        && directory.holding(Types.OBJECT_SID, sid(directory.domainSid(), number), 1).length > 0;
  }
}
