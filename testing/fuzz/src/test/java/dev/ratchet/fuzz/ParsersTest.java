package dev.ratchet.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each parser's properties, on seeded damage to its samples. {@code scripts/fuzz} hunts longer. */
class ParsersTest {
  @ParameterizedTest
  @CsvSource({
    "request,20000",
    "name,10000",
    "filter,10000",
    "ldif,10000",
    "schema,500",
    "layer,2000",
    "peer,20000"
  })
  void damagedInputIsReadOrRefusedAtABoundedCost(String name, int rounds) throws Exception {
    Parser parser = Parser.named(name);
    List<byte[]> samples = parser.samples();
    Random random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < rounds; round++) {
      byte[] input = samples.get(round % samples.size());
      for (int faults = 1 + random.nextInt(3); faults > 0 && input.length > 0; faults--) {
        input = damage(input, random);
      }
      try {
        accepted += parser.check(input) ? 1 : 0;
      } catch (Exception | AssertionError | StackOverflowError fault) {
        throw new AssertionError("on the input " + HexFormat.of().formatHex(input), fault);
      }
    }
    assertThat(accepted).as("inputs that were accepted").isBetween(rounds / 50, rounds - 1);
  }

  /** Changes a byte, or else drops a stretch or repeats it, which makes long runs and nesting. */
  private static byte[] damage(byte[] input, Random random) {
    int at = random.nextInt(input.length);
    if (random.nextInt(3) > 0) {
      byte[] changed = input.clone();
      changed[at] =
          (byte) (random.nextBoolean() ? random.nextInt() : input[random.nextInt(input.length)]);
      return changed;
    }
    int length = 1 + random.nextInt(Math.min(12, input.length - at));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(input, 0, at);
    for (int copies = random.nextInt(20) == 0 ? 500 : random.nextInt(4); copies > 0; copies--) {
      out.write(input, at, length);
    }
    out.write(input, at + length, input.length - at - length);
    return out.toByteArray();
  }
}
