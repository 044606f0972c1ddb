package dev.ratchet.peer;

import dev.ratchet.fuzz.Parser;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.MessageCodec;
import dev.ratchet.state.change.Payload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** What servers send each other, and the changes within. The first byte picks the decoder. */
public final class PeerMessageParser implements Parser {
  private static final List<Consumer<byte[]>> DECODERS =
      List.of(
          bytes -> message(bytes, Format.OLDEST_SPOKEN),
          bytes -> message(bytes, Format.NEWEST),
          bytes -> Greeting.read(new ByteReader(bytes)),
          bytes -> Batch.read(new ByteReader(bytes)),
          Payload::decode,
          Control::decode,
          SessionToken::decode);

  /** Ones make a list of one item, a text of one letter, or the first of several kinds. */
  @Override
  public List<byte[]> samples() {
    List<byte[]> samples = new ArrayList<>();
    for (int decoder = 0; decoder < DECODERS.size(); decoder++) {
      for (int kind = 1; kind < 64; kind++) {
        byte[] sample = new byte[160];
        Arrays.fill(sample, (byte) 1);
        sample[0] = (byte) decoder;
        sample[1] = (byte) kind;
        if (kind == 1 || accepts(sample)) {
          samples.add(sample);
        }
      }
    }
    return samples;
  }

  @Override
  public boolean accepts(byte[] input) {
    if (input.length == 0) {
      return false;
    }
    try {
      DECODERS
          .get(Math.floorMod(input[0], DECODERS.size()))
          .accept(Arrays.copyOfRange(input, 1, input.length));
      return true;
    } catch (MalformedException refused) {
      return false;
    }
  }

  private static void message(byte[] bytes, int format) {
    byte[] once = encode(MessageCodec.read(new ByteReader(bytes), format), format);
    byte[] twice = encode(MessageCodec.read(new ByteReader(once), format), format);
    Parser.require(Arrays.equals(once, twice), "a message changes on the wire");
  }

  private static byte[] encode(Message message, int format) {
    ByteWriter out = new ByteWriter();
    MessageCodec.write(message, format, out);
    return out.toArray();
  }
}
