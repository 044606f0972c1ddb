package dev.ratchet.replication.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Common;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.KnownList;
import dev.ratchet.replication.wire.Message.Lagging;
import dev.ratchet.replication.wire.Message.Late;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.LeaseMessage;
import dev.ratchet.replication.wire.Message.Report;
import dev.ratchet.replication.wire.Message.RoundRole;
import dev.ratchet.replication.wire.Message.Vouching;
import dev.ratchet.replication.wire.Message.Wanted;
import java.util.List;

/** The bytes of the lease protocol's messages. */
final class LeaseCodec {
  private LeaseCodec() {}

  static void write(LeaseMessage message, ByteWriter out) {
    switch (message) {
      case KnownList m ->
          m.proposal().write(out.unsignedByte(120).texts(m.members()).flag(m.settled()));
      case LeaseAsk m -> {
        out.unsignedByte(121).flag(m.urgent());
        out.list(m.panel(), RunId::write).varLong(m.shortMillis());
        out.flag(m.waitsForWan()).flag(m.queued());
      }
      case Grant m -> {
        out.unsignedByte(122).flag(m.base() != null);
        if (m.base() != null) {
          m.base().write(out);
        }
        out.list(m.floor(), Position::write).varLong(m.millis()).flag(m.refers());
      }
      case RoundRole m ->
          out.unsignedByte(123).flag(m.follows()).varLong(m.term()).texts(m.unheard());
      case Report m -> {
        out.unsignedByte(124).varLong(m.term()).list(m.heads(), Position::write);
        out.flag(m.vouching() != null);
        if (m.vouching() instanceof Vouching it) {
          write(it, out);
        }
      }
      case Wanted m -> out.unsignedByte(125).list(m.origins(), RunId::write);
      case Common m -> out.unsignedByte(126).list(m.heads(), Position::write);
      case Late m -> out.unsignedByte(127).list(m.runs(), RunId::write);
      case Lagging m -> out.unsignedByte(128).list(m.runs(), RunId::write);
    }
  }

  private static void write(Vouching vouching, ByteWriter out) {
    out.list(vouching.holders(), RunId::write);
    out.list(vouching.panels(), (panel, to) -> to.list(panel, RunId::write));
    out.flag(vouching.vouches()).flag(vouching.queued());
  }

  private static Vouching readVouching(ByteReader in) {
    return new Vouching(
        in.list(RunId::read), in.list(panel -> panel.list(RunId::read)), in.flag(), in.flag());
  }

  static LeaseMessage read(int kind, ByteReader in) {
    return switch (kind) {
      case 120 -> {
        List<String> members = in.texts();
        boolean settled = in.flag();
        yield new KnownList(Stamp.read(in), members, settled);
      }
      case 121 -> new LeaseAsk(in.flag(), in.list(RunId::read), in.varLong(), in.flag(), in.flag());
      case 122 ->
          new Grant(
              in.flag() ? Position.read(in) : null,
              in.list(Position::read),
              in.varLong(),
              in.flag());
      case 123 -> new RoundRole(in.flag(), in.varInt(), in.texts());
      case 124 ->
          new Report(in.varInt(), in.list(Position::read), in.flag() ? readVouching(in) : null);
      case 125 -> new Wanted(in.list(RunId::read));
      case 126 -> new Common(in.list(Position::read));
      case 127 -> new Late(in.list(RunId::read));
      case 128 -> new Lagging(in.list(RunId::read));
      default -> throw new IllegalArgumentException("no lease message has the kind " + kind);
    };
  }
}
