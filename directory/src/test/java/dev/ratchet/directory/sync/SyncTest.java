package dev.ratchet.directory.sync;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Polls report no more than they must. The model test checks that they miss nothing. */
class SyncTest {
  private static final String ANN = "cn=ann,ou=a,dc=x";
  private static final String BOB = "cn=bob,ou=b,dc=x";
  private static final String ANNS = "cn=anns,dc=x";
  private static final String BOBS = "cn=bobs,dc=x";

  @TempDir Path temp;
  private Fixture store;

  @BeforeEach
  void load() throws IOException {
    store =
        Fixture.of(
            temp.resolve("store"),
            "ou=a,dc=x",
            "ou=b,dc=x",
            ANN,
            BOB,
            ANNS + "|member=" + ANN,
            BOBS + "|member=" + BOB);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void onlyAMembersOwnGroupsChangeWithIt() {
    List<String> untouched = store.values(BOBS, "modifyTimestamp");
    long ann = store.id(ANN);
    long unit = store.id("ou=a,dc=x");
    assertThat(changedBy(modify(ann, set("sn", "x")))).containsExactly(ANN);
    assertThat(changedBy(rename(ann, unit, "cn=anne"))).containsOnly("cn=anne,ou=a,dc=x", ANNS);
    assertThat(changedBy(rename(unit, EntryId.BASE, "ou=c")))
        .containsOnly("ou=c,dc=x", "cn=anne,ou=c,dc=x", ANNS);
    assertThat(changedBy(new Op.Delete(ann))).containsOnly(ANNS);
    assertThat(store.values(BOBS, "modifyTimestamp")).isEqualTo(untouched);
  }

  @Test
  void aLargeMoveChangesEveryGroupAndNoPersonElsewhere() throws IOException {
    long unit = store.id("ou=a,dc=x");
    store.write(
        IntStream.range(0, 2_000).mapToObj(i -> add(id(i), unit, "cn=n" + i)).toArray(Op[]::new));
    assertThat(changedBy(rename(unit, EntryId.BASE, "ou=c")))
        .hasSize(2_004)
        .filteredOn(dn -> !dn.endsWith(",ou=c,dc=x"))
        .containsOnly("ou=c,dc=x", ANNS, BOBS);
    List<String> dated = store.values(BOBS, "modifyTimestamp");
    store.directory.close();
    store = new Fixture(temp.resolve("store"), Fixture.SETTINGS);
    assertThat(store.values(BOBS, "modifyTimestamp")).isEqualTo(dated);
    assertThat(changedBy(modify(store.id(BOB), set("sn", "x")))).containsOnly(BOB);
  }

  @Test
  void aReseedReportsWhatChangedSinceTheImportOnce() throws IOException {
    store.write(modify(store.id(ANN), set("sn", "x")));
    Path copy = temp.resolve("copy");
    store.directory.checkpoint(copy);
    Directory.markReplacement(copy, 500, Instant.parse("2100-01-01T00:00:00Z"));
    store.close();
    store = new Fixture(copy, Fixture.SETTINGS);
    assertThat(store.search("(uSNChanged>=501)")).containsExactly(ANN);
    assertThat(store.search("(modifyTimestamp>=21000101000000Z)")).containsExactly(ANN);
    assertThat(store.search("(modifyTimestamp>=21000101000001Z)")).isEmpty();
    assertThat(changedBy(modify(store.id(BOB), set("sn", "x")))).containsExactly(BOB);
  }

  private List<String> changedBy(Op op) {
    long mark = store.directory.clientUsn(store.directory.appliedUsn());
    store.write(op);
    return store.search("(uSNChanged>=" + (mark + 1) + ")");
  }
}
