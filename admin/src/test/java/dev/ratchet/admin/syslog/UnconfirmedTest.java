package dev.ratchet.admin.syslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.audit.AuditReader;
import org.junit.jupiter.api.Test;

class UnconfirmedTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aCloseRepeatsTheLastSecondsAndABreakAllThatTheSocketsCanHold() {
    Unconfirmed sent = new Unconfirmed(after(0), 0);
    for (int second = 1; second <= 100; second++) {
      sent.add(after(second), 32 << 10, second * SECOND);
    }
    assertThat(sent.afterClose(100 * SECOND)).isEqualTo(after(90));
    assertThat(sent.afterClose(200 * SECOND)).isEqualTo(after(100));
    assertThat(sent.afterBreak()).isEqualTo(after(68));
  }

  private static Bookmark after(long lines) {
    return new Bookmark(AuditReader.Position.START, lines);
  }
}
