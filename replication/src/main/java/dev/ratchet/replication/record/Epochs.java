package dev.ratchet.replication.record;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which restore of the whole directory a disk belongs to. Two epochs are rivals if neither
 * supersedes the other.
 *
 * @param number names the epoch, and is 0 before the first restore
 * @param superseded the epochs that its backup came from, and rivals that an operator ruled out. A
 *     restore of this epoch that an operator has given up is listed with a minus sign.
 */
public record Epochs(long number, List<Long> superseded) {
  public static final Epochs NONE = new Epochs(0, List.of());

  public Epochs begin(long next) {
    return new Epochs(next, ruleOut(number).superseded);
  }

  public Epochs ruleOut(long other) {
    return supersedes(other)
        ? this
        : new Epochs(number, Stream.concat(superseded.stream(), Stream.of(other)).toList());
  }

  /** What to rule out, so as to give up that restore. */
  public static long givenUp(long restore) {
    return -restore;
  }

  /** Such a restore still wins if it serves, since the operator may have been wrong. */
  public boolean hasGivenUp(long restore) {
    return restore != 0 && superseded.contains(givenUp(restore));
  }

  public boolean supersedes(long other) {
    return (other == 0 && number != 0) || superseded.contains(other);
  }
}
