package dev.ratchet.archive.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.log.Stretch;
import dev.ratchet.replication.record.ChangeCodec;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next part of one run's journal.
 *
 * @param afterUsn where the stretches begin. The archive's heads cover all that was passed over.
 * @param goal null if the question brought its own
 * @param millis the cluster's time, after all of these changes were saved
 */
public record News(
    Timeline timeline,
    RunId run,
    long afterUsn,
    List<Stretch> stretches,
    @Nullable Goal goal,
    long millis) {

  /**
   * Up to {@code usn}, the journal has every write that its site had saved by {@code millis}.
   *
   * @param everySite whether that holds for the other sites' writes too
   * @param lacksSome whether the server lacks a change that the question named
   */
  public record Goal(
      long usn, long millis, boolean everySite, List<String> sites, boolean lacksSome) {
    private static Goal read(ByteReader in) {
      return new Goal(in.varLong(), in.varLong(), in.flag(), in.texts(), in.flag());
    }

    private void write(ByteWriter out) {
      out.varLong(usn).varLong(millis).flag(everySite).texts(sites).flag(lacksSome);
    }
  }

  /**
   * The question. Another run than the one that it names answers with its name alone.
   *
   * @param goalUsn that of an earlier answer, or 0 for a new goal
   * @param heads the archive's, or none
   */
  public record Question(RunId run, long afterUsn, long goalUsn, List<Position> heads) {
    public static Question read(ByteReader in) {
      return new Question(RunId.read(in), in.varLong(), in.varLong(), in.list(Position::read));
    }

    public void write(ByteWriter out) {
      run.write(out);
      out.varLong(afterUsn).varLong(goalUsn).list(heads, Position::write);
    }
  }

  public static News read(ByteReader in) {
    return new News(
        Timeline.read(in),
        RunId.read(in),
        in.varLong(),
        in.list(News::readStretch),
        in.flag() ? Goal.read(in) : null,
        in.varLong());
  }

  public void write(ByteWriter out) {
    timeline.write(out);
    run.write(out);
    out.varLong(afterUsn).list(stretches, News::writeStretch).flag(goal != null);
    if (goal != null) {
      goal.write(out);
    }
    out.varLong(millis);
  }

  private static Stretch readStretch(ByteReader in) {
    return new Stretch(
        in.flag() ? PackedChanges.read(in) : new PlainChanges(ChangeCodec.read(in)),
        in.list(Position::read),
        in.varLong());
  }

  private static void writeStretch(Stretch stretch, ByteWriter out) {
    if (stretch.block() instanceof PackedChanges packed) {
      packed.write(out.flag(true));
    } else {
      ChangeCodec.write(stretch.block().changes(), out.flag(false));
    }
    out.list(stretch.absent(), Position::write).varLong(stretch.lastUsn());
  }
}
