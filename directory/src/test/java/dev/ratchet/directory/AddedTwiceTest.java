package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.model.Change;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers that are apart can each add an entry that brings its entryUUID, under one ID. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class AddedTwiceTest {
  private static final long UNIT = Fixture.id(2);
  private static final Op ADD_UNIT = add(UNIT, EntryId.BASE, "ou=people");
  private static final Op ADD_ANN = add(Fixture.id(1), UNIT, "cn=ann");
  private static final String LOST = "cn=LostAndFound,dc=x";
  private static final String GROUP = "cn=g,dc=x";

  @Parameter boolean mounted;
  @TempDir Path temp;
  @AutoClose Fixture store;
  private long version = 2000;

  @BeforeEach
  void start() throws IOException {
    store = Fixture.of(temp.resolve("store"), "ou=a,dc=x", GROUP);
    arrive(ADD_UNIT);
  }

  @Test
  void aSecondAddThatComesWithADeleteLeavesOrphans() {
    arrive(ADD_ANN);
    arrive(ADD_UNIT, new Op.Delete(UNIT));
    assertThat(store.get("cn=ann," + LOST)).isNotNull();
  }

  @Test
  void theChildOfASecondAddIsAnOrphanIfTheFirstWasDeleted() {
    arrive(new Op.Delete(UNIT));
    arrive(ADD_UNIT, ADD_ANN);
    assertThat(store.get("cn=ann," + LOST)).isNotNull();
  }

  @Test
  void aSecondAddThatComesWithADeleteChangesItsGroups() {
    arrive(Fixture.modify(store.id(GROUP), Fixture.member(UNIT, true)));
    arrive(ADD_UNIT, new Op.Delete(UNIT));
    assertThat(store.search("(uSNChanged>=3)")).contains(GROUP);
  }

  @Test
  void aSecondAddThatBeatsARenameRenamesTheChildren() {
    arrive(ADD_ANN, rename(UNIT, EntryId.BASE, "ou=staff"));
    assertThat(store.search("(cn=ann)")).containsExactly("cn=ann,ou=staff,dc=x");
    arrive(ADD_UNIT);
    assertThat(store.search("(cn=ann)")).containsExactly("cn=ann,ou=people,dc=x");
  }

  @Test
  void aSecondAddThatClosesACycleLosesNoEntry() {
    long other = store.id("ou=a,dc=x");
    arrive(rename(other, UNIT, "ou=a"));
    store.directory.tidy();
    arrive(add(UNIT, other, "ou=people"));
    assertThat(store.get("ou=people,ou=a," + LOST)).isNotNull();
  }

  @Test
  void addsThatComeTogetherAndFormACycleLoseNoEntry() {
    long one = Fixture.id(3);
    long two = Fixture.id(4);
    arrive(
        add(one, EntryId.BASE, "ou=one"),
        add(two, EntryId.BASE, "ou=two"),
        add(two, one, "ou=two"),
        add(one, two, "ou=one"));
    assertThat(store.get("ou=one,ou=two," + LOST)).isNotNull();
  }

  private void arrive(Op... ops) {
    List<Change> changes = Stream.of(ops).map(op -> change(version++, op)).toList();
    if (mounted) {
      store.applyInBulk(changes);
    } else {
      store.apply(changes);
    }
  }
}
