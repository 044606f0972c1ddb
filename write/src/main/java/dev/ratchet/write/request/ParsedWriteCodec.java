package dev.ratchet.write.request;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Name;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** A {@link ParsedWrite} as one server passes it to another. */
final class ParsedWriteCodec {
  private static final int ADD = 0;
  private static final int MODIFY = 1;
  private static final int DELETE = 2;
  private static final int RENAME = 3;
  private static final int UNDELETE = 4;

  private static final int RENUMBER = 5;

  private static final int JOINT = 6;

  private static final List<JointPart.Fate> FATES = List.of(JointPart.Fate.values());

  private ParsedWriteCodec() {}

  static ByteWriter write(ParsedWrite update, ByteWriter out) {
    out.text(update.dn().toString());
    return switch (update) {
      case ParsedWrite.Add add -> {
        out.unsignedByte(ADD).list(add.mods(), ParsedWriteCodec::writeMod);
        yield add.original() instanceof ParsedWrite.Original original
            ? out.flag(true)
                .text(original.uuid().toString())
                .fixed64(original.id())
                .flag(original.isRecent())
            : out.flag(false);
      }
      case ParsedWrite.Modify modify ->
          out.unsignedByte(MODIFY).list(modify.mods(), ParsedWriteCodec::writeMod);
      case ParsedWrite.Delete _ -> out.unsignedByte(DELETE);
      case ParsedWrite.Rename rename ->
          out.unsignedByte(RENAME).text(rename.newDn().toString()).flag(rename.deleteOldRdn());
      case ParsedWrite.Undelete undelete ->
          out.unsignedByte(UNDELETE)
              .fixed64(undelete.id())
              .list(
                  undelete.numbers().entrySet(),
                  (number, to) ->
                      writeMod(new Mod(Mod.Kind.REPLACE, number.getKey(), number.getValue()), to))
              .flag(undelete.mayMove());
      case ParsedWrite.Renumber renumber ->
          out.unsignedByte(RENUMBER)
              .text(renumber.attr().name())
              .list(
                  renumber.moves(),
                  (move, to) -> to.fixed64(move.id()).text(move.dn().toString()).bytes(move.to()));
      case ParsedWrite.Joint joint ->
          out.unsignedByte(JOINT).list(joint.parts(), ParsedWriteCodec::writePart);
    };
  }

  static ParsedWrite read(ByteReader in, Schema schema) {
    Dn dn = Dn.of(in.text());
    return switch (in.unsignedByte()) {
      case ADD ->
          new ParsedWrite.Add(
              dn,
              readMods(in, schema),
              in.flag()
                  ? new ParsedWrite.Original(UUID.fromString(in.text()), in.fixed64(), in.flag())
                  : null);
      case MODIFY -> new ParsedWrite.Modify(dn, readMods(in, schema));
      case DELETE -> new ParsedWrite.Delete(dn);
      case RENAME -> new ParsedWrite.Rename(dn, Dn.of(in.text()), in.flag());
      case UNDELETE ->
          new ParsedWrite.Undelete(
              dn,
              in.fixed64(),
              readMods(in, schema).stream().collect(Collectors.toMap(Mod::attr, Mod::values)),
              in.flag());
      case RENUMBER ->
          new ParsedWrite.Renumber(
              schema.attr(in.text()),
              in.list(move ->
                  new ParsedWrite.Renumber.Move(move.fixed64(), Dn.of(move.text()), move.bytes())));
      case JOINT -> new ParsedWrite.Joint(in.list(part -> readPart(part, schema)));
      default -> throw new IllegalArgumentException("a server passed on an unknown kind of write");
    };
  }

  private static void writePart(JointPart part, ByteWriter out) {
    out.fixed64(part.id())
        .varLong(FATES.indexOf(part.fate()))
        .text(part.dn().toString())
        .text(part.newDn().toString())
        .flag(part.name() != null);
    if (part.name() instanceof Name name) {
      name.write(out);
    }
    out.list(part.mods(), ParsedWriteCodec::writeMod).fixed64(part.found());
  }

  private static JointPart readPart(ByteReader in, Schema schema) {
    return new JointPart(
        in.fixed64(),
        FATES.get(in.varInt()),
        Dn.of(in.text()),
        Dn.of(in.text()),
        in.flag() ? Name.read(in) : null,
        readMods(in, schema),
        in.fixed64());
  }

  private static void writeMod(Mod mod, ByteWriter out) {
    out.text(mod.kind().name())
        .text(mod.attr().name())
        .list(mod.values(), (value, to) -> to.bytes(value))
        .list(mod.unbound(), (id, to) -> to.fixed64(id));
  }

  private static List<Mod> readMods(ByteReader in, Schema schema) {
    return in.list(mod ->
        new Mod(
            Mod.Kind.valueOf(mod.text()),
            schema.attr(mod.text()),
            mod.list(ByteReader::bytes),
            Set.copyOf(mod.list(ByteReader::fixed64))));
  }
}
