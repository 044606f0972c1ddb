package dev.ratchet.store;

import java.util.HexFormat;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
  void itTakesANewDictionaryOnlyOnceTheRecordsHaveChanged() {
    learnPeople();
    packer.learn(IntStream.range(500, 1000).mapToObj(RecordPackerTest::person).toList());
    assertThat(packer.newest().number).isOne();

    byte[] earlier = packer.pack(person(5000));
    packer.learn(IntStream.range(0, 500).mapToObj(i -> record(i, 104729)).toList());

    assertThat(packer.pack(record(5000, 104729))).hasSizeLessThan(person(5000).length / 4);
    assertThat(packer.unpack(earlier)).isEqualTo(person(5000));
  }

  @Test
  void whatIsAppendedToAPackedRecordBelongsToIt() {
    learnPeople();
    byte[] longer = Keys.join(packer.pack(person(7)), noise(9000));

    assertThat(packer.unpack(longer)).isEqualTo(Keys.join(person(7), noise(9000)));
    assertThat(RecordPacker.lengthIfWhole(longer)).isZero();
  }

  @Test
  void aDictionaryHasNothingThatOnlyOneRecordHas() {
    List<String> hashes =
        IntStream.range(0, 500).mapToObj(i -> HexFormat.of().formatHex(noise(i + 16), 0, 16)).toList();
    packer.learn(
        IntStream.range(0, 500)
            .mapToObj(i -> Keys.join(Keys.join(person(i), hashes.get(i).getBytes(UTF_8)), person(i)))
            .toList());

    assertThat(new String(packer.newest().bytes, ISO_8859_1))
        .doesNotContain(hashes.stream().map(hash -> hash.substring(8, 24)).toList());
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
    return record(number, 7919);
  }

  private static byte[] record(int number, int kind) {
    StringBuilder text = new StringBuilder("uid=u" + number);
    IntStream.range(0, 40).forEach(i -> text.append(" attribute").append(i * kind));
    return text.append(number * 31L).toString().getBytes(UTF_8);
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
