package dev.ratchet.bench.backlog;

import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.Shuffle;

/**
 * A backlog's writes, in the shift change's mix. Each follows from its place alone, so that all
 * cores can make them, and a check can tell what they leave without a record of them.
 */
final class BacklogWrites {
  /**
   * One write.
   *
   * @param owner the user, or the device's place among those added. One server writes to each.
   * @param micros when a client would have made it, at the peak rate
   */
  record Write(long index, Key key, long value, long owner, long micros) {}

  /** Resets, group edits, adds and deletes. No delete comes before the add that it undoes. */
  private static final String TURNS = "rgrarrgargrardgrrgrd";

  static final int MICROS_A_WRITE = 333;

  /** As many cover duties as 256 sessions hold. After that, each new one ends the oldest. */
  private static final int OPEN_COVERS = 4096;

  private final Hospital hospital;
  private final Backlog backlog;
  private final Shuffle users;
  private final int openCovers;
  private final int[] earlierOfKind = new int[TURNS.length()];
  private final int[] allOfKind = new int[TURNS.length()];

  BacklogWrites(Hospital hospital, Backlog backlog) {
    this.hospital = hospital;
    this.backlog = backlog;
    users = new Shuffle(hospital.users(), hospital.seed());
    openCovers = Math.min(OPEN_COVERS, hospital.users() / 4);
    for (int turn = 0; turn < TURNS.length(); turn++) {
      char kind = TURNS.charAt(turn);
      earlierOfKind[turn] = (int) TURNS.chars().limit(turn).filter(c -> c == kind).count();
      allOfKind[turn] = (int) TURNS.chars().filter(c -> c == kind).count();
    }
  }

  Write at(long index) {
    int turn = (int) (index % TURNS.length());
    long nth = index / TURNS.length() * allOfKind[turn] + earlierOfKind[turn];
    long micros =
        backlog.madeMicros()
            - (backlog.changes() - index) * MICROS_A_WRITE
            + Math.floorMod(draw(~index), MICROS_A_WRITE);
    return switch (TURNS.charAt(turn)) {
      case 'r' -> reset(index, micros);
      case 'g' -> editGroup(index, nth, micros);
      case 'a' -> device(index, nth, Key.PRESENT, micros);
      // A session deletes any of its devices, whose mean age is then a quarter of the time so far.
      default -> device(index, nth + nth / 8, Key.ABSENT, micros);
    };
  }

  /** The add of the device that a write deletes. */
  Write addOf(Write delete) {
    int turn = TURNS.indexOf('a');
    int adds = allOfKind[turn];
    while (earlierOfKind[turn] != delete.owner() % adds) {
      turn = TURNS.indexOf('a', turn + 1);
    }
    return at(delete.owner() / adds * TURNS.length() + turn);
  }

  private Write reset(long index, long micros) {
    double draw = (draw(index) >>> 11) * 0x1p-53;
    int user = users.forward(Shuffle.rank(draw, hospital.users(), backlog.unevenKeys()));
    return new Write(index, new Key(Key.Kind.PASSWORD, user), micros, user, micros);
  }

  private Write editGroup(long index, long nth, long micros) {
    long past = nth - openCovers;
    boolean ends = past >= 0 && past % 2 == 0;
    long duty = past < 0 ? nth : ends ? past / 2 : openCovers + past / 2;
    int user = Math.floorMod(draw(duty + backlog.changes()), hospital.users());
    return new Write(
        index, new Key(Key.Kind.COVER, user), ends ? Key.ABSENT : Key.PRESENT, user, micros);
  }

  private Write device(long index, long nth, long value, long micros) {
    long number = draw(nth + 2 * backlog.changes()) >>> 1 | 1L << 32;
    return new Write(index, new Key(Key.Kind.DEVICE, number), value, nth, micros);
  }

  long draw(long index) {
    return Shuffle.mix(Shuffle.mix(backlog.madeMicros()) + index);
  }
}
