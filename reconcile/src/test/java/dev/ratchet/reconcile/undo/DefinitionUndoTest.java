package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A job that has defined what it then used. */
class DefinitionUndoTest extends UndoFixture {
  private static String define(String name, int oid) {
    return modify(
        "cn=schema",
        ("add: attributeTypes|attributeTypes: ( 1.2.3.%2$d NAME '%1$s' SUP description )|-|add: objectClasses"
                + "|objectClasses: ( 1.2.4.%2$d NAME '%1$sHolder' AUXILIARY MAY %1$s )")
            .formatted(name, oid));
  }

  private static String give(String dn, String name) {
    return modify(
        dn, "add: objectClass|objectClass: %1$sHolder|-|add: %1$s|%1$s: icu".formatted(name));
  }

  @Test
  void onlyTheDefinitionsStayThatOthersValuesNeed() {
    as(job, define("ward", 1), define("bed", 2), give(ANN, "ward"), give(ANN, "bed"));
    as(admin, give(BOB, "ward"));

    assertThat(undo())
        .noneMatch(line -> line.startsWith("PROBLEM"))
        .filteredOn(line -> line.contains("kept the definition"))
        .hasSize(2);

    assertThat(east.directory.schema().type("ward").known()).isTrue();
    assertThat(east.directory.schema().objectClass("wardHolder")).isNotNull();
    assertThat(east.directory.schema().type("bed").known()).isFalse();
  }

  @Test
  void itCanBeRunAgainAndUndone() {
    as(job, define("ward", 1), give(ANN, "ward"), give(BOB, "ward"));
    assertThat(undo()).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(east.directory.schema().type("ward").known()).isFalse();
    assertThat(undo()).isEmpty();

    undone = "operator:kim";

    assertThat(run(false, false)).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(east.values(ANN, "ward")).containsExactly("icu");
    assertThat(east.values(BOB, "ward")).containsExactly("icu");
  }

  @Test
  void oneStaysThatAnEntryInTheBinNeeds() {
    as(job, define("ward", 1));
    as(admin, give(BOB, "ward"), delete(BOB));
    undo();
    assertThat(east.directory.schema().type("ward").known()).isTrue();
  }
}
