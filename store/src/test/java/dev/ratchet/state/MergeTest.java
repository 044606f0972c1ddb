package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Format;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes of both formats must give one record, however they are ordered, repeated and folded. */
class MergeTest {
  private static final long ID = 20;
  private static final List<String> ATTRIBUTES = List.of("mail", "uid", "sshPublicKey");

  private record Stamped(Op op, Stamp stamp) {}

  private Random random = new Random(1);

  static LongStream seeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void orderAndRepetitionDoNotMatter(long seed) {
    random = new Random(seed);
    for (int round = 0; round < 200; round++) {
      List<Stamped> history = history();
      byte[] record = StateCodec.encode(merged(history));
      assertThat(StateCodec.encode(StateCodec.decode(record))).isEqualTo(record);
      for (int attempt = 0; attempt < 4; attempt++) {
        assertThat(scrambled(history)).as("round %d", round).isEqualTo(record);
      }
    }
  }

  @Test
  void aTextKeepsItsLatestBeginningInAnyOrder() {
    List<byte[]> edits =
        new ArrayList<>(
            List.of(
                new NamedMember(bytes("cn=a"), true, at(2), 2).encode(),
                new NamedMember(bytes("cn=A"), true, at(3), 3).encode(),
                new NamedMember(bytes("cn=a"), false, at(4), 0).encode(),
                new NamedMember(bytes("CN=a"), true, at(5), 2).encode()));
    for (int attempt = 0; attempt < 50; attempt++) {
      Collections.shuffle(edits, random);
      assertThat(edits.stream().reduce(NamedMember::merge).orElseThrow())
          .isEqualTo(new NamedMember(bytes("CN=a"), true, at(5), 3).encode());
    }
  }

  @Test
  void aSignInReadsWhatTheWholeStateHas() {
    List<String> names = List.of("userPassword", "LOGONHOURS", "ratchetBarMark;x-end", "l", "zone");
    for (int trial = 0; trial < 1000; trial++) {
      List<Stamped> history = history();
      for (int usn = 30; usn < 38; usn++) {
        history.add(
            new Stamped(modify(plainEdit(names.get(random.nextInt(names.size())))), stamp(usn)));
      }
      byte[] record = StateCodec.encode(merged(history));
      EntryState whole = StateCodec.decode(record);
      assertThat(Row.first(ID, record).deletions()).isEqualTo(whole.deletions());
      for (String name : names) {
        assertThat(described(Row.first(ID, record).attribute(name)))
            .isEqualTo(described(whole.attribute(name)));
      }
    }
  }

  private static String described(AttributeState attribute) {
    return attribute == null ? "absent" : attribute.version() + " " + texts(attribute.values());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachValueObeysItsHighestStamp(long seed) {
    random = new Random(seed);
    for (int round = 0; round < 200; round++) {
      List<Stamped> history = new ArrayList<>();
      for (int i = random.nextInt(12); i >= 0; i--) {
        history.add(new Stamped(new Op.Modify(ID, List.of(plainEdit("mail"))), stamp(i)));
      }
      EntryState state = StateCodec.decode(scrambled(history));
      history.sort(Comparator.comparing(Stamped::stamp));
      Set<String> expected = new HashSet<>();
      for (Stamped change : history) {
        Edit edit = ((Op.Modify) change.op).edits().getFirst();
        if (edit instanceof Edit.Replace replace) {
          expected = new HashSet<>(texts(replace.values()));
        } else if (edit instanceof Edit.Value value && value.present()) {
          expected.add(new String(value.value(), UTF_8));
        } else {
          expected.remove(new String(((Edit.Value) edit).value(), UTF_8));
        }
      }
      assertThat(texts(state.attribute("mail").values()))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void removedValuesAreCondensed() {
    EntryState state = new EntryState();
    state.apply(modify(new Edit.Value("sshPublicKey", bytes("old but in use"), true)), at(1));
    int rotations = 5000;
    int longest = 0;
    for (int version = 2; version < rotations; version++) {
      List<Edit> edits = new ArrayList<>(RemovedValues.tidying(state, Schema.standard(), _ -> 0));
      edits.add(new Edit.Value("sshPublicKey", bytes("key " + version), true));
      edits.add(new Edit.Value("sshPublicKey", bytes("key " + (version - 1)), false));
      state.apply(new Op.Modify(ID, edits), at(version));
      longest = version % 97 == 0 ? Math.max(longest, StateCodec.encode(state).length) : longest;
    }
    assertThat(longest).isLessThan(rotations * (Removals.BYTES_EACH + 2));

    // Two adds from a server that was cut off: one lost to a condensed removal, and one new.
    int late = 1000;
    state.apply(modify(new Edit.Value("sshPublicKey", bytes("key " + late), true)), at(late - 1));
    state.apply(modify(new Edit.Value("sshPublicKey", bytes("elsewhere"), true)), at(late));
    assertThat(texts(state.attribute("sshPublicKey").values()))
        .containsExactly("old but in use", "elsewhere", "key " + (rotations - 1));
  }

  @Test
  void anUndeleteCancelsOnlyTheDeletesThatItNames() {
    EntryState state = merged(List.of(creation()));
    state.apply(new Op.Delete(ID, 7L), at(100));
    state.apply(new Op.Delete(ID, 8L), at(101));
    state.apply(new Op.Undelete(ID, List.of(at(101))), at(200));
    assertThat(state.live()).isFalse();
    state.apply(new Op.Undelete(ID, List.of(at(100))), at(201));
    assertThat(state.live()).isTrue();
    state.apply(new Op.Delete(ID), at(50));
    assertThat(state.whole()).isFalse();
  }

  @Test
  void aPayloadAsksForTheFourthFormatOnlyIfItNeedsIt() {
    assertThat(format(modify(new Edit.Value("mail", bytes("a"), true)))).isEqualTo(Format.THIRD);
    assertThat(format(new Op.Delete(ID, 7L))).isEqualTo(Format.THIRD);
    assertThat(format(modify(new Edit.SeenMoves(List.of(1L))))).isEqualTo(Format.FOURTH);
    assertThat(format(new Op.Delete(ID, 7L, at(1)))).isEqualTo(Format.FOURTH);
  }

  private static int format(Op op) {
    return Payload.format(Payload.encode(List.of(op)));
  }

  /** Each change is made by a server that has seen some of the earlier ones. */
  private List<Stamped> history() {
    List<Stamped> history = new ArrayList<>(List.of(creation()));
    for (int i = 1 + random.nextInt(25); i > 0; i--) {
      EntryState seen = merged(history.stream().filter(_ -> random.nextBoolean()).toList());
      history.add(new Stamped(op(seen), stamp(i)));
    }
    return history;
  }

  private static Stamped creation() {
    List<Edit> edits = List.of(new Edit.Replace("uid", List.of(bytes("v0"), bytes("v1"))));
    return new Stamped(new Op.Add(ID, new UUID(1, 2), name("v0"), edits), at(1));
  }

  private Op op(EntryState seen) {
    String attribute = ATTRIBUTES.get(random.nextInt(ATTRIBUTES.size()));
    int n = random.nextInt(5);
    return switch (random.nextInt(20)) {
      case 0 -> random.nextInt(10) == 0 ? new Op.Delete(ID) : new Op.Delete(ID, (long) n);
      case 1 -> new Op.Undelete(ID, seen.deletions().stream().map(Deletion::stamp).toList());
      case 2, 3 ->
          new Op.Rename(
              ID,
              name("v" + n),
              List.of(
                  new Edit.Value("uid", bytes("v" + (n + 1)), random.nextBoolean()),
                  new Edit.NamingValue("uid", bytes("v" + n), random.nextInt(3) > 0),
                  new Edit.NamingValue(
                      random.nextBoolean() ? "desk" : "DESK", bytes("v" + n), true),
                  new Edit.Value("uid", bytes("v" + (n + 2)), false)));
      case 4 ->
          new Op.Rename(
              ID, name("v" + n), List.of(new Edit.Replace("uid", List.of(bytes("v" + n)))));
      case 5 -> modify(new Edit.Restate(attribute, 2 + random.nextInt(4), values()));
      case 6, 7 -> {
        TreeMap<Long, Long> removed = new TreeMap<>();
        values().forEach(value -> removed.put(Removals.hash(value), 2L + random.nextInt(10)));
        yield modify(new Edit.Condense(attribute, Removals.of(removed)));
      }
      case 16, 17 -> modify(new Edit.Member(MemberKind.MEMBER, ID, random.nextBoolean()));
      case 18, 19 ->
          modify(new Edit.Member(MemberKind.MEMBER, ID, true, null, (long) n, n > 0, null));
      default -> modify(plainEdit(attribute.equals("mail") && n == 0 ? "MAIL" : attribute));
    };
  }

  private Edit plainEdit(String attribute) {
    return !Edit.perValue(attribute) && random.nextInt(4) == 0
        ? new Edit.Replace(attribute, values())
        : new Edit.Value(attribute, bytes("v" + random.nextInt(6)), random.nextInt(3) > 0);
  }

  private List<byte[]> values() {
    return random.ints(random.nextInt(4), 0, 6).distinct().mapToObj(n -> bytes("v" + n)).toList();
  }

  private Stamp stamp(int usn) {
    return new Stamp(
        6 + random.nextInt(8), random.nextInt(9), new RunId(1, random.nextInt(3)), usn);
  }

  /** Through the payload's bytes, in random fragments that are folded at random times. */
  private byte[] scrambled(List<Stamped> history) {
    List<Stamped> changes = new ArrayList<>(history);
    history.stream().filter(_ -> random.nextInt(3) == 0).forEach(changes::add);
    Collections.shuffle(changes, random);
    byte[] record = {};
    for (int from = 0, to; from < changes.size(); from = to) {
      to = Math.min(changes.size(), from + 1 + random.nextInt(4));
      byte[] fragment = StateCodec.encode(merged(changes.subList(from, to)));
      record = random.nextBoolean() ? Keys.join(record, fragment) : Keys.join(fragment, record);
      record = random.nextBoolean() ? StateCodec.fold(record) : record;
    }
    return StateCodec.fold(record);
  }

  private static EntryState merged(List<Stamped> changes) {
    EntryState state = new EntryState();
    for (Stamped change : changes) {
      state.apply(Payload.decode(Payload.encode(List.of(change.op))).getFirst(), change.stamp);
      if (change.op instanceof Op.Modify modify
          && modify.edits().getFirst() instanceof Edit.Member member) {
        state.put(MemberLink.of(7, member, change.stamp));
      }
    }
    return state;
  }

  private static Op modify(Edit edit) {
    return new Op.Modify(ID, List.of(edit));
  }

  private static Stamp at(long version) {
    return new Stamp(version, 0, new RunId(2, 2), version);
  }

  private static Name name(String uid) {
    return new Name(1, "uid=" + uid, "uid=" + uid);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static List<String> texts(List<byte[]> values) {
    return values.stream().map(value -> new String(value, UTF_8)).toList();
  }
}
