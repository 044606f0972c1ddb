package dev.ratchet.directory.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.UUID;

/** The bytes of a change's operations, as they are journaled and replicated. */
public final class Payload {
  private static final int FORMAT = 1;

  private static final int ADD = 1;
  private static final int MODIFY = 2;
  private static final int RENAME = 3;
  private static final int DELETE = 4;
  private static final int MARK = 5;

  private static final int REPLACE = 1;
  private static final int VALUE = 2;
  private static final int MEMBER = 3;
  private static final int MEMBER_NAME = 4;

  private Payload() {}

  public static byte[] encode(List<Op> ops) {
    return new ByteWriter(256).unsignedByte(FORMAT).list(ops, Payload::writeOp).toArray();
  }

  public static List<Op> decode(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    int format = in.unsignedByte();
    if (format != FORMAT) {
      throw new MalformedException("a change has format " + format + ": upgrade this server");
    }
    List<Op> ops = in.list(Payload::readOp);
    if (in.hasMore()) {
      throw new MalformedException("a change is longer than its operations");
    }
    return ops;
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
        rename.name().write(out.unsignedByte(RENAME));
        out.list(rename.edits(), Payload::writeEdit);
      }
      case Op.Delete _ -> out.unsignedByte(DELETE);
      case Op.Mark mark -> mark.nameStamp().write(out.unsignedByte(MARK));
    }
  }

  private static Op readOp(ByteReader in) {
    long id = in.varLong();
    int kind = in.unsignedByte();
    return switch (kind) {
      case ADD -> new Op.Add(id, new UUID(in.fixed64(), in.fixed64()), Name.read(in), edits(in));
      case MODIFY -> new Op.Modify(id, edits(in));
      case RENAME -> new Op.Rename(id, Name.read(in), edits(in));
      case DELETE -> new Op.Delete(id);
      case MARK -> new Op.Mark(id, Stamp.read(in));
      default -> throw new MalformedException("unknown operation " + kind + " in a change");
    };
  }

  private static void writeEdit(Edit edit, ByteWriter out) {
    switch (edit) {
      case Edit.Replace e ->
          out.unsignedByte(REPLACE).text(e.attribute()).list(e.values(), (v, to) -> to.bytes(v));
      case Edit.Value e ->
          out.unsignedByte(VALUE).text(e.attribute()).bytes(e.value()).flag(e.present());
      case Edit.Member e ->
          out.unsignedByte(MEMBER)
              .unsignedByte(e.kind().code())
              .varLong(e.target())
              .flag(e.present());
      case Edit.MemberName e ->
          out.unsignedByte(MEMBER_NAME)
              .unsignedByte(e.kind().code())
              .bytes(e.key())
              .bytes(e.value())
              .flag(e.present());
    }
  }

  private static List<Edit> edits(ByteReader in) {
    return in.list(Payload::readEdit);
  }

  private static Edit readEdit(ByteReader in) {
    int kind = in.unsignedByte();
    return switch (kind) {
      case REPLACE -> new Edit.Replace(in.text(), in.list(ByteReader::bytes));
      case VALUE -> new Edit.Value(in.text(), in.bytes(), in.flag());
      case MEMBER -> new Edit.Member(MemberKind.ofCode(in.unsignedByte()), in.varLong(), in.flag());
      case MEMBER_NAME ->
          new Edit.MemberName(
              MemberKind.ofCode(in.unsignedByte()), in.bytes(), in.bytes(), in.flag());
      default -> throw new MalformedException("unknown edit " + kind + " in a change");
    };
  }
}
