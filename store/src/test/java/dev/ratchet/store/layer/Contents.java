package dev.ratchet.store.layer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;

/** Random contents for a layer, and the comparison of a file with them. */
final class Contents {
  private static final List<String> ATTRIBUTES =
      List.of("cn", "mail", "description", "pwdChangedTime", "cn;lang-de");
  private static final long NOW = 1_800_000_000_000L;

  final NavigableMap<Long, byte[]> rows = new TreeMap<>();
  final Map<String, NavigableMap<byte[], byte[]>> sections = new LinkedHashMap<>();
  private final Random random;

  Contents(long seed, int size) {
    random = new Random(seed);
    for (String name : List.of("terms", "empty", "names", "lists")) {
      sections.put(name, new TreeMap<>(Arrays::compareUnsigned));
    }
    for (int i = 0; i < size; i++) {
      rows.put(
          id(),
          random.nextInt(8) == 0 ? text() : random.nextInt(8) == 0 ? spoiled(state()) : state());
      sections.get("terms").put(Keys.posting(text(), id()), new byte[0]);
      sections
          .get("names")
          .put(text(), random.nextBoolean() ? text() : spoiled(Ids.encode(new long[] {id()})));
      long first = id();
      long[] list = random.longs(1 + random.nextInt(9), first, first + 999).sorted().toArray();
      sections.get("lists").put(Keys.posting(bytes(1), first >>> 16), Ids.encode(list));
    }
  }

  private long id() {
    return (long) random.nextInt(4) << 60 | (1 + random.nextInt(1 << random.nextInt(1, 31)));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private byte[] text() {
    return switch (random.nextInt(6)) {
      case 0 -> bytes(random.nextInt(1 << random.nextInt(10)));
      case 1 -> Base64.getEncoder().encode(bytes(12));
      case 2 -> ("ward " + random.nextInt(5)).getBytes(UTF_8);
      case 3 -> new byte[random.nextInt(20)];
      default -> ("device-" + random.nextInt(1_000_000)).getBytes(UTF_8);
    };
  }

  private byte[] spoiled(byte[] bytes) {
    bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
    return bytes;
  }

  byte[] state() {
    EntryState state = new EntryState();
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      long time = NOW + random.nextInt(1 << 28);
      RunId run = new RunId(random.nextInt(40), -7);
      Stamp stamp = new Stamp(time + random.nextInt(-1, 2), time, run, random.nextInt(1 << 20));
      String rdn = "cn=n" + random.nextInt(1000);
      Name name = new Name(id(), random.nextBoolean() ? rdn : rdn.toUpperCase(Locale.ROOT), rdn);
      List<Edit> naming =
          List.of(
              new Edit.NamingValue("cn", rdn.substring(3).getBytes(UTF_8), rdn.length() % 2 == 0));
      UUID uuid =
          random.nextBoolean() ? EntryId.uuid(run, stamp.originUsn()) : new UUID(time, id());
      switch (random.nextInt(9)) {
        case 0, 1 -> state.apply(new Op.Add(1, uuid, name, naming), stamp);
        case 2 -> state.apply(new Op.Delete(1, random.nextInt(9) == 0 ? null : id()), stamp);
        case 3 -> state.apply(new Op.Mark(1, stamp), stamp);
        case 4 -> state.put(new MemberLink(id(), MemberKind.MEMBER, random.nextBoolean(), stamp));
        case 5 ->
            state.put(
                new MemberLink(
                    id(),
                    MemberKind.MEMBER,
                    true,
                    stamp,
                    time / 2,
                    time % 2 == 0 ? null : new MemberLink.Beneath(EntryState.IMPORTED, time / 3)));
        default -> state.apply(new Op.Modify(1, List.of(edit(time), edit(time))), stamp);
      }
    }
    state.arrived(random.nextInt(3), 0);
    return StateCodec.encode(state);
  }

  private Edit edit(long time) {
    String attribute = ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
    return switch (random.nextInt(8)) {
      case 5 -> new Edit.Restate(attribute, random.nextInt(1, 4), List.of());
      case 0 -> new Edit.Value("objectClass", text(), true);
      case 1 -> new Edit.Value(attribute, text(), random.nextBoolean());
      case 2 -> new Edit.Replace(attribute, List.of());
      case 3 -> new Edit.Replace(attribute, List.of(new TimeText().of(time)));
      case 4 -> new Edit.RemovedSpellings(attribute, List.of(random.nextLong()));
      default -> new Edit.Replace(attribute, List.of(text(), bytes(3)));
    };
  }

  private static int filtered(String section, byte[] key) {
    return switch (section) {
      case "terms" -> key.length - Long.BYTES;
      case "names" -> key.length;
      default -> 0;
    };
  }

  int write(Path file) throws IOException {
    try (LayerWriter writer = new LayerWriter(file)) {
      rows.forEach(writer::row);
      sections.forEach((name, keys) -> {
        writer.section(name);
        keys.forEach((key, value) -> writer.key(key, filtered(name, key), value));
      });
      return writer.finish(new byte[] {7});
    }
  }

  void checkScans(LayerFile layer) {
    assertThat(layer.head()).containsExactly(7);
    assertThat(layer.rows()).isEqualTo(rows.size());
    RowCursor cursor = layer.rows(0);
    rows.forEach((id, row) -> {
      assertThat(cursor.next() && cursor.id() == id).isTrue();
      assertThat(cursor.row()).isEqualTo(row).isEqualTo(cursor.row());
    });
    assertThat(cursor.next()).isFalse();
    assertThat(layer.sections()).containsExactlyElementsOf(sections.keySet());
    sections.forEach((name, keys) -> {
      Section section = layer.section(name);
      assertThat(section.keys()).isEqualTo(keys.size());
      KeyCursor found = section.from(new byte[0]);
      keys.forEach((key, value) -> {
        assertThat(found.next()).isTrue();
        assertThat(found.key()).isEqualTo(key);
        assertThat(found.value()).isEqualTo(value);
        int filtered = filtered(name, key);
        assertThat(filtered == 0 || section.mayHold(key, 0, filtered)).isTrue();
      });
      assertThat(found.next()).isFalse();
    });
  }

  void checkSeeks(LayerFile layer) {
    for (int i = 0; i < 1000; i++) {
      long id = id();
      assertThat(layer.row(id)).isEqualTo(rows.get(id));
      RowCursor cursor = layer.rows(id);
      assertThat(cursor.next() ? Long.valueOf(cursor.id()) : null).isEqualTo(rows.ceilingKey(id));
      assertThat(layer.row(cursor.id())).isEqualTo(rows.get(cursor.id()));
      sections.forEach((name, keys) -> {
        byte[] near = text();
        byte[] key =
            random.nextBoolean() ? near : Objects.requireNonNullElse(keys.floorKey(near), near);
        KeyCursor found = layer.section(name).from(key);
        assertThat(found.next() ? found.key() : null).isEqualTo(keys.ceilingKey(key));
        assertThat(layer.section(name).lastBefore(key)).isEqualTo(keys.lowerKey(key));
      });
    }
  }
}
