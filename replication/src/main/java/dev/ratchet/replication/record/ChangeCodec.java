package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes a list of changes for disk and wire: each origin once, and numbers as differences. */
public final class ChangeCodec {
  private ChangeCodec() {}

  public static void write(List<Change> changes, ByteWriter out) {
    Map<RunId, Integer> origins = new HashMap<>();
    long timeMillis = 0;
    out.varLong(changes.size());
    for (Change change : changes) {
      Stamp stamp = change.stamp();
      int next = origins.size();
      Integer known = origins.putIfAbsent(stamp.origin(), next);
      out.varLong((long) (known == null ? next : known) << 1 | (change.control() ? 1 : 0));
      if (known == null) {
        stamp.origin().write(out);
      }
      out.varLong(stamp.originUsn())
          .varLong(stamp.originUsn() - change.previousUsn())
          .signedVarLong(stamp.timeMillis() - timeMillis)
          .signedVarLong(stamp.version() - stamp.timeMillis())
          .bytes(change.payload());
      timeMillis = stamp.timeMillis();
    }
  }

  public static List<Change> read(ByteReader in) {
    int count = in.count();
    List<Change> changes = new ArrayList<>(count);
    List<RunId> origins = new ArrayList<>();
    long timeMillis = 0;
    for (int i = 0; i < count; i++) {
      int tag = in.varInt();
      int origin = tag >>> 1;
      if (origin == origins.size()) {
        origins.add(RunId.read(in));
      } else if (origin > origins.size()) {
        throw new MalformedException("a change names an origin that its batch lacks");
      }
      long usn = in.varLong();
      long previousUsn = usn - in.varLong();
      timeMillis += in.signedVarLong();
      Stamp stamp =
          new Stamp(timeMillis + in.signedVarLong(), timeMillis, origins.get(origin), usn);
      changes.add(new Change(stamp, previousUsn, (tag & 1) != 0, in.bytes()));
    }
    return changes;
  }
}
