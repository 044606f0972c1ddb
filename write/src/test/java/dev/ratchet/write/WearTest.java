package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.store.CachedStore;
import dev.ratchet.write.fixture.TwoStores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What years of plain use leave behind must not add to the work of a read. */
class WearTest extends TwoStores {
  private static final int LEAVERS = 5000;
  private static final int FEW_READS = 200;

  @ParameterizedTest
  @ValueSource(strings = {"member", "memberUid"})
  void aListingPassesNoRemovedText(String attribute) {
    east.save(modify(NURSES, "add: objectClass|objectClass: extensibleObject"));
    east.save(edit("add", attribute, 0, LEAVERS));
    east.save(edit("delete", attribute, 2, LEAVERS));
    List<String> stayers = east.values(NURSES, attribute);
    assertThat(stayers).contains(name(0), name(1)).hasSizeLessThan(4);

    east.save(edit("add", attribute, 2500, 2501));
    assertThat(
            readsOf(() ->
                assertThat(east.values(NURSES, attribute))
                    .containsAll(stayers)
                    .contains(name(2500))
                    .hasSize(stayers.size() + 1)))
        .isLessThan(FEW_READS);
    assertThat(readsOf(() -> east.save(edit("delete", attribute, 2500, 2501))))
        .isLessThan(FEW_READS);
    assertThat(east.values(NURSES, attribute)).isEqualTo(stayers);
  }

  @Test
  void aLargeGroupAsksAgainOnlyAboutTheMembersThatChanged() {
    IntStream.range(0, 1000).forEach(n -> east.save(account(name(n))));
    east.save(edit("add", "member", 0, LEAVERS));
    east.save(edit("delete", "member", 1000, LEAVERS));
    assertThat(east.values(NURSES, "member")).hasSize(1001);

    east.save(modify(NURSES, "add: member|member: " + BOB));
    assertThat(readsOf(() -> assertThat(east.values(NURSES, "member")).hasSize(1002)))
        .isLessThan(FEW_READS);

    // A server that lacks the account removes its name later, which must still count.
    passOnBoth(1000);
    save(west, edit("add", "member", 7, 8), edit("delete", "member", 7, 8));
    east.core.pull(west.core);
    assertThat(east.values(NURSES, "member")).hasSize(1001).doesNotContain(name(7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameThatIsReusedEveryNightStaysCheapToRead(boolean leavesTheGroup) {
    int nights = 400;
    long first = 0;
    for (int night = 0; night < nights; night++) {
      save(east, edit("add", "member", 0, 1), account(name(0)));
      first = first == 0 ? east.entry(name(0)).id() : first;
      if (leavesTheGroup) {
        save(east, edit("delete", "member", 0, 1));
      }
      save(east, delete(name(0)));
    }
    save(east, edit("add", "member", 0, 1), account(name(0)));
    Runnable signIn =
        () -> {
          assertThat(east.values(name(0), "memberOf")).containsExactly(NURSES);
          assertThat(east.values(NURSES, "member")).containsExactly(ANN, name(0));
        };
    assertThat(readsOf(signIn)).isLessThan(40L * nights);
    // Each night has left keys to pass, but none to resolve.
    assertThat(readsOf(signIn)).isLessThan(FEW_READS + (leavesTheGroup ? 5L : 1L) * nights);

    save(east, delete(name(0)));
    assertThat(east.values(NURSES, "member")).containsExactly(ANN);
    assertThat(east.undelete(name(0), first).join().code()).isEqualTo(ResultCode.SUCCESS);
    assertThat(east.values(NURSES, "member").contains(name(0))).isEqualTo(!leavesTheGroup);
  }

  @Test
  void anAccountThatMovesEveryDayIsReadAsOnTheFirst() {
    save(east, edit("add", "member", 0, 1), account(name(0)));
    for (int day = 0; day < 300; day++) {
      save(
          east,
          rename(name(0), "uid=p0", "ou=icu,o=h"),
          rename("uid=p0,ou=icu,o=h", "uid=p0", "ou=lab,o=h"));
    }
    Runnable signIn = () -> assertThat(east.values(name(0), "memberOf")).containsExactly(NURSES);
    signIn.run();
    assertThat(readsOf(signIn)).isLessThan(FEW_READS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "memberUid"})
  void aDisturbedListingReadsAgainOnlyThePartThatWasEdited(String attribute) {
    east.save(modify(NURSES, "add: objectClass|objectClass: extensibleObject"));
    east.save(edit("add", attribute, 0, LEAVERS));
    List<String> shown =
        listedAround(
            attribute,
            () ->
                east.save(
                    edit("delete", attribute, 7, 8), edit("add", attribute, LEAVERS, LEAVERS + 1)));
    assertThat(shown).contains(name(LEAVERS)).doesNotContain(name(7));
  }

  @Test
  void soDoesOneWhoseMembersAreRenamedAndDeleted() {
    int members = 3000;
    east.save(edit("add", "member", 0, members));
    IntStream.range(0, members).forEach(n -> east.save(account(name(n))));
    List<String> shown =
        listedAround(
            "member",
            () -> east.save(delete(name(7)), rename(name(2000), "uid=p" + members, null)));
    assertThat(shown).contains(name(members)).doesNotContain(name(7), name(2000));
  }

  /** Checks that the listing is repeated after the writes, and then reads little. */
  private List<String> listedAround(String attribute, Runnable writes) {
    List<Long> reads = new ArrayList<>();
    List<String> shown = new ArrayList<>();
    east.entry(NURSES)
        .atOneMoment(group -> {
          shown.clear();
          reads.add(readsOf(() -> shown.addAll(east.values(group, attribute))));
          if (reads.size() == 1) {
            writes.run();
          }
          return true;
        });
    assertThat(shown).isEqualTo(east.values(NURSES, attribute));
    assertThat(reads).hasSize(2);
    assertThat(reads.getLast()).isLessThan(reads.getFirst() / 3);
    return shown;
  }

  @Test
  void aListOfTheBinPassesNoKeyOfEachMinute() {
    for (int minute = 0; minute < 2 * FEW_READS; minute++) {
      east.passInStore(Duration.ofMinutes(1));
      east.save(modify(BOB, "replace: sn|sn: " + minute));
    }
    east.directory.tidy();
    assertThat(readsOf(() -> new RecycleBin(east.directory).newest(_ -> true, 1)))
        .isLessThan(FEW_READS);
  }

  @Test
  @Timeout(60)
  void aReadThatNeverEndsDoesNotStopTheWriter() {
    east.directory
        .published()
        .betweenBatches(() -> {
          east.save(modify(BOB, "replace: sn|sn: Two"));
          return true;
        });
    assertThat(east.values(BOB, "sn")).containsExactly("Two");
  }

  @Test
  @Timeout(60)
  void aReadThatIsAlwaysDisturbedGivesUp() {
    AtomicInteger tries = new AtomicInteger();
    Entry group = east.entry(NURSES);
    assertThatThrownBy(() ->
            group.atOneMoment(now -> {
              List<String> members = east.values(now, "member");
              east.save(
                  modify(NURSES, "replace: description|description: " + tries.incrementAndGet()));
              return members;
            }))
        .isInstanceOf(BusyEntryException.class);
  }

  private static String name(int number) {
    return "uid=p" + number + ",ou=lab,o=h";
  }

  private static String account(String dn) {
    return "dn: " + dn + "|objectClass: account|uid: " + dn.substring(4, dn.indexOf(','));
  }

  private static String edit(String kind, String attribute, int from, int to) {
    return modify(
        NURSES,
        IntStream.range(from, to)
            .mapToObj(n -> "|" + attribute + ": " + name(n))
            .collect(Collectors.joining("", kind + ": " + attribute, "")));
  }

  /** The keys that are scanned or looked up, in the cache or not. */
  private long readsOf(Runnable work) {
    LongAdder scanned = new LongAdder();
    east.directory.published().store().database().onScan(scanned::add);
    long before = reads();
    work.run();
    return reads() - before + scanned.sum();
  }

  private long reads() {
    CachedStore store = east.directory.published().store();
    return store.cacheLookups(true) + store.cacheLookups(false);
  }
}
