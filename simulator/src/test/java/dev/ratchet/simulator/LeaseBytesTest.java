package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.Shows;
import dev.ratchet.replication.wire.MessageCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On a link at format 2, the messages of read leases have the bytes that 0.4.0 gives them. */
class LeaseBytesTest {
  @Test
  void aQuestionHasTwoFlags() {
    assertThat(bytes(new LeaseAsk(true, false, List.of("s1")))).containsExactly(19, 1, 0);
    assertThat(message(new byte[] {19, 1, 0})).isEqualTo(new LeaseAsk(true, false, List.of()));
  }

  @Test
  void aReportHasOneNumber() {
    assertThat(bytes(new Shows(7, 120))).containsExactly(22, 7);
    assertThat(message(new byte[] {22, 7})).isEqualTo(new Shows(7, 0));
  }

  private static byte[] bytes(Message message) {
    ByteWriter out = new ByteWriter();
    MessageCodec.write(message, Format.SECOND, out);
    return out.toArray();
  }

  private static Message message(byte[] bytes) {
    return MessageCodec.read(new ByteReader(bytes, 0, bytes.length), Format.SECOND);
  }
}
