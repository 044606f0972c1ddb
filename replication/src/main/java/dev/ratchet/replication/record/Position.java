package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A USN in one run's journal. */
public record Position(RunId run, long usn) {
  public static Position read(ByteReader in) {
    return new Position(RunId.read(in), in.varLong());
  }

  /** Whether the first vector is as far as the second for every run. */
  public static boolean cover(List<Position> all, List<Position> some) {
    Map<RunId, Long> usns = all.stream().collect(Collectors.toMap(Position::run, Position::usn));
    return some.stream().allMatch(each -> usns.getOrDefault(each.run, 0L) >= each.usn);
  }

  public void write(ByteWriter out) {
    run.write(out);
    out.varLong(usn);
  }
}
