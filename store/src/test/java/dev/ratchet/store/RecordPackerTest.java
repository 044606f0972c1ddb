package dev.ratchet.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RecordPackerTest {
  @AutoClose final RecordPacker packer = new RecordPacker();

  @Test
  void tooFewSamplesLeaveRecordsAsTheyAre() {
    packer.learn(List.of(person(1), person(2)));

    assertThat(packer.pack(person(3))).isEqualTo(person(3));
  }

  @Test
  void laterLessonsLeaveEarlierRecordsReadable() {
    learnPeople();
    byte[] packed = packer.pack(person(5000));
    packer.learn(IntStream.range(300, 800).mapToObj(RecordPackerTest::noise).toList());

    assertThat(packed).hasSizeLessThan(person(5000).length / 4);
    assertThat(packer.unpack(packed)).isEqualTo(person(5000));
  }

  @Test
  void recordsOfAnyLengthComeBackAndHardlyGrow() {
    learnPeople();
    for (int length = 0; length < RecordPacker.MAX_RECORD_BYTES + 10; length++) {
      for (byte[] record :
          List.of(noise(length), Keys.join(new byte[1], noise(length)), new byte[length])) {
        byte[] packed = packer.pack(record);
        assertThat(packed).hasSizeLessThanOrEqualTo(record.length + 3);
        assertThat(packer.unpack(packed)).isEqualTo(record);
      }
    }
  }

  @Test
  void moreThreadsThanCodersGetTheirOwnRecordsWhileItCloses() throws Exception {
    learnPeople();
    try (var threads = Executors.newCachedThreadPool()) {
      for (var done : threads.invokeAll(IntStream.range(0, 200).mapToObj(this::reader).toList())) {
        assertThat(done.get()).isTrue();
      }
    }
  }

  private Callable<Boolean> reader(int number) {
    return () -> {
      for (int i = 100 * number; i < 100 * (number + 1); i++) {
        assertThat(packer.unpack(packer.pack(person(i)))).isEqualTo(person(i));
      }
      if (number == 150) {
        packer.close();
      }
      return true;
    };
  }

  private void learnPeople() {
    packer.learn(IntStream.range(0, 500).mapToObj(RecordPackerTest::person).toList());
  }

  private static byte[] person(int number) {
    StringBuilder text = new StringBuilder("uid=u" + number);
    IntStream.range(0, 40).forEach(i -> text.append(" attribute").append(i * 7919));
    return text.append(number * 31L).toString().getBytes(UTF_8);
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
