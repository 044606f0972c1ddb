package dev.ratchet.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TouchesTest {
  private static final ReadKey KEY = ReadKey.place(1);
  private static final int MORE_THAN_ARE_KEPT = 100_000;

  private final Touches touches = new Touches();
  private final Object mine = new Object();
  private final Object theirs = new Object();

  @Test
  void myLaterChangesHideNobodyElses() {
    touches.add(KEY, 5, theirs);
    touches.add(KEY, 6, mine);
    touches.add(KEY, 7, mine);

    assertThat(touches.byOthersSince(KEY, 4, mine)).isTrue();
    assertThat(touches.byOthersSince(KEY, 5, mine)).isFalse();
    assertThat(touches.byOthersSince(KEY, 6, theirs)).isTrue();
  }

  @Test
  void whatIsForgottenCountsAgainstAllButItsSender() {
    for (int usn = 2; usn < MORE_THAN_ARE_KEPT; usn++) {
      touches.add(ReadKey.place(usn), usn, mine);
    }

    assertThat(touches.byOthersSince(KEY, 0, theirs)).isTrue();
    assertThat(touches.byOthersSince(KEY, 0, mine)).isFalse();
    assertThat(touches.byOthersSince(KEY, MORE_THAN_ARE_KEPT, theirs)).isFalse();
  }
}
