package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.memberName;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static dev.ratchet.directory.fixture.Fixture.set;
import static dev.ratchet.state.change.EntryId.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each conflict rule, as a client sees it. */
class ConflictTest {
  @TempDir Path temp;
  @AutoClose Fixture store;
  private long ann;
  private long group;
  private long a;
  private long b;

  @BeforeEach
  void load() throws IOException {
    store =
        Fixture.of(
            temp.resolve("s"),
            "ou=a,dc=x",
            "ou=b,dc=x",
            "uid=ann,ou=a,dc=x|sn=Old",
            "cn=g,dc=x|member=uid=ann,ou=a,dc=x");
    ann = store.id("uid=ann,ou=a,dc=x");
    group = store.id("cn=g,dc=x");
    a = store.id("ou=a,dc=x");
    b = store.id("ou=b,dc=x");
  }

  @Test
  void eachAttributeKeepsItsHighestStamp() {
    store.apply(List.of(change(9, modify(ann, set("sn", "Nine")))));
    store.apply(List.of(change(5, modify(ann, set("sn", "Five"), set("title", "Nurse")))));

    assertThat(store.values("uid=ann,ou=a,dc=x", "sn")).containsExactly("Nine");
    assertThat(store.values("uid=ann,ou=a,dc=x", "title")).containsExactly("Nurse");
    assertThat(store.search("(|(sn=five)(sn=old))")).isEmpty();
    assertThat(store.directory.get(ann).version("sn")).isEqualTo(9);
  }

  @Test
  void aRemovalBeatsAnOlderWriteThatArrivesAfterTidying() {
    store.apply(List.of(change(9, modify(ann, set("sn")), modify(group, member(ann, false)))));
    store.directory.tidy();
    store.apply(
        List.of(
            change(
                5,
                modify(ann, set("sn", "Five")),
                modify(group, member(ann, true), member(b, true)))));

    assertThat(store.values("uid=ann,ou=a,dc=x", "sn")).isEmpty();
    assertThat(store.values("cn=g,dc=x", "member")).containsExactly("ou=b,dc=x");
    assertThat(store.directory.get(group).version(MemberKind.MEMBER, store.directory.get(ann)))
        .isEqualTo(9);
  }

  @Test
  void membersFollowRenamesAndASuccessorInheritsNothing() {
    store.write(rename(a, b, "ou=moved"), rename(group, BASE, "cn=h"));
    assertThat(store.values("cn=h,dc=x", "member")).containsExactly("uid=ann,ou=moved,ou=b,dc=x");
    assertThat(store.values("uid=ann,ou=moved,ou=b,dc=x", "memberOf")).containsExactly("cn=h,dc=x");
    assertThat(store.get("uid=ann,ou=a,dc=x")).isNull();

    store.write(new Op.Delete(ann));
    store.write(add(id(1), a, "uid=ann"));
    assertThat(store.values("cn=h,dc=x", "member")).isEmpty();
    assertThat(store.values("uid=ann,ou=moved,ou=b,dc=x", "memberOf")).isEmpty();
  }

  @Test
  void aDanglingNameStandsForWhoeverHoldsIt() {
    store.write(modify(group, memberName("UID=Bob,ou=b,dc=x", true)));
    assertThat(store.search("(member=uid=bob,ou=b,dc=x)")).containsExactly("cn=g,dc=x");

    store.write(add(id(1), b, "uid=bob"));
    assertThat(store.search("(memberOf=cn=g,dc=x)"))
        .containsExactly("uid=ann,ou=a,dc=x", "uid=bob,ou=b,dc=x");

    store.write(rename(id(1), b, "uid=rob"));
    assertThat(store.values("uid=rob,ou=b,dc=x", "memberOf")).isEmpty();
  }

  @Test
  void theLoserOfANameIsMarkedAndCannotBeFoundUnderThePlainOne() {
    store.apply(
        List.of(
            change(9, add(id(1), b, "uid=bob")),
            change(5, add(id(2), b, "uid=Bob"), add(id(3), id(2), "cn=pager"))));
    String marked = "uid=Bob CNF:" + new UUID(1, id(2)) + ",ou=b,dc=x";

    assertThat(store.id("uid=bob,ou=b,dc=x")).isEqualTo(id(1));
    assertThat(store.search("(uid=bob)")).containsExactly("uid=bob,ou=b,dc=x");
    assertThat(store.search("(uid=*CNF:*)")).containsExactly(marked);
    assertThat(store.id("cn=pager," + marked)).isEqualTo(id(3));
    assertThat(ConflictReport.conflicts(store.directory))
        .singleElement()
        .satisfies(conflict -> assertThat(conflict.winner().id()).isEqualTo(id(1)));

    store.write(new Op.Delete(id(1)), new Op.Mark(id(2), store.get(marked).nameStamp()));
    store.directory.tidy();
    assertThat(store.get("uid=bob,ou=b,dc=x")).isNull();
    assertThat(ConflictReport.conflicts(store.directory))
        .singleElement()
        .satisfies(conflict -> assertThat(conflict.loser()).hasToString(marked));

    store.write(rename(id(2), b, "uid=bob"));
    assertThat(store.id("cn=pager,uid=bob,ou=b,dc=x")).isEqualTo(id(3));
    assertThat(ConflictReport.conflicts(store.directory)).isEmpty();
  }

  @Test
  void everyPartOfAMarkedValueCanBeSearchedFor() {
    store.apply(List.of(change(9, add(id(1), b, "uid=bob")), change(5, add(id(2), b, "uid=Bob"))));
    store.directory.tidy();
    String value = "Bob CNF:" + new UUID(1, id(2));
    List<String> filters = new ArrayList<>();
    for (int at = 1; at + 4 <= value.length(); at++) {
      filters.add("(uid=*" + value.substring(at, at + 4) + "*)");
      filters.add("(uid=*" + value.substring(at) + ")");
      filters.add("(uid=" + value.substring(0, at + 4) + "*)");
    }
    for (String filter : filters) {
      assertThat(store.search(filter)).as(filter).containsExactly("uid=" + value + ",ou=b,dc=x");
    }
  }

  @Test
  void aRangeCanBeginBetweenAPlainValueAndItsMarkedForm() {
    store.write(
        modify(
            EntryId.INDEXES,
            new Edit.Value("ratchetIndex", Fixture.bytes("dnQualifier eq"), true)));
    store.apply(
        List.of(
            change(9, add(id(1), b, "dnQualifier=q")), change(5, add(id(2), b, "dnQualifier=q"))));
    store.directory.tidy();
    assertThat(store.search("(dnQualifier>=q a)"))
        .containsExactly("dnQualifier=q CNF:" + new UUID(1, id(2)) + ",ou=b,dc=x");
  }

  @Test
  void aGroupThatSwapsItsMembersAlwaysHoldsOneOfThem() {
    String others = "(member=uid=nobody,dc=x)".repeat(20);
    String first = "(member=uid=ann,ou=a,dc=x)";
    String second = "(member=ou=b,dc=x)";
    CompletableFuture<Void> swaps =
        CompletableFuture.runAsync(() -> {
          for (int i = 0; i < 2_000; i++) {
            store.write(modify(group, member(ann, i % 2 == 1), member(b, i % 2 == 0)));
          }
        });
    do {
      assertThat(store.search("(|" + first + others + second + ")")).containsExactly("cn=g,dc=x");
      assertThat(store.search("(&" + first + second + ")")).isEmpty();
    } while (!swaps.isDone());
    swaps.join();
  }

  @Test
  void aNameThatWasJustFoundStillMeansWhoeverHoldsItNow() {
    Dn name = Dn.of("uid=ann,ou=a,dc=x");
    store.directory.noteFound(store.directory.get(ann));
    assertThat(store.directory.getAgain(name).id()).isEqualTo(ann);
    assertThat(store.directory.getAgain(Dn.of("uid=ann,ou=b,dc=x"))).isNull();

    store.apply(List.of(change(9, add(id(1), a, "uid=ann"))));
    assertThat(store.directory.getAgain(name).id()).isEqualTo(id(1));

    store.directory.noteFound(store.directory.get(id(1)));
    store.write(new Op.Delete(ann), rename(a, b, "ou=moved"));
    assertThat(store.directory.getAgain(name)).isNull();
    store.write(new Op.Delete(id(1)));
    assertThat(store.directory.getAgain(Dn.of("uid=ann,ou=moved,ou=b,dc=x"))).isNull();
  }

  @Test
  void lostAndFoundExistsOnlyWhileItHasChildren() {
    assertThat(store.get("cn=LostAndFound,dc=x")).isNull();
    store.write(new Op.Delete(b));
    store.write(add(id(1), b, "uid=bob"));
    store.directory.tidy();

    assertThat(store.search("cn=LostAndFound,dc=x", Scope.SUBTREE, "(objectClass=*)"))
        .containsExactly("cn=LostAndFound,dc=x", "uid=bob,cn=LostAndFound,dc=x");
    assertThat(store.search("(cn=lostandfound)")).hasSize(1);
    assertThat(ConflictReport.orphans(store.directory)).hasSize(1);

    store.write(rename(id(1), a, "uid=bob"));
    assertThat(store.get("cn=LostAndFound,dc=x")).isNull();
  }

  @Test
  void aCycleIsCutAtItsLowestStamp() {
    store.apply(List.of(change(9, rename(a, b, "ou=a")), change(5, rename(b, a, "ou=b"))));

    assertThat(store.search("(uid=ann)")).containsExactly("uid=ann,ou=a,ou=b,cn=LostAndFound,dc=x");
    assertThat(store.search("ou=b,cn=LostAndFound,dc=x", Scope.CHILDREN, "(objectClass=*)"))
        .hasSize(2);
  }

  @Test
  void numbersSetOnBothSidesAreListed() {
    store.write(
        modify(ann, set("uidNumber", "7")),
        modify(a, set("uidNumber", "8")),
        modify(b, set("uidNumber", "8")));
    store.write(modify(a, set("uidNumber", "7")));

    assertThat(ConflictReport.numberClashes(store.directory))
        .singleElement()
        .satisfies(clash -> {
          assertThat(clash.value()).isEqualTo("7");
          assertThat(clash.entries()).extracting(Entry::id).containsExactlyInAnyOrder(ann, a);
        });
  }

  @Test
  void aLargeSetMergesByValue() {
    store.apply(List.of(change(5, keys(0, 20_000, true)), change(9, keys(100, 200, false))));
    store.apply(List.of(change(7, keys(150, 250, true))));

    assertThat(store.values("uid=ann,ou=a,dc=x", "sshPublicKey"))
        .hasSize(19_900)
        .startsWith("key 0")
        .endsWith("key 249")
        .doesNotContain("key 100", "key 199");
  }

  private Op keys(int from, int to, boolean present) {
    return new Op.Modify(
        ann,
        IntStream.range(from, to)
            .<Edit>mapToObj(i -> new Edit.Value("sshPublicKey", Fixture.bytes("key " + i), present))
            .toList());
  }

  @Test
  void valuesThatShareAnIndexKeyStayApart() {
    String stem = "x".repeat(300);
    store.write(modify(ann, set("sn", stem + "a", stem + "b")), modify(b, set("sn", stem + "c")));
    store.write(modify(ann, set("sn", stem + "b")));
    store.directory.tidy();

    assertThat(store.search("(sn=" + stem + "a)")).isEmpty();
    assertThat(store.search("(sn=" + stem + "b)")).containsExactly("uid=ann,ou=a,dc=x");
    assertThat(store.search("(sn=" + stem + "*)")).hasSize(2);
    assertThat(store.search("(sn=*xc)")).containsExactly("ou=b,dc=x");
  }
}
