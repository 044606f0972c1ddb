package dev.ratchet.bench.speed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.EntrySink;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Hospital;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The values of a user that searches are made from. */
record User(int number, String dn, String mail, String sn, String given, String title) {
  private static final int BLOCK = 2048;
  private static final Set<Field> FIELDS =
      EnumSet.of(Field.DN, Field.MAIL, Field.SN, Field.GIVEN_NAME, Field.TITLE);

  static User of(Entries entries, int number) {
    Map<Field, String> values = new EnumMap<>(Field.class);
    entries.user(
        number,
        0,
        new EntrySink() {
          @Override
          public void value(Field field, byte[] bytes, int length) {
            if (FIELDS.contains(field)) {
              values.put(field, new String(bytes, 0, length, UTF_8));
            }
          }

          @Override
          public boolean wants(Field field) {
            return field != Field.USER_PASSWORD;
          }
        });
    return new User(
        number,
        requireNonNull(values.get(Field.DN)),
        requireNonNull(values.get(Field.MAIL)),
        requireNonNull(values.get(Field.SN)),
        requireNonNull(values.get(Field.GIVEN_NAME)),
        requireNonNull(values.get(Field.TITLE)));
  }

  /** For each test, the numbers of the users that pass it, in order. It takes one pass. */
  static List<int[]> passing(Hospital hospital, List<Predicate<User>> tests) {
    List<List<int[]>> blocks =
        IntStream.range(0, Math.ceilDiv(hospital.users(), BLOCK))
            .parallel()
            .mapToObj(block -> passing(hospital, tests, block * BLOCK))
            .toList();
    return IntStream.range(0, tests.size())
        .mapToObj(test -> blocks.stream().flatMapToInt(in -> IntStream.of(in.get(test))).toArray())
        .toList();
  }

  private static List<int[]> passing(Hospital hospital, List<Predicate<User>> tests, int first) {
    Entries entries = new Entries(hospital);
    List<User> users =
        IntStream.range(first, Math.min(first + BLOCK, hospital.users()))
            .mapToObj(number -> of(entries, number))
            .toList();
    return tests.stream()
        .map(test -> users.stream().filter(test).mapToInt(User::number).toArray())
        .toList();
  }
}
