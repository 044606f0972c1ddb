package dev.ratchet.directory.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoaderTest {
  private static final String UUID_TEXT = "597ae2f6-16a6-1027-98f4-d28b5365dc14";

  @TempDir Path temp;

  @Test
  void aLargeImportStoresSiblingsTogetherInTheOrderOfTheirNames(@TempDir Path large)
      throws IOException {
    List<String> entries = new ArrayList<>();
    for (int i = 40_000; i > 0; i--) {
      entries.add("cn=n" + i + ",ou=u" + i % 2 + ",dc=x");
    }
    entries.addAll(
        List.of(
            "ou=u1,dc=x", "ou=u0,dc=x", "cn=g,dc=x|member=cn=n7,ou=u1,dc=x|member=cn=gone,dc=x"));
    try (Fixture store = Fixture.of(large, entries.toArray(String[]::new))) {
      long[] ids = store.directory.children(store.id("ou=u1,dc=x"), Integer.MAX_VALUE);
      assertThat(ids).isEqualTo(LongStream.range(ids[0], ids[0] + 20_000).toArray());
      assertThat(store.values("cn=g,dc=x", "member"))
          .containsExactlyInAnyOrder("cn=n7,ou=u1,dc=x", "cn=gone,dc=x");
      assertThat(store.search("(cn=*n39999)")).containsExactly("cn=n39999,ou=u1,dc=x");
    }
  }

  @Test
  void aMemberWithAnOptionIsAMember(@TempDir Path folder) throws Exception {
    String members = "|member=cn=a,dc=x|member;lang-de=cn=a,dc=x|member;lang-de=cn=b,dc=x";
    String texts = "|member=cn=new,dc=x|member;lang-de=cn=new,dc=x";
    try (Fixture store =
        Fixture.of(
            folder.resolve("store"), "cn=a,dc=x", "cn=b,dc=x", "cn=g,dc=x" + members + texts)) {
      assertThat(store.search("(member=cn=b,dc=x)")).containsExactly("cn=g,dc=x");
      assertThat(store.values("cn=g,dc=x", "member"))
          .containsExactly("cn=a,dc=x", "cn=b,dc=x", "cn=new,dc=x");
    }
  }

  @Test
  void takesChildrenBeforeParentsAndGroupsBeforeMembers() throws IOException {
    Loader.Report report =
        Fixture.load(
            temp,
            "cn=g,dc=x|member=UID=Ann, ou=a,dc=x|member=uid=ann,ou=a,dc=x|member=cn=gone,dc=x|member=cn=gone,dc=x|memberUid=ann",
            "uid=ann,ou=a,dc=x|entryUUID="
                + UUID_TEXT
                + "|createTimestamp=20200102030405Z|modifyTimestamp=20210102030405Z|memberOf=cn=stale,dc=x",
            "ou=a,dc=x");
    assertThat(report.entries()).isEqualTo(4);

    try (Fixture store = new Fixture(temp, Fixture.SETTINGS)) {
      assertThat(store.search("(objectClass=*)"))
          .containsExactly("dc=x", "cn=g,dc=x", "ou=a,dc=x", "uid=ann,ou=a,dc=x");
      assertThat(store.values("cn=g,dc=x", "member"))
          .containsExactly("uid=ann,ou=a,dc=x", "cn=gone,dc=x");
      assertThat(store.search("(memberUid=ann)")).containsExactly("cn=g,dc=x");
      assertThat(store.directory.get(UUID.fromString(UUID_TEXT))).hasToString("uid=ann,ou=a,dc=x");
      assertThat(store.values("uid=ann,ou=a,dc=x", "memberOf")).containsExactly("cn=g,dc=x");
      assertThat(store.values("uid=ann,ou=a,dc=x", "createTimestamp"))
          .containsExactly("20200102030405Z");
      assertThat(store.values("uid=ann,ou=a,dc=x", "modifyTimestamp"))
          .containsExactly("20210102030405Z");
      assertThat(store.values("ou=a,dc=x", "objectSid").getFirst())
          .startsWith(store.directory.domainSid() + "-");
      assertThat(store.search("cn=config", Scope.SUBTREE, "(objectClass=*)"))
          .containsExactly("cn=config", "cn=indexes,cn=config");
    }
  }

  @Test
  void reportsFaultsByLineAndLeavesNothing() throws IOException {
    Path path = temp.resolve("s");
    Loader.Report report =
        Fixture.load(
            path,
            "cn=a,dc=x|entryUUID=" + UUID_TEXT,
            "CN=A,dc=x",
            "cn=b,ou=none,dc=x",
            "cn=c,dc=x|entryUUID=" + UUID_TEXT);

    assertThat(report.problems())
        .containsExactly(
            new Loader.Problem(2, "cn=A,dc=x occurs more than once"),
            new Loader.Problem(3, "cn=b,ou=none,dc=x has no parent entry"),
            new Loader.Problem(4, "the entry at line 1 has the same entryUUID"));
    assertThat(path).doesNotExist();
  }

  @Test
  void keepsExportedOrphans() throws IOException {
    try (Fixture store = Fixture.of(temp, "cn=LostAndFound,dc=x", "uid=ann,cn=LostAndFound,dc=x")) {
      assertThat(store.search("(objectClass=*)"))
          .containsExactly("dc=x", "cn=LostAndFound,dc=x", "uid=ann,cn=LostAndFound,dc=x");
    }
  }

  @Test
  void leavesADirectoryThatIsInUseAlone() throws IOException {
    Path file = Files.writeString(temp.resolve("precious"), "data");

    assertThatThrownBy(() -> Loader.create(temp, Dn.of("dc=x"), Schema.standard(), 1))
        .hasMessageContaining("is not empty");
    assertThat(file).exists();
  }
}
