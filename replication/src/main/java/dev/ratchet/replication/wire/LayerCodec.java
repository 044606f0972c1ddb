package dev.ratchet.replication.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Fetching;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayerMessage;
import dev.ratchet.replication.wire.Message.LayerRelease;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.replication.wire.Message.LayersBusy;
import dev.ratchet.replication.wire.Message.Replaying;

/** The bytes of the messages about layers. */
final class LayerCodec {
  private LayerCodec() {}

  static void write(LayerMessage message, ByteWriter out) {
    switch (message) {
      case LayerAsk m ->
          out.unsignedByte(66).varLong(m.question()).list(m.heads(), Position::write);
      case LayerReply m -> {
        out.unsignedByte(67).varLong(m.question()).flag(m.offer() != null);
        if (m.offer() instanceof LayerOffer offer) {
          offer.write(out);
        }
      }
      case LayersBusy m -> out.unsignedByte(68).varLong(m.question()).text(m.borrower());
      case LayerRelease _ -> out.unsignedByte(69);
      case Replaying m -> out.unsignedByte(71).text(m.site());
      case Fetching m -> {
        out.unsignedByte(70).flag(m.end() != null);
        if (m.end() instanceof Position end) {
          end.write(out);
        }
        out.flag(m.ready()).text(m.borrower());
      }
    }
  }

  static LayerMessage read(int kind, ByteReader in) {
    return switch (kind) {
      case 66 -> new LayerAsk(in.varLong(), in.list(Position::read));
      case 67 -> new LayerReply(in.varLong(), in.flag() ? LayerOffer.read(in) : null);
      case 68 -> new LayersBusy(in.varLong(), in.text());
      case 69 -> new LayerRelease();
      case 70 -> new Fetching(in.flag() ? Position.read(in) : null, in.flag(), in.text());
      case 71 -> new Replaying(in.text());
      default -> throw new IllegalArgumentException("no layer message has the kind " + kind);
    };
  }
}
