package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.model.Lists;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Step;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a change's operations, as they are journaled and replicated. They start with the
 * oldest spoken {@link Format} that can say them, and from format 4 on may end with a {@link
 * Provenance}.
 */
public final class Payload {

  static final int ADD = 1;
  static final int MODIFY = 2;
  private static final int RENAME = 3;
  private static final int DELETE = 4;
  private static final int MARK = 5;
  private static final int AUTHORED_DELETE = 6;
  private static final int UNDELETE = 7;
  private static final int VACATE = 8;
  private static final int HELD_NAME = 9;
  private static final int MERGE = 32;
  private static final int HIDE_TREE = 220;
  private static final int HIDDEN_DELETE = 221;
  private static final int HIDE_LISTED = 222;
  private static final int TREE_STEP = 223;
  private static final int RECLAIM = 224;

  static final int REPLACE = 1;
  static final int VALUE = 2;
  private static final int MEMBER = 3;
  private static final int MEMBER_NAME = 4;
  private static final int NAMING_VALUE = 5;
  private static final int CONDENSE = 6;
  private static final int RESTATE = 7;
  private static final int EARLIER_MEMBER = 8;
  private static final int REMOVED_SPELLINGS = 220;
  private static final int SEEN_MOVES = 221;
  private static final int EARLIER_VALUE = 222;
  private static final int EARLIER_MEMBER_NAME = 223;
  private static final int REPEATED_MEMBER = 224;
  private static final int KEEPING_NAMING_VALUE = 225;
  private static final int KEEPING_REPEATED_MEMBER = 226;
  private static final int BEGUN_MEMBER_NAME = 227;
  private static final int STEPPED = 240;

  private static final List<Op.HeldName.Event> EVENTS = List.of(Op.HeldName.Event.values());

  private Payload() {}

  public static byte[] encode(List<Op> ops) {
    int format = formatOf(ops, Format.THIRD);
    return new ByteWriter(256).unsignedByte(format).list(ops, Payload::writeOp).toArray();
  }

  public static byte[] encode(List<Op> ops, Provenance provenance) {
    int format = formatOf(ops, provenance.needsFifthFormat() ? Format.FIFTH : Format.FOURTH);
    return new ByteWriter(256)
        .unsignedByte(provenance.leadMillis() != 0 ? Format.SIXTH : format)
        .list(ops, Payload::writeOp)
        .bytes(provenance.encode())
        .toArray();
  }

  /** Null for a change that was made under an earlier format. */
  public static @Nullable Provenance provenance(byte[] payload, PlainOp scratch) {
    ByteReader in = new ByteReader(payload);
    if (format(payload) < Format.FOURTH) {
      return null;
    }
    visitOps(in, scratch, (_, _, _, _) -> {});
    return in.hasMore() ? Provenance.read(new ByteReader(in.bytes())) : null;
  }

  /** The entry of the first operation, which a client's write always has. */
  public static long target(byte[] payload) {
    ByteReader in = open(new ByteReader(payload));
    var _ = in.count();
    return in.varLong();
  }

  /** What a server needs to read the payload. */
  public static int format(byte[] payload) {
    return payload[0];
  }

  private static int formatOf(List<Op> ops, int least) {
    if (Lists.any(ops, Payload::needsSixthFormat)) {
      return Format.SIXTH;
    }
    if (Lists.any(ops, Payload::needsFifthFormat)) {
      return Format.FIFTH;
    }
    return least < Format.FOURTH && Lists.any(ops, Payload::needsFourthFormat)
        ? Format.FOURTH
        : least;
  }

  private static boolean needsSixthFormat(Op op) {
    return op instanceof Op.Merge merge
        ? Lists.any(merge.names(), name -> needsSixthFormat(name.edit()))
        : Lists.any(ChangeSize.editsOf(op), Payload::needsSixthFormat);
  }

  private static boolean needsSixthFormat(Edit edit) {
    return edit.step() != null
        || (edit instanceof Edit.NamingValue value && value.keepsLast())
        || (edit instanceof Edit.Member link && link.keepsLast())
        || (edit instanceof Edit.MemberName name && name.began() != 0);
  }

  private static boolean needsFifthFormat(Op op) {
    return switch (op) {
      case Op.Delete delete -> !delete.ownStamp();
      case Op.HideTree hide -> hide.isListed();
      case Op.HeldName held -> held.event() == Op.HeldName.Event.FIRST_RENAME;
      case Op.Rename rename -> rename.given() != null;
      case Op.Modify modify -> Lists.any(modify.edits(), Payload::needsFifthFormat);
      default -> false;
    };
  }

  private static boolean needsFifthFormat(Edit edit) {
    return (edit instanceof Edit.Value value && value.version() != null)
        || (edit instanceof Edit.Member link && link.began() != null)
        || (edit instanceof Edit.MemberName name && name.version() != null);
  }

  private static boolean needsFourthFormat(Op op) {
    return switch (op) {
      case Op.Add add -> needsFourthFormat(add.edits());
      case Op.Modify modify -> needsFourthFormat(modify.edits());
      case Op.Rename rename -> needsFourthFormat(rename.edits());
      case Op.Delete delete -> delete.tree() != null;
      case Op.HideTree _ -> true;
      case Op.HeldName held -> held.event().compareTo(Op.HeldName.Event.NO_HOLDER) > 0;
      case Op.Mark _, Op.Undelete _, Op.Vacate _, Op.Merge _ -> false;
    };
  }

  private static boolean needsFourthFormat(List<Edit> edits) {
    return Lists.any(
        edits, edit -> edit instanceof Edit.RemovedSpellings || edit instanceof Edit.SeenMoves);
  }

  /** Takes an operation's entry, and where its bytes lie after the ID. */
  public interface OpVisitor {
    /** {@code op} is null if it is a {@link PlainOp}. */
    void visit(long id, int start, int end, @Nullable Op op);
  }

  public static List<Op> decode(byte[] payload) {
    ByteReader in = open(new ByteReader(payload));
    List<Op> ops = in.list(Payload::readOp);
    requireEnd(in);
    return ops;
  }

  /** Finds the operations, and decodes only the less common ones to do so. */
  public static void forEach(ByteReader payload, PlainOp scratch, OpVisitor visitor) {
    visitOps(payload, scratch, visitor);
    requireEnd(payload);
  }

  private static void visitOps(ByteReader payload, PlainOp scratch, OpVisitor visitor) {
    for (int left = open(payload).count(); left > 0; left--) {
      long id = payload.varLong();
      int start = payload.position();
      Op op = scratch.read(payload) ? null : readOp(id, payload.backTo(start));
      visitor.visit(id, start, payload.position(), op);
    }
  }

  private static ByteReader open(ByteReader in) {
    int format = in.unsignedByte();
    if (format < Format.FIRST || format > Format.NEWEST) {
      throw new MalformedException("a change has format " + format + ": upgrade this server");
    }
    return in;
  }

  /** Passes over the provenance, which is never empty. */
  private static void requireEnd(ByteReader in) {
    if (!in.hasMore()) {
      return;
    }
    int length = in.varInt();
    in.skip(length);
    if (length == 0 || in.hasMore()) {
      throw new MalformedException("a change is longer than its operations");
    }
  }

  private static void writeOp(Op op, ByteWriter out) {
    out.varLong(op.id());
    switch (op) {
      case Op.Add add -> {
        out.unsignedByte(ADD)
            .fixed64(add.uuid().getMostSignificantBits())
            .fixed64(add.uuid().getLeastSignificantBits());
        add.name().write(out);
        out.list(add.edits(), Payload::writeEdit);
      }
      case Op.Modify modify -> out.unsignedByte(MODIFY).list(modify.edits(), Payload::writeEdit);
      case Op.Rename rename -> {
        rename.name().write(out.unsignedByte(rename.given() == null ? RENAME : RECLAIM));
        out.list(rename.edits(), Payload::writeEdit);
        if (rename.given() instanceof Stamp given) {
          given.write(out);
        }
      }
      case Op.Delete delete -> {
        if (delete.author() instanceof Long author) {
          int step = delete.ownStamp() ? HIDDEN_DELETE : TREE_STEP;
          out.unsignedByte(delete.tree() == null ? AUTHORED_DELETE : step).varLong(author);
          if (delete.tree() instanceof Stamp tree) {
            tree.write(out);
          }
        } else {
          out.unsignedByte(DELETE);
        }
      }
      case Op.Undelete undelete ->
          out.unsignedByte(UNDELETE).list(undelete.deletes(), Stamp::write);
      case Op.HideTree hide -> {
        out.unsignedByte(hide.isListed() ? HIDE_LISTED : HIDE_TREE);
        out.varLong(hide.author()).varLong(hide.deletes());
        if (hide.isListed()) {
          hide.entries().write(out.varLong(hide.proxy()));
        }
      }
      case Op.Vacate vacate -> out.unsignedByte(VACATE).fixed64(vacate.dnHash());
      case Op.HeldName held -> {
        held.name().write(out.unsignedByte(HELD_NAME));
        out.varLong(held.since()).unsignedByte(EVENTS.indexOf(held.event()));
      }
      case Op.Mark mark -> mark.nameStamp().write(out.unsignedByte(MARK));
      case Op.Merge merge ->
          out.unsignedByte(MERGE).bytes(merge.state()).list(merge.names(), Payload::writeName);
    }
  }

  private static Op readOp(ByteReader in) {
    return readOp(in.varLong(), in);
  }

  /** Reads what follows the ID. */
  public static Op readOp(long id, ByteReader in) {
    int kind = in.unsignedByte();
    return switch (kind) {
      case ADD -> new Op.Add(id, new UUID(in.fixed64(), in.fixed64()), Name.read(in), edits(in));
      case MODIFY -> new Op.Modify(id, edits(in));
      case RENAME -> new Op.Rename(id, Name.read(in), edits(in));
      case RECLAIM -> new Op.Rename(id, Name.read(in), edits(in), Stamp.read(in));
      case DELETE -> new Op.Delete(id);
      case AUTHORED_DELETE -> new Op.Delete(id, in.varLong());
      case HIDDEN_DELETE -> new Op.Delete(id, in.varLong(), Stamp.read(in));
      case HIDE_TREE -> new Op.HideTree(id, in.varLong(), in.varInt());
      case TREE_STEP -> new Op.Delete(id, in.varLong(), Stamp.read(in), false);
      case HIDE_LISTED ->
          new Op.HideTree(id, in.varLong(), in.varInt(), in.varLong(), IdRanges.read(in));
      case UNDELETE -> new Op.Undelete(id, in.list(Stamp::read));
      case VACATE -> new Op.Vacate(id, in.fixed64());
      case HELD_NAME -> new Op.HeldName(id, Name.read(in), in.varLong(), event(in.unsignedByte()));
      case MARK -> new Op.Mark(id, Stamp.read(in));
      case MERGE -> new Op.Merge(id, in.bytes(), in.list(Payload::readName));
      default -> throw new MalformedException("unknown operation " + kind + " in a change");
    };
  }

  private static Op.HeldName.Event event(int code) {
    if (code >= EVENTS.size()) {
      throw new MalformedException("unknown event " + code + " of a name");
    }
    return EVENTS.get(code);
  }

  private static void writeName(Op.StampedName name, ByteWriter out) {
    writeEdit(name.edit(), out);
    name.stamp().write(out);
  }

  private static Op.StampedName readName(ByteReader in) {
    if (readEdit(in) instanceof Edit.MemberName edit) {
      return new Op.StampedName(edit, Stamp.read(in));
    }
    throw new MalformedException("a merged member value is not a name");
  }

  private static void writeEdit(Edit edit, ByteWriter out) {
    if (edit.step() instanceof Step step) {
      step.write(out.unsignedByte(STEPPED));
    }
    switch (edit) {
      case Edit.Replace e ->
          out.unsignedByte(REPLACE).text(e.attribute()).list(e.values(), (v, to) -> to.bytes(v));
      case Edit.Value e -> {
        out.unsignedByte(e.version() == null ? VALUE : EARLIER_VALUE);
        writeVersion(e.version(), out.text(e.attribute()).bytes(e.value()).flag(e.present()));
      }
      case Edit.NamingValue e ->
          out.unsignedByte(e.keepsLast() ? KEEPING_NAMING_VALUE : NAMING_VALUE)
              .text(e.attribute())
              .bytes(e.value());
      case Edit.Condense e -> e.removals().write(out.unsignedByte(CONDENSE).text(e.attribute()));
      case Edit.RemovedSpellings e ->
          out.unsignedByte(REMOVED_SPELLINGS)
              .text(e.attribute())
              .list(e.hashes(), (hash, to) -> to.fixed64(hash));
      case Edit.SeenMoves e ->
          out.unsignedByte(SEEN_MOVES).list(e.versions(), (version, to) -> to.varLong(version));
      case Edit.Restate e ->
          out.unsignedByte(RESTATE)
              .text(e.attribute())
              .varLong(e.version())
              .list(e.values(), (v, to) -> to.bytes(v));
      case Edit.Member e when e.began() != null -> {
        out.unsignedByte(e.keepsLast() ? KEEPING_REPEATED_MEMBER : REPEATED_MEMBER);
        out.unsignedByte(e.kind().code()).varLong(e.target());
        writeVersion(e.version(), out.flag(e.version() != null));
        writeVersion(e.began(), out);
      }
      case Edit.Member e -> {
        out.unsignedByte(e.version() == null ? MEMBER : EARLIER_MEMBER);
        out.unsignedByte(e.kind().code()).varLong(e.target()).flag(e.present());
        writeVersion(e.version(), out);
      }
      case Edit.MemberName e when e.began() != 0 -> {
        out.unsignedByte(BEGUN_MEMBER_NAME).unsignedByte(e.kind().code());
        writeVersion(
            e.version(),
            out.bytes(e.key()).bytes(e.value()).flag(e.present()).flag(e.version() != null));
        out.varLong(e.began());
      }
      case Edit.MemberName e -> {
        out.unsignedByte(e.version() == null ? MEMBER_NAME : EARLIER_MEMBER_NAME);
        out.unsignedByte(e.kind().code()).bytes(e.key()).bytes(e.value()).flag(e.present());
        writeVersion(e.version(), out);
      }
    }
  }

  private static void writeVersion(@Nullable Long version, ByteWriter out) {
    if (version != null) {
      out.varLong(version);
    }
  }

  private static List<Edit> edits(ByteReader in) {
    return in.list(Payload::readEdit);
  }

  private static Edit readEdit(ByteReader in) {
    int kind = in.unsignedByte();
    if (kind != STEPPED) {
      return readEdit(kind, in);
    }
    Step step = Step.read(in);
    return readEdit(in.unsignedByte(), in).at(step);
  }

  private static Edit readEdit(int kind, ByteReader in) {
    return switch (kind) {
      case REPLACE -> new Edit.Replace(NameCache.text(in), in.list(ByteReader::bytes));
      case VALUE, EARLIER_VALUE ->
          new Edit.Value(
              NameCache.text(in), in.bytes(), in.flag(), kind == VALUE ? null : in.varLong());
      case NAMING_VALUE, KEEPING_NAMING_VALUE ->
          new Edit.NamingValue(NameCache.text(in), in.bytes(), kind != NAMING_VALUE);
      case CONDENSE -> new Edit.Condense(NameCache.text(in), Removals.of(in.bytes()));
      case RESTATE ->
          new Edit.Restate(NameCache.text(in), in.varLong(), in.list(ByteReader::bytes));
      case REMOVED_SPELLINGS ->
          new Edit.RemovedSpellings(NameCache.text(in), in.list(ByteReader::fixed64));
      case SEEN_MOVES -> new Edit.SeenMoves(in.list(ByteReader::varLong));
      case MEMBER, EARLIER_MEMBER ->
          new Edit.Member(
              MemberKind.ofCode(in.unsignedByte()),
              in.varLong(),
              in.flag(),
              kind == MEMBER ? null : in.varLong());
      case REPEATED_MEMBER, KEEPING_REPEATED_MEMBER ->
          new Edit.Member(
              MemberKind.ofCode(in.unsignedByte()),
              in.varLong(),
              true,
              in.flag() ? in.varLong() : null,
              in.varLong(),
              kind != REPEATED_MEMBER,
              null);
      case BEGUN_MEMBER_NAME ->
          new Edit.MemberName(
              MemberKind.ofCode(in.unsignedByte()),
              in.bytes(),
              in.bytes(),
              in.flag(),
              in.flag() ? in.varLong() : null,
              in.varLong(),
              null);
      case MEMBER_NAME, EARLIER_MEMBER_NAME ->
          new Edit.MemberName(
              MemberKind.ofCode(in.unsignedByte()),
              in.bytes(),
              in.bytes(),
              in.flag(),
              kind == MEMBER_NAME ? null : in.varLong());
      default -> throw new MalformedException("unknown edit " + kind + " in a change");
    };
  }
}
