package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.TimedGroups;
import dev.ratchet.model.Format;
import dev.ratchet.state.MemberLink;
import dev.ratchet.write.fixture.WritableStore;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits of one membership and of its end, from both sides of a cut. */
class MergedEndsTest extends TimedGroupServers {
  private static final String LATE = "uid=late,o=h";

  @BeforeEach
  void addBobByReferenceAndAnotherAsText() {
    edit(server, add(BOB), add(LATE));
    server.save(WritableStore.person(LATE));
    edit(server, end(1, BOB), end(1, LATE));
    heal();
  }

  @ParameterizedTest
  @ValueSource(strings = {BOB, LATE})
  void anExtensionOutlivesARepeatedAddAndAnEditOfAnotherEnd(String member) throws Exception {
    edit(other, end(5, member));
    edit(server, add(member));
    edit(server, end(9, ANN));
    pass(2 * HOUR);
    awaitLeaving(server, member);
    assertAfterHeal(member, true);
    pass(4 * HOUR);
    assertAfterHeal(member, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB, LATE})
  void anEndUndoesNoRemoval(String member) {
    edit(server, remove(member));
    edit(other, end(5, member));
    assertAfterHeal(member, false);
    assertThat(endsOf(server, member)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB, LATE})
  void anEndFromBeyondACutSparesANewMembership(String member) {
    edit(server, remove(member));
    edit(server, add(member));
    edit(other, end(2, member));
    pass(3 * HOUR);
    assertAfterHeal(member, true);
    assertThat(endsOf(other, member)).isEmpty();
  }

  @Test
  void aFirstEndOutlivesARepeatedAdd() {
    edit(other, end(1, ANN));
    edit(server, add(ANN));
    pass(2 * HOUR);
    assertAfterHeal(ANN, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void anEndOutlivesAddsThatAreRepeatedAfterItsTime(String member) {
    edit(other, endAt(other.core.timeMillis() + HOUR / 4, member));
    pass(HOUR / 2);
    edit(server, add(member));
    edit(server, add(member));
    assertAfterHeal(member, false);
  }

  @Test
  void aFirstAddAfterAnotherSitesEndLastsThoughItIsRepeated() {
    edit(other, add(CAT), end(1, CAT));
    pass(2 * HOUR);
    edit(server, add(CAT));
    edit(server, add(CAT));
    assertAfterHeal(CAT, true);
    edit(other, add(CAT));
    assertAfterHeal(CAT, true);
  }

  @Test
  void itAlsoLastsIfAThirdSiteRepeatsTheOldAdd() throws Exception {
    try (Fixture third = new Fixture(folder, 3, server)) {
      edit(other, add(CAT));
      third.core.pull(other.core);
      edit(other, end(1, CAT));
      pass(2 * HOUR);
      edit(server, add(CAT));
      third.core.now = server.core.now + 1000;
      edit(third, add(CAT));
      server.core.pull(third.core);
      assertAfterHeal(CAT, true);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {BOB, LATE})
  void aNameThatIsAddedAfterAnEndOutlastsItOnceTheMemberTakesIt(String member) throws Exception {
    String next = "uid=next,o=h";
    pass(2 * HOUR);
    awaitLeaving(server, member);
    edit(server, add(next));
    server.save(WritableStore.rename(member, "uid=next", "o=h"));
    assertAfterHeal(next, true);
    edit(server, end(1, next));
    pass(2 * HOUR);
    assertAfterHeal(next, false);
  }

  @Test
  void orOnceSheIsUndeletedUnderIt() {
    long bob = server.entry(BOB).id();
    server.save(WritableStore.delete(BOB));
    pass(2 * HOUR);
    edit(server, add(BOB));
    pass(1000);
    assertThat(server.undelete(BOB, bob).join().saved()).isTrue();
    assertAfterHeal(BOB, true);
  }

  @Test
  void aNameThatIsOnlyAddedAgainAfterAnEndDoesNot() {
    String temp = "uid=temp,o=h";
    edit(server, add(temp));
    heal();
    other.save(WritableStore.person(temp));
    edit(other, end(1, temp));
    pass(2 * HOUR);
    edit(server, add(temp));
    assertAfterHeal(temp, false);
  }

  @Test
  void theEarlierOfTwoEndsCountsAfterItHasCome() throws Exception {
    edit(server, end(1, ANN));
    edit(other, end(9, ANN));
    pass(2 * HOUR);
    awaitLeaving(server, ANN);
    assertAfterHeal(ANN, false);
    assertThat(endsOf(other, ANN)).isEmpty();
  }

  @Test
  void writingBackWhatWasReadLosesNoExtension() {
    edit(other, end(5, BOB));
    edit(server, "replace: %1$s|%1$s: %2$s".formatted(ENDS, endsOf(server, BOB).getFirst()));
    pass(2 * HOUR);
    edit(server, "replace: member|member: " + ANN);
    assertAfterHeal(BOB, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {BOB, LATE})
  void writesTakeAnEndedMemberForNone(String member) {
    pass(2 * HOUR);
    assertThat(server.code(modify(NURSES, remove(member)))).isEqualTo(16);
    assertThat(server.code(modify(NURSES, end(1, member)))).isEqualTo(19);
    edit(server, "delete: " + ENDS);
    assertAfterHeal(member, false);
    server.save(modify(NURSES, add(member) + "|-|" + end(1, member)));
    assertAfterHeal(member, true);
    pass(2 * HOUR);
    assertAfterHeal(member, false);
    edit(server, "replace: member|member: " + member);
    assertAfterHeal(member, true);
  }

  @Test
  void anEndOfFormat4StillComes() throws Exception {
    server.core.format = Format.FOURTH;
    edit(server, add(CAT));
    edit(server, remove(CAT));
    edit(server, add(CAT), end(1, CAT));
    server.core.format = Format.NEWEST;
    assertThat(server.entry(CAT).state().links()).hasSize(1).noneMatch(MemberLink::isRepeat);
    assertThat(server.entry(NURSES).state().attribute(ENDS).values())
        .contains(endsOf(server, CAT).getFirst().getBytes(UTF_8));
    pass(2 * HOUR);
    awaitLeaving(server, CAT);
    assertAfterHeal(CAT, false);
  }

  @Test
  void theVersionThatEverySignInAsksForReadsNoEnds() {
    PublishedState published = server.directory.published();
    TimedGroups real = EndedMembers.of(published);
    EndedMembers counted =
        new EndedMembers(published, () -> Instant.ofEpochMilli(real.nowMillis()));
    for (int hours = 2; hours < 6; hours++) {
      long before = counted.version();
      edit(server, end(hours, BOB));
      assertThat(counted.version()).isNotEqualTo(before);
    }
    assertThat(counted.reads()).isZero();
    long nurses = server.entry(NURSES).id();
    assertThat(IntStream.range(0, 100).parallel().mapToObj(_ -> counted.endsOf(nurses)).distinct())
        .hasSize(1);
    assertThat(counted.reads()).isOne();
  }
}
