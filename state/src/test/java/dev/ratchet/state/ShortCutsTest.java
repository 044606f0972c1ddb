package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.NameCache;
import dev.ratchet.state.change.Op;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The encodings that pass the codec by must give the codec's bytes. */
class ShortCutsTest {
  private static final List<String> ATTRIBUTES =
      List.of("objectClass", "cn", "Mail", "sn", "sshPublicKey");

  private final Random random = new Random(1);

  @Test
  void importedRecord() {
    for (int round = 0; round < 2000; round++) {
      EntryState whole = bare(round);
      ByteWriter ber = new ByteWriter();
      int stamps = 0;
      for (String name : ATTRIBUTES.stream().sorted(ImportedRecord.ORDER).toList()) {
        if (stamps == 0 || random.nextBoolean()) {
          List<byte[]> values = Stream.generate(this::value).limit(1 + random.nextInt(3)).toList();
          whole.load(name, values);
          ber.raw(Ber.attribute(name, values));
          stamps += Edit.perValue(name) ? values.size() : 1;
        }
      }

      ByteWriter record = new ByteWriter();
      ImportedRecord.write(bare(round), ber.array(), 0, ber.size(), stamps, record);
      assertThat(record.toArray()).isEqualTo(StateCodec.encode(whole));
    }
  }

  @Test
  void sharedRecord() {
    for (int round = 0; round < 5000; round++) {
      EntryState state = bare(round);
      for (int changes = random.nextInt(6); changes > 0; changes--) {
        change(state, new Stamp(1 + random.nextInt(3), 3, new RunId(3, changes), 3));
      }
      state.arrived(random.nextInt(1 << 20), random.nextInt(1 << 30));
      Row row = Objects.requireNonNull(Row.live(20, StateCodec.encode(state)));
      ByteWriter shared = new ByteWriter();
      SharedRecord.write(row, group -> group != 21, shared);

      state.usn = 0;
      state.arrivedSeconds = 0;
      state.tidy = false;
      state.removeLinks(group -> group == 21);
      byte[] expected = StateCodec.encode(state);
      ByteReader in = new ByteReader(expected);
      in.varInt();
      expected[in.position()] &= ~StateCodec.FLAWED;
      assertThat(shared.toArray()).isEqualTo(expected);
    }
  }

  @Test
  void stateForASignIn() {
    for (int round = 0; round < 5000; round++) {
      EntryState state = bare(round);
      for (int changes = random.nextInt(12); changes > 0; changes--) {
        change(state, new Stamp(1 + random.nextInt(3), 3, new RunId(3, changes), 3));
      }
      Stamp reset = new Stamp(100 + round, 3, new RunId(4, 4), 3);
      state.apply(
          new Op.Modify(20, List.of(new Edit.Replace("userPassword", List.of(value())))), reset);

      assertThat(StateCodec.decodeForSignIn(StateCodec.encode(state)).attribute("userPassword"))
          .isInstanceOfSatisfying(
              AttributeState.Whole.class, found -> assertThat(found.stamp()).isEqualTo(reset));
    }
  }

  @Test
  void namesAndTheirOrder() {
    for (int round = 0; round < 50_000; round++) {
      String one = name();
      String other = name();
      ByteReader in = new ByteReader(new ByteWriter().fixed64(round).text(one).toArray());
      in.skip(Long.BYTES);

      assertThat(NameCache.text(in)).isEqualTo(one);
      assertThat(Integer.signum(EntryState.order(one, other)))
          .isEqualTo(Integer.signum(one.compareToIgnoreCase(other)));
    }
  }

  /** Many have the same ends, and differ only between them. */
  private String name() {
    StringBuilder name = new StringBuilder("a".repeat(random.nextInt(26)));
    for (int i = 0; i < 2 && !name.isEmpty(); i++) {
      name.setCharAt(
          random.nextInt(name.length()), "AZz_-;0\u0131\u00c9".charAt(random.nextInt(9)));
    }
    return name.toString();
  }

  private void change(EntryState state, Stamp stamp) {
    String name = ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
    boolean present = random.nextInt(5) > 0;
    Edit edit =
        Edit.perValue(name)
            ? new Edit.Value(name, value(), present)
            : new Edit.Replace(name, present ? List.of(value(), value()) : List.of());
    switch (random.nextInt(6)) {
      case 0 -> state.apply(new Op.Mark(20, stamp), stamp);
      case 1, 2 ->
          state.put(new MemberLink(20 + random.nextInt(4), MemberKind.MEMBER, present, stamp));
      default -> state.apply(new Op.Modify(20, List.of(edit)), stamp);
    }
  }

  private static EntryState bare(int round) {
    EntryState state = new EntryState();
    state.create(new UUID(round, round), round);
    state.rename(new Name(1, "cn=A", "cn=a"), EntryState.IMPORTED);
    for (int group = 0; group < round % 3; group++) {
      state.put(new MemberLink(30 + group, MemberKind.MEMBER, true, EntryState.IMPORTED));
    }
    state.setTidy();
    return state;
  }

  /** Of lengths on both sides of those at which a length takes another byte. */
  private byte[] value() {
    return (random.nextLong() + "x".repeat(random.nextInt(4) * random.nextInt(60))).getBytes(UTF_8);
  }
}
