package dev.ratchet.directory.upkeep;

import static dev.ratchet.directory.fixture.Fixture.bytes;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexBuilderTest {
  private static final String ONE_NAME = "( 1.2.3.4 NAME 'tag' SUP name SINGLE-VALUE )";
  private static final String TWO_NAMES = ONE_NAME.replace("'tag'", "( 'tag' 'label' )");

  @AutoClose Fixture store;
  private PublishedState published;

  @BeforeEach
  void load(@TempDir Path path) throws IOException {
    store = Fixture.of(path, "cn=a,dc=x|tag=first", "cn=b,dc=x|label=second");
    published = store.directory.published();
    store.write(
        modify(EntryId.SCHEMA, definition(ONE_NAME, true)),
        modify(EntryId.INDEXES, new Edit.Value("ratchetIndex", bytes("tag eq,sub"), true)));
  }

  @Test
  void anAliasThatComesDuringTheScanIsNotLeftOut() {
    LayerUpkeep layers = new LayerUpkeep(published, Fixture.SETTINGS);
    published.layers().flush();
    layers.fold((_, _) -> {});
    boolean[] added = {false};
    Pace addingTheAlias =
        new Pace(
            0,
            _ -> {
              if (!added[0]) {
                added[0] = true;
                addAlias();
                published.layers().flush();
                layers.fold((_, _) -> {});
              }
            });

    new IndexBuilder(published, layers).build(addingTheAlias);

    assertThat(added[0]).isTrue();
    assertFound();
  }

  /** That release did not note the names that an index was built with. */
  @Test
  void anIndexOfFormatSixIsBuiltAgainIfItsAttributeHasAliases() {
    addAlias();
    store.directory.tidy();
    ByteWriter old = new ByteWriter().varLong(1);
    old.varLong(900).text("tag").text("CASE_IGNORE/4518").flag(false).flag(true).varLong(901);
    Catalog opened =
        Catalog.decode(published.schema(), old.toArray())
            .reconcile(published.schema(), List.of("tag eq,sub"));
    published.asWriter(() -> published.publish(opened));

    assertThat(opened.indexes()).extracting(Index::number).doesNotContain(900);
    assertFound();
  }

  private void addAlias() {
    store.write(modify(EntryId.SCHEMA, definition(ONE_NAME, false), definition(TWO_NAMES, true)));
  }

  private void assertFound() {
    store.directory.tidy();
    assertThat(store.cursor("dc=x", Scope.SUBTREE, "(tag=second)").quick()).isTrue();
    assertThat(store.search("(tag=second)")).containsExactly("cn=b,dc=x");
    assertThat(store.search("(tag=*econ*)")).containsExactly("cn=b,dc=x");
  }

  private static Edit definition(String text, boolean present) {
    return new Edit.Value("attributeTypes", bytes(text), present);
  }
}
