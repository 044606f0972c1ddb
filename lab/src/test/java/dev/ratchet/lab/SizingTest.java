package dev.ratchet.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SizingTest {
  private static final int MEMORY_MIB = 24 * 1024;

  @Test
  void manyServersOnTwoCoresAreSmall() {
    Sizing sizing = new Sizing(MEMORY_MIB, 2, 34, 34);
    assertThat(sizing.jvmFlags("")).contains("-Xmx256m", "-XX:TieredStopAtLevel=1");
    assertThat(sizing.cacheMib()).isLessThan(100);
  }

  @Test
  void serverWithCoresOfItsOwnIsLimitedOnlyInMemory() {
    assertThat(new Sizing(MEMORY_MIB, 4, 3, 1).jvmFlags(""))
        .allMatch(flag -> flag.startsWith("-Xm"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xmx512m", "-ea -Xms16g", "-XX:MaxRAMPercentage=1"})
  void callerWhoSizesTheHeapMeetsNoSizeOfTheLabs(String own) {
    assertThat(new Sizing(MEMORY_MIB, 4, 3, 1).jvmFlags(own)).containsExactly(own);
  }

  @Test
  void countsCpuLists() {
    assertThat(Sizing.countCpus("0-3,8,10-11")).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "3-1", "1-2-3", "1,"})
  void refusesMalformedCpuLists(String list) {
    assertThatIllegalArgumentException().isThrownBy(() -> Sizing.countCpus(list));
  }
}
