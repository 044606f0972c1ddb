package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.bytes;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.model.Change;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.fixture.SmallHeap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Changes that grow as they are applied, each in a process with 96 MB of heap. */
@Execution(ExecutionMode.CONCURRENT)
class SmallHeapTest {
  private static final long GROUP = id(1);

  enum Story {
    BACKLOG_OF_GROUPS,
    READ_OF_NAMED_MEMBERS,
    UNDELETE_OF_NAMED_MEMBERS,
    UNDELETE_OF_LINKED_MEMBERS_IN_A_BACKLOG,
    UNDELETES_OF_PHOTOS,
    UNDELETES_OF_PHOTOS_IN_A_BACKLOG,
    ONE_CHANGE_OF_MANY_ENTRIES,
    ONE_CHANGE_OF_MANY_MEMBERS,
    LARGE_VALUES_BEFORE_SERVING,
    CONFLICTS_WITH_PHOTOS,
    OWNERS_WITH_PHOTOS,
    CACHED_MEMBERS_WITH_PHOTOS,
    TIDYING_PHOTOS,
    MOUNT_OF_MANY_KEYS
  }

  @ParameterizedTest
  @EnumSource
  void theStoreTakesIt(Story story, @TempDir Path folder) throws Exception {
    SmallHeap.run(SmallHeapTest.class, folder, story.name());
  }

  static void main(String[] words) throws Exception {
    try (Fixture store = Fixture.of(Path.of(words[0], "store"), "cn=ann,dc=x")) {
      switch (Story.valueOf(words[1])) {
        case BACKLOG_OF_GROUPS -> backlogOfGroups(store);
        case READ_OF_NAMED_MEMBERS -> readOfNamedMembers(store);
        case UNDELETE_OF_NAMED_MEMBERS -> undeleteOfNamedMembers(store);
        case UNDELETE_OF_LINKED_MEMBERS_IN_A_BACKLOG -> undeleteOfLinkedMembers(store);
        case UNDELETES_OF_PHOTOS -> undeletesOfPhotos(store, store::apply);
        case UNDELETES_OF_PHOTOS_IN_A_BACKLOG -> undeletesOfPhotos(store, store::applyInBulk);
        case ONE_CHANGE_OF_MANY_ENTRIES -> oneChangeOfManyEntries(store);
        case ONE_CHANGE_OF_MANY_MEMBERS -> oneChangeOfManyMembers(store);
        case LARGE_VALUES_BEFORE_SERVING -> largeValues(store);
        case CONFLICTS_WITH_PHOTOS -> conflictsWithPhotos(store);
        case OWNERS_WITH_PHOTOS -> ownersWithPhotos(store);
        case CACHED_MEMBERS_WITH_PHOTOS -> cachedMembersWithPhotos(Path.of(words[0], "cached"));
        case TIDYING_PHOTOS -> tidyingPhotos(store);
        case MOUNT_OF_MANY_KEYS -> mountOfManyKeys(store, Path.of(words[0], "source"));
      }
    }
  }

  private static void backlogOfGroups(Fixture store) {
    List<Change> backlog =
        IntStream.rangeClosed(1, 12_000)
            .mapToObj(i -> change(i, add(id(i), EntryId.BASE, "cn=g" + i, uids(i, 30))))
            .toList();
    Blocks.apply(store.directory, backlog, 200);
    assertThat(store.directory.appliedUsn()).isEqualTo(12_000);
    assertThat(store.search("(memberUid=u6010)")).hasSize(30);
    assertThat(store.values("cn=g12000,dc=x", "memberUid")).hasSize(30);
  }

  private static void readOfNamedMembers(Fixture store) throws Exception {
    store.write(add(GROUP, EntryId.BASE, "cn=all"));
    for (int first = 0; first < 150_000; first += 10_000) {
      Edit[] partners =
          IntStream.range(first, first + 10_000)
              .mapToObj(i -> Fixture.memberName("uid=firstname.lastname" + i + ",o=partner", true))
              .toArray(Edit[]::new);
      store.write(modify(GROUP, partners));
    }
    Callable<Integer> read =
        () -> store.directory.get(GROUP).attribute(Types.MEMBER.attr()).values().size();
    try (ExecutorService readers = Executors.newFixedThreadPool(8)) {
      for (Future<Integer> count : readers.invokeAll(Collections.nCopies(8, read))) {
        assertThat(count.get()).isEqualTo(150_000);
      }
    }
  }

  private static void undeleteOfNamedMembers(Fixture store) {
    store.write(add(GROUP, EntryId.BASE, "cn=all"));
    for (int first = 0; first < 400_000; first += 10_000) {
      store.write(modify(GROUP, uids(first, 10_000)));
    }
    store.apply(List.of(deleteAndTidy(store)));
    for (int uid = 0; uid < 400_000; uid += 7919) {
      assertThat(store.search("(memberUid=u" + uid + ")")).containsExactly("cn=all,dc=x");
    }
  }

  private static void undeleteOfLinkedMembers(Fixture store) {
    store.write(add(GROUP, EntryId.BASE, "cn=all"));
    for (int first = 10; first < 150_010; first += 10_000) {
      int[] numbers = IntStream.range(first, first + 10_000).toArray();
      addDevices(store, numbers);
      store.write(
          modify(
              GROUP,
              IntStream.of(numbers).mapToObj(i -> member(id(i), true)).toArray(Edit[]::new)));
    }
    store.directory.tidy();
    store.applyInBulk(
        List.of(deleteAndTidy(store), change(9002, modify(id(10), set("sn", "later")))));
    assertThat(store.values("cn=d10,dc=x", "sn")).containsExactly("later");
    for (int device = 10; device < 150_010; device += 997) {
      assertThat(store.values("cn=d" + device + ",dc=x", "memberOf"))
          .containsExactly("cn=all,dc=x");
    }
  }

  /** Returns the undelete. Tidying takes the group's keys, and its links out of their members. */
  private static Change deleteAndTidy(Fixture store) {
    Change delete = change(9000, new Op.Delete(GROUP, EntryId.BASE));
    store.apply(List.of(delete));
    store.directory.tidy();
    // Only a small round of tidying reads an entry's groups.
    for (int first = 10; store.directory.get(id(first)) != null; first += 1000) {
      store.write(
          IntStream.range(first, first + 1000).mapToObj(i -> modify(id(i))).toArray(Op[]::new));
      store.directory.tidy();
    }
    return change(
        9001,
        new Op.Undelete(GROUP, List.of(delete.stamp())),
        rename(GROUP, EntryId.BASE, "cn=all"));
  }

  private static void undeletesOfPhotos(Fixture store, Consumer<List<Change>> path) {
    Edit photo = new Edit.Replace("jpegPhoto", List.of(new byte[200_000]));
    List<Change> undeletes = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      store.write(add(id(i), EntryId.BASE, "cn=p" + i, photo));
      Change delete = change(9000 + i, new Op.Delete(id(i), EntryId.BASE));
      store.apply(List.of(delete));
      undeletes.add(
          change(
              10_000 + i,
              new Op.Undelete(id(i), List.of(delete.stamp())),
              rename(id(i), EntryId.BASE, "cn=p" + i)));
    }
    store.directory.tidy();
    path.accept(undeletes);
    for (int i = 0; i < 600; i++) {
      assertThat(store.search("(&(cn=p" + i + ")(jpegPhoto=*))")).hasSize(1);
    }
  }

  private static void oneChangeOfManyEntries(Fixture store) {
    for (int first = 0; first < 150_000; first += 10_000) {
      addDevices(store, IntStream.range(first, first + 10_000).toArray());
    }
    assertThat(store.values("cn=d149999,dc=x", "mail")).isEmpty();
    Edit mail = set("mail", "owner-of-all-these-devices@hospital.example");
    Change all =
        change(
            9000,
            IntStream.range(0, 150_000).mapToObj(i -> modify(id(i), mail)).toArray(Op[]::new));
    store.apply(List.of(all));
    assertThat(store.values("cn=d149999,dc=x", "mail")).hasSize(1);
    assertThat(store.search("(&(mail=owner-of*)(cn=d77))")).containsExactly("cn=d77,dc=x");
  }

  private static void oneChangeOfManyMembers(Fixture store) {
    store.applyInBulk(List.of(change(9000, add(GROUP, EntryId.BASE, "cn=all", uids(0, 250_000)))));
    for (int uid = 0; uid < 250_000; uid += 7919) {
      assertThat(store.search("(memberUid=u" + uid + ")")).containsExactly("cn=all,dc=x");
    }
  }

  private static void largeValues(Fixture store) {
    long ann = store.id("cn=ann,dc=x");
    for (int i = 0; i < 60; i++) {
      store.write(
          modify(
              ann, new Edit.Replace("jpegPhoto", List.of(new byte[2 << 20])), set("sn", "s" + i)));
    }
    store.directory.tidy();
    assertThat(store.search("(sn=s59)")).containsExactly("cn=ann,dc=x");
    assertThat(store.search("(sn=s3)")).isEmpty();
  }

  private static void conflictsWithPhotos(Fixture store) {
    Edit photo = new Edit.Replace("jpegPhoto", List.of(new byte[200_000]));
    for (int i = 0; i < 600; i++) {
      store.write(add(id(i), EntryId.BASE, "cn=p" + i / 2, photo));
    }
    store.directory.tidy();
    assertThat(ConflictReport.conflicts(store.directory).count()).isEqualTo(300);
  }

  private static void ownersWithPhotos(Fixture store) {
    Edit photo = new Edit.Replace("jpegPhoto", List.of(new byte[200_000]));
    for (int i = 0; i < 600; i++) {
      store.write(add(id(i), EntryId.BASE, "cn=p" + i, photo));
    }
    String[] owners =
        IntStream.range(0, 600).mapToObj(i -> "cn=p" + i + ",dc=x").toArray(String[]::new);
    store.write(modify(store.id("cn=ann,dc=x"), set("owner", owners)));
    assertThat(store.values("cn=ann,dc=x", "owner")).containsExactly(owners);
  }

  /** The cache is larger than the heap, and holds every member. */
  private static void cachedMembersWithPhotos(Path path) throws IOException {
    assertThat(Fixture.load(path, "cn=all,dc=x").problems()).isEmpty();
    try (Fixture store = new Fixture(path, StoreSettings.forMemory(512 << 20))) {
      Edit photo = new Edit.Replace("jpegPhoto", List.of(new byte[200_000]));
      for (int i = 0; i < 600; i++) {
        store.write(add(id(i), EntryId.BASE, "cn=p" + i, photo));
        assertThat(store.values("cn=p" + i + ",dc=x", "memberOf")).isEmpty();
      }
      Edit[] members =
          IntStream.range(0, 600).mapToObj(i -> member(id(i), true)).toArray(Edit[]::new);
      store.write(modify(store.id("cn=all,dc=x"), members));
      for (int i = 0; i < 600; i++) {
        assertThat(store.values("cn=p" + i + ",dc=x", "memberOf")).containsExactly("cn=all,dc=x");
      }
    }
  }

  private static void tidyingPhotos(Fixture store) {
    Edit photo = new Edit.Replace("jpegPhoto", List.of(new byte[200_000]));
    for (int i = 0; i < 600; i++) {
      store.write(add(id(i), EntryId.BASE, "cn=p" + i, photo));
      store.write(modify(id(i), set("title", "nurse")));
    }
    store.directory.tidy();
    assertThat(store.directory.metrics()).containsEntry("untidied_changes", 0L);
  }

  /** The cache is emptied, since a list of the keys that few rows outdate can outgrow any heap. */
  private static void mountOfManyKeys(Fixture store, Path path) throws IOException {
    try (Fixture source = store.copy(path)) {
      for (int i = 1; i <= 30; i++) {
        source.write(add(id(i), EntryId.BASE, "cn=g" + i, uids(10_000 * i, 10_000)));
      }
      store.directory.serving();
      assertThat(store.search("(memberUid=u300000)")).isEmpty();
      Transfers.mountAll(source.directory, store.directory);
    }
    assertThat(store.directory.published().store().timesEmptied()).isOne();
    assertThat(store.search("(memberUid=u300000)")).containsExactly("cn=g30,dc=x");
  }

  private static void addDevices(Fixture store, int[] numbers) {
    store.write(
        IntStream.of(numbers)
            .mapToObj(i -> add(id(i), EntryId.BASE, "cn=d" + i))
            .toArray(Op[]::new));
  }

  private static Edit[] uids(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(
            i -> new Edit.MemberName(MemberKind.MEMBER_UID, bytes("u" + i), bytes("u" + i), true))
        .toArray(Edit[]::new);
  }
}
