package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Says where an event is. Every keeper orders them alike, so one can serve as a page's cursor. */
record Posting(long entry, long millis, RunId origin, long usn) {
  /** The postings of one change are equal. */
  static final Comparator<Posting> OLDEST_FIRST =
      Comparator.comparingLong(Posting::millis)
          .thenComparingLong(each -> each.origin.high())
          .thenComparingLong(each -> each.origin.low())
          .thenComparingLong(Posting::usn);

  static Posting of(long entry, Stamp stamp) {
    return new Posting(entry, stamp.timeMillis(), stamp.origin(), stamp.originUsn());
  }

  /** An origin is spelled out once, and then goes by its number. */
  static byte[] encode(List<Posting> postings) {
    ByteWriter out = new ByteWriter(32 + 12 * postings.size());
    Map<RunId, Integer> origins = new HashMap<>();
    long millis = 0;
    for (Posting each : postings) {
      if (origins.putIfAbsent(each.origin, origins.size()) instanceof Integer number) {
        out.varLong(number);
      } else {
        each.origin.write(out.varLong(origins.size() - 1));
      }
      out.varLong(each.entry).signedVarLong(each.millis - millis).varLong(each.usn);
      millis = each.millis;
    }
    return out.toArray();
  }

  static void decode(byte[] bytes, Consumer<Posting> visitor) {
    List<RunId> origins = new ArrayList<>();
    long millis = 0;
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      int number = in.varInt();
      if (number == origins.size()) {
        origins.add(RunId.read(in));
      } else if (number > origins.size()) {
        throw new MalformedException("a posting has no origin");
      }
      long entry = in.varLong();
      millis += in.signedVarLong();
      visitor.accept(new Posting(entry, millis, origins.get(number), in.varLong()));
    }
  }
}
