package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What only the server that takes a write knows of it. It follows the operations in a payload of
 * format 4, for the history. No store reads or keeps it.
 *
 * @param overwritten one for each modify or rename that the author asked for
 * @param waitedMillis how long before its stamp the request arrived, or 0 if that does not matter.
 *     It needs format 5.
 * @param wholeSets the sets, stored by value, that it replaced, and members that it edited on a
 *     condition on them. No stamp shows a waiting write that these are newer. It needs format 5.
 * @param forwardId the name that the request had from the server that passed it to the owner, or 0.
 *     It needs format 5.
 * @param kept by its first operation
 * @param leadMillis how far the latest date among the writes that its server had seen lay after its
 *     own, as it may if clocks differ. Any but 0 needs format 6.
 */
public record Provenance(
    Author author,
    String server,
    List<Overwritten> overwritten,
    long waitedMillis,
    List<String> wholeSets,
    long forwardId,
    KeptValues kept,
    long leadMillis) {
  public Provenance(Author author, String server, List<Overwritten> overwritten) {
    this(author, server, overwritten, 0, List.of(), 0, KeptValues.NONE, 0);
  }

  /**
   * What an operation found.
   *
   * @param op its position in the change
   * @param name null unless it is a rename
   * @param edits in order, without those that only keep books or stamp a value again
   */
  public record Overwritten(int op, @Nullable Name name, List<Prior> edits) {}

  /**
   * What an edit found.
   *
   * @param edit its position in its operation
   * @param values in their stored form, if they are {@link Kind#LISTED}
   */
  public record Prior(int edit, Kind kind, List<byte[]> values) {
    /** The order is part of the format. */
    public enum Kind {
      /**
       * It follows from the edit: a single value was the other way, or a replace changed nothing.
       */
      IMPLIED,
      /** From format 6 on, an edit of a single value that was that way already lists none. */
      LISTED,
      /** The values are secret, or too large. */
      WITHHELD
    }
  }

  private static final List<Prior.Kind> KINDS = List.of(Prior.Kind.values());

  static Provenance read(ByteReader in) {
    return new Provenance(
        Author.read(in),
        in.text(),
        in.list(each ->
            new Overwritten(
                each.varInt(),
                each.flag() ? Name.read(each) : null,
                each.list(Provenance::readPrior))),
        in.hasMore() ? in.varLong() : 0,
        in.hasMore() ? in.texts() : List.of(),
        in.hasMore() ? in.varLong() : 0,
        in.hasMore() ? KeptValues.read(in) : KeptValues.NONE,
        in.hasMore() ? in.varLong() : 0);
  }

  private static Prior readPrior(ByteReader in) {
    int code = in.varInt();
    Prior.Kind kind = KINDS.get(code % KINDS.size());
    return new Prior(
        code / KINDS.size(),
        kind,
        kind == Prior.Kind.LISTED ? in.list(ByteReader::bytes) : List.of());
  }

  ByteWriter encode() {
    ByteWriter out = new ByteWriter();
    author.write(out);
    out.text(server).varLong(overwritten.size());
    for (Overwritten each : overwritten) {
      out.varLong(each.op).flag(each.name != null);
      if (each.name != null) {
        each.name.write(out);
      }
      out.list(each.edits, Provenance::writePrior);
    }
    if (needsFifthFormat()) {
      out.varLong(waitedMillis).texts(wholeSets).varLong(forwardId);
    }
    if (!kept.equals(KeptValues.NONE) || leadMillis != 0) {
      kept.write(out);
    }
    if (leadMillis != 0) {
      out.varLong(leadMillis);
    }
    return out;
  }

  boolean needsFifthFormat() {
    return waitedMillis != 0
        || !wholeSets.isEmpty()
        || forwardId != 0
        || leadMillis != 0
        || !kept.equals(KeptValues.NONE);
  }

  private static void writePrior(Prior prior, ByteWriter out) {
    out.varLong((long) prior.edit * KINDS.size() + KINDS.indexOf(prior.kind));
    if (prior.kind == Prior.Kind.LISTED) {
      out.list(prior.values, (value, to) -> to.bytes(value));
    }
  }
}
