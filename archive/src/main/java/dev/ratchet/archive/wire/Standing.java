package dev.ratchet.archive.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Position;
import java.util.BitSet;
import java.util.List;

/**
 * Where a server stands. All that its journal had when it was asked is saved by {@code millis}.
 *
 * @param heads empty unless they were asked for, like the {@code pools} that are taken
 * @param lacksSome whether it lacks a change that the question named
 */
public record Standing(
    String cluster,
    Timeline timeline,
    RunId run,
    long millis,
    List<Source> servers,
    List<Position> heads,
    BitSet pools,
    boolean lacksSome) {

  /**
   * The question, which also tells the cluster how its archive does.
   *
   * @param inStepMillis the archive of that timeline can restore every write up to then, or 0
   * @param gapMillis when its last gap ended, or 0
   * @param backupMillis the time of its last backup, once it has every site's writes up to then, or
   *     0
   */
  public record Question(
      List<Position> heads,
      boolean wantsHeads,
      Timeline timeline,
      long inStepMillis,
      long gapMillis,
      long backupMillis) {
    public static Question about(List<Position> heads, boolean wantsHeads) {
      return new Question(heads, wantsHeads, new Timeline(0, 0), 0, 0, 0);
    }

    public static Question read(ByteReader in) {
      return new Question(
          in.list(Position::read),
          in.flag(),
          Timeline.read(in),
          in.varLong(),
          in.varLong(),
          in.varLong());
    }

    public void write(ByteWriter out) {
      timeline.write(out.list(heads, Position::write).flag(wantsHeads));
      out.varLong(inStepMillis).varLong(gapMillis).varLong(backupMillis);
    }
  }

  public static Standing read(ByteReader in) {
    return new Standing(
        in.text(),
        Timeline.read(in),
        RunId.read(in),
        in.varLong(),
        in.list(Source::read),
        in.list(Position::read),
        BitSet.valueOf(in.bytes()),
        in.flag());
  }

  public void write(ByteWriter out) {
    timeline.write(out.text(cluster));
    run.write(out);
    out.varLong(millis)
        .list(servers, Source::write)
        .list(heads, Position::write)
        .bytes(pools.toByteArray())
        .flag(lacksSome);
  }
}
