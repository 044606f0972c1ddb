package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Format;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Step;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Stamps with steps: their order, their bytes, and that they merge alike in any order. */
class StepsTest {
  private record Made(Edit edit, Stamp change) {}

  private static Stamp stamp(long version, long usn) {
    return new Stamp(version, 100, new RunId(1, 1), usn);
  }

  @Test
  void nothingFitsBetweenAStepAndWhatItFollows() {
    Stamp read = stamp(5, 1);
    Stamp first = stamp(90, 3).at(read.next());
    Stamp second = stamp(80, 4).at(first.next());
    Stamp tied = stamp(5, 2);
    Stamp atStart = stamp(70, 5).at(Step.startOf(6));
    assertThat(List.of(read, first, second, tied, atStart, stamp(6, 0))).isSorted();
    assertThat(second.version()).isEqualTo(80);
    assertThat(second.placeVersion()).isEqualTo(5);
  }

  @Test
  void everyKindOfEditKeepsItsStepInAChange() {
    Step step = stamp(5, 1).next();
    byte[] value = {'x'};
    List<Edit> edits =
        List.of(
            new Edit.Replace("title", List.of(value)).at(step),
            new Edit.Value("ou", value, false).at(step),
            new Edit.Member(MemberKind.MEMBER, 7, true, null, 3L).at(step),
            new Edit.MemberName(MemberKind.MEMBER_UID, value, value, true).at(step));
    byte[] payload = Payload.encode(List.of(new Op.Modify(9, edits)));
    assertThat(Payload.format(payload)).isEqualTo(Format.SIXTH);
    assertThat(((Op.Modify) Payload.decode(payload).getFirst()).edits())
        .usingRecursiveComparison()
        .isEqualTo(edits);
  }

  @Test
  void recordsComeOutAlikeInAnyOrderAndHoweverOftenTheyAreStored() {
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      List<Made> history = history(random);
      byte[] expected = merged(history, random);
      Collections.shuffle(history, random);
      assertThat(merged(history, random)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  private static List<Made> history(Random random) {
    List<Made> history = new ArrayList<>();
    List<Stamp> stamps = new ArrayList<>(List.of(EntryState.IMPORTED));
    for (int usn = 1; usn <= 8; usn++) {
      byte[] value = ("v" + random.nextInt(2)).getBytes(UTF_8);
      Stamp change = stamp(1 + random.nextInt(5), usn);
      int kind = random.nextInt(6);
      Edit edit =
          kind == 0
              ? new Edit.Replace("ou", List.of(value))
              : new Edit.Value("ou", value, random.nextBoolean());
      if (kind == 1) {
        edit =
            new Edit.Condense("ou", Removals.of(List.of(Removals.hash(value)), change.version()));
      } else if (random.nextBoolean()) {
        edit = edit.at(stamps.get(random.nextInt(stamps.size())).next());
      }
      stamps.add(edit.stampIn(change));
      history.add(new Made(edit, change));
    }
    return history;
  }

  private static byte[] merged(List<Made> history, Random random) {
    EntryState state = new EntryState();
    for (Made made : history) {
      state.apply(new Op.Modify(9, List.of(made.edit)), made.change);
      if (random.nextBoolean()) {
        byte[] stored = StateCodec.encode(state);
        state = new EntryState();
        state.absorb(stored);
      }
    }
    return StateCodec.encode(state);
  }
}
