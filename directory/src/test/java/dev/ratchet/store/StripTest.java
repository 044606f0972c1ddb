package dev.ratchet.store;

import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StripTest {
  @Test
  void aLayerLosesWhatNewerOnesBeatAndNothingElse(@TempDir Path path) throws IOException {
    try (Fixture store =
        Fixture.of(path, "cn=beaten,dc=x", "cn=partly,dc=x", "cn=wins,dc=x", "cn=renamed,dc=x")) {
      long beaten = store.id("cn=beaten,dc=x");
      long partly = store.id("cn=partly,dc=x");
      long wins = store.id("cn=wins,dc=x");
      long renamed = store.id("cn=renamed,dc=x");
      LayerStack stack = store.directory.published().layers();
      store.apply(
          List.of(
              change(
                  10,
                  modify(beaten, set("sn", "old")),
                  modify(partly, set("sn", "old"), set("l", "kept")),
                  Fixture.rename(renamed, EntryId.BASE, "cn=a")),
              change(30, modify(wins, set("sn", "old")))));
      stack.flush();
      store.apply(
          List.of(
              change(
                  20,
                  modify(beaten, set("sn", "new")),
                  modify(partly, set("sn", "new")),
                  modify(wins, set("sn", "new")),
                  Fixture.rename(renamed, EntryId.BASE, "cn=b"))));
      stack.flush();
      Map<Long, Long> before = store.digest();

      try (HeldLayers held = stack.hold(all -> all)) {
        List<Layer> first = held.layers().subList(0, 1);
        assertThat(Strip.of(first, first).isWorthwhileFor(first)).as("by its own copy").isFalse();
        Strip strip = new Strip(held.layers().subList(1, 2));
        assertThat(strip.isWorthwhileFor(held.layers().subList(0, 1))).isTrue();
        stack.merge(held.layers().subList(0, 1), Long.MAX_VALUE, strip, () -> {});
      }

      try (HeldLayers held = stack.hold(all -> all)) {
        Layer stripped = held.layers().getFirst();
        assertThat(stripped.everyNthId(1)).containsExactly(partly, wins, renamed);
        assertThat(StateCodec.decode(stripped.row(partly)).attributes())
            .extracting(AttributeState::name)
            .containsExactly("l");
        assertThat(new Strip(held.layers().subList(1, 2)).isWorthwhileFor(List.of(stripped)))
            .isFalse();
      }
      assertThat(store.digest()).isEqualTo(before);
      store.directory.tidy();
      assertThat(store.digest()).isEqualTo(before);
      assertThat(store.search("(sn=old)")).containsExactly("cn=wins,dc=x");
    }
  }
}
