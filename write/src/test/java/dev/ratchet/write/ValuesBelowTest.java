package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that names no entry moves with a childless entry above it, and its holder is dated. */
class ValuesBelowTest {
  private static final String[] IMPORTED = {
    "uid=ann,dc=x",
    "uid=bob,dc=x",
    "cn=g,dc=x|member=cn=phone,uid=ann,dc=x|member=cn=fax,uid=ann,dc=x",
    "cn=u,dc=x|uniqueMember=cn=sim,cn=phone,UID=Ann,dc=x",
    "cn=s,dc=x|seeAlso=cn=phone,uid=ann,dc=x",
    "cn=other,dc=x|member=cn=phone,uid=bob,dc=x|seeAlso=cn=phone,uid=bob,dc=x"
  };

  @TempDir Path folder;

  @Test
  void ifItWasImported() throws Exception {
    try (Fixture store = Fixture.of(folder, IMPORTED)) {
      assertThat(datedByRename(store, "uid=ann")).containsExactly("cn=g", "cn=u", "cn=s");
      assertThat(store.values("cn=s,dc=x", "seeAlso")).containsExactly("cn=phone,uid=ann2,dc=x");
      assertThat(datedByRename(store, "uid=ann2")).containsExactly("cn=g", "cn=u", "cn=s");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ou=a,", "cn=a,"})
  void howeverFarBelowItLies(String level) throws Exception {
    String value = "cn=phone," + level.repeat(20) + "uid=ann,dc=x";
    try (Fixture store =
        Fixture.of(
            folder,
            "uid=ann,dc=x",
            "cn=g,dc=x|member=" + value,
            "cn=u,dc=x|uniqueMember=" + value,
            "cn=s,dc=x|seeAlso=" + value,
            "cn=other,dc=x")) {
      assertThat(datedByRename(store, "uid=ann")).containsExactly("cn=g", "cn=u", "cn=s");
    }
  }

  @Test
  void aRuleIsDatedWhenItsScopeGetsANewName() throws Exception {
    String rule = "cn=r,cn=config";
    try (WritableStore store = new WritableStore(folder)) {
      store.save("dn: " + rule + "|objectClass: ratchetReadRule|cn: r|ratchetScope: " + BOB);
      long polled = store.entry(rule).usnChanged();
      store.save(rename(BOB, "uid=rob", null));
      assertThat(store.values(rule, "ratchetScope")).containsExactly("uid=rob,ou=icu,o=h");
      assertThat(store.entry(rule).usnChanged()).isGreaterThan(polled);
    }
  }

  @Test
  void ifAnEarlierReleaseStoredIt() throws Exception {
    try (Fixture store = Fixture.of(folder, IMPORTED)) {
      var published = store.directory.published();
      KeyValueBatch batch = new KeyValueBatch();
      published
          .store()
          .database()
          .scan(
              Family.INDEX,
              Keys.index(Keys.MEMBER_NAME_INDEX),
              Keys.index(0xFFFF),
              at -> {
                if (new String(at.key(), StandardCharsets.ISO_8859_1).matches("(?s).{2,3},uid.*")) {
                  batch.delete(Family.INDEX, at.key());
                }
                return true;
              });
      published.write(batch);
      published.asWriter(() -> {
        published.publish(Catalog.empty(published.schema()));
        published.reconfigure();
        published.publish(
            published.catalog().withReady(index -> !index.attribute().equals("ratchetscope")));
      });

      assertThat(datedByRename(store, "uid=bob")).contains("cn=other");
      store.directory.tidy();
      assertThat(datedByRename(store, "uid=ann")).containsExactly("cn=g", "cn=u", "cn=s");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"uid=new", "ou=new"})
  void ifItWasWrittenBeforeThatEntry(String rdn) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      String above = rdn + ",o=h";
      store.save(holding("cn=phone," + above));
      store.save(person(above));
      assertDatedBy(store, rename(above, "cn=second", null));
      assertDatedBy(store, rename("cn=second,o=h", "cn=third", null));
      assertThat(store.values(CAT, "seeAlso")).containsExactly("cn=phone,cn=third,o=h");
    }
  }

  @Test
  void ifItWasWrittenBelowAChildThatIsDeleted() throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      String child = "uid=child," + BOB;
      store.save(person(child));
      store.save(holding("cn=phone," + child));
      store.save(delete(child));
      assertDatedBy(store, rename(BOB, "uid=rob", null));
      assertThat(store.values(CAT, "seeAlso"))
          .containsExactly("cn=phone,uid=child,uid=rob,ou=icu,o=h");
    }
  }

  @Test
  void ifItWasWrittenBelowANamesakeThatHadAnotherName() throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save(holding("cn=phone,uid=w,o=h"));
      store.save(person("uid=w,o=h"));
      store.save(rename("uid=w,o=h", "uid=x", null));
      store.save(delete("uid=x,o=h"));
      store.save(person("uid=x,o=h"));
      assertDatedBy(store, rename("uid=x,o=h", "uid=y", null));
      assertThat(store.values(CAT, "seeAlso")).containsExactly("cn=phone,uid=y,o=h");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"uid=x,ou=u,o=h", "uid=child,uid=x,ou=u,o=h"})
  void ifItWasWrittenBelowADeletedNamesake(String above) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      String[] both = {unit("ou=u,o=h"), person("uid=x,ou=u,o=h")};
      store.save(both);
      if (store.entry(above) == null) {
        store.save(person(above));
      }
      store.save(holding("cn=phone," + above));
      for (Dn dn = Dn.of(above); dn.size() > 1; dn = dn.parent()) {
        store.save(delete(dn.toString()));
      }
      store.save(both);
      assertDatedBy(store, rename("uid=x,ou=u,o=h", "uid=y", null));
      assertDatedBy(store, rename("uid=y,ou=u,o=h", "uid=z", null));
      assertThat(store.values(CAT, "seeAlso"))
          .containsExactly("cn=phone," + above.replace("uid=x", "uid=z"));
    }
  }

  private static String[] holding(String dn) {
    return new String[] {
      modify(NURSES, "add: member|member: " + dn), modify(CAT, "add: seeAlso|seeAlso: " + dn)
    };
  }

  private static void assertDatedBy(WritableStore store, String rename) {
    store.directory.tidy();
    store.save(rename);
    assertThat(List.of(store.entry(NURSES).usnChanged(), store.entry(CAT).usnChanged()))
        .containsOnly(store.directory.appliedUsn());
  }

  /** Adds a 2 to the entry's name. */
  private static List<String> datedByRename(Fixture store, String rdn) {
    long id = store.id(rdn + ",dc=x");
    Name old = store.get(rdn + ",dc=x").name();
    long since = store.get(rdn + ",dc=x").nameStamp().version();
    store.write(
        Fixture.rename(id, old.parent(), rdn + "2"),
        new Op.HeldName(id, old, since, Op.HeldName.Event.RENAME));
    return Stream.of("cn=g", "cn=u", "cn=s", "cn=other")
        .filter(holder -> store.get(holder + ",dc=x").usnChanged() == store.directory.appliedUsn())
        .toList();
  }
}
