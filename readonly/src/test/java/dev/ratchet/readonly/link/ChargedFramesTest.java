package dev.ratchet.readonly.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class ChargedFramesTest {
  private final Allowance allowance = new Allowance();

  private EmbeddedChannel beginFrame(int length) {
    EmbeddedChannel link = new EmbeddedChannel(new ChargedFrames(allowance));
    link.writeInbound(Unpooled.copyInt(length));
    return link;
  }

  @Test
  void linksShareTheirEnrolmentsMemoryAndGiveItBack() {
    int large = Allowance.MOST_BYTES / 2 + 1;
    EmbeddedChannel first = beginFrame(large);
    assertThatThrownBy(() -> beginFrame(large)).hasMessageContaining("too many");

    first.finishAndReleaseAll();
    assertThat(beginFrame(Integer.BYTES).writeInbound(Unpooled.copyInt(0))).isTrue();
    assertThat(allowance.bytes.availablePermits()).isEqualTo(Allowance.MOST_BYTES);
  }

  @Test
  void anEnrolmentHasOnlySoManyLinks() {
    EmbeddedChannel first = beginFrame(1);
    while (allowance.links.availablePermits() > 0) {
      beginFrame(1);
    }
    assertThatThrownBy(() -> beginFrame(1)).hasMessageContaining("too many");
    first.finishAndReleaseAll();
    assertThat(beginFrame(1).isOpen()).isTrue();
  }
}
