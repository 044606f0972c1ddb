package dev.ratchet.bench.history;

import static dev.ratchet.bench.history.Event.Type.READ;
import static dev.ratchet.bench.history.Event.Type.REFUSED;
import static dev.ratchet.bench.history.Event.Type.SAVED;
import static dev.ratchet.bench.history.Event.Type.UNKNOWN;
import static dev.ratchet.bench.history.Key.ABSENT;
import static dev.ratchet.bench.history.Key.PRESENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each checker fails on the history that breaks its promise, and not on its innocent twin. */
class VerdictTest {
  private static final Key PASSWORD = new Key(Key.Kind.PASSWORD, 1);
  private static final Key COVER = new Key(Key.Kind.COVER, 1);
  private static final Key DEVICE = new Key(Key.Kind.DEVICE, 1);
  private static final long WRITER = 1;
  private static final long READER = 2;

  private final History history = new History();
  private final Map<Key, Long> values = new HashMap<>();
  private final List<IdSighting> identities = new ArrayList<>();
  private final Map<String, String> digests = new LinkedHashMap<>(Map.of("a", "same"));
  private long missingUsers;
  private double settleSeconds;

  @Test
  void aLostWriteBreaksSaved() {
    event(WRITER, PASSWORD, SAVED, 5).event(WRITER, PASSWORD, SAVED, 6);
    assertThat(brokenIf(PASSWORD, 6)).isEmpty();
    assertThat(brokenIf(PASSWORD, 5)).containsExactly("Saved");
  }

  @Test
  void anUnknownWriteMayWinLateOrNever() {
    event(WRITER, PASSWORD, UNKNOWN, 5).event(WRITER, PASSWORD, SAVED, 6);
    event(WRITER, PASSWORD, READ, 6).event(WRITER, PASSWORD, READ, 5);
    assertThat(brokenIf(PASSWORD, 5)).isEmpty();
    assertThat(brokenIf(PASSWORD, 6)).isEmpty();
    assertThat(brokenIf(PASSWORD, 0)).containsExactly("Saved");
  }

  @Test
  void anUnknownWriteThatWasSeenAndReplacedExcusesNothing() {
    event(WRITER, PASSWORD, UNKNOWN, 5).event(WRITER, PASSWORD, READ, 5);
    event(WRITER, PASSWORD, SAVED, 6);
    assertThat(brokenIf(PASSWORD, 5)).containsExactly("Saved");
    assertThat(brokenIf(PASSWORD, 6)).isEmpty();
    event(WRITER, PASSWORD, READ, 5);
    assertThat(broken()).containsExactly("Forward only");
  }

  @Test
  void anUnknownWriteThatWasReadStays() {
    event(WRITER, PASSWORD, SAVED, 5).event(WRITER, PASSWORD, UNKNOWN, 6);
    event(WRITER, PASSWORD, READ, 6).event(WRITER, PASSWORD, READ, 6);
    assertThat(brokenIf(PASSWORD, 6)).isEmpty();
    event(WRITER, PASSWORD, READ, 5);
    assertThat(broken()).containsExactly("Forward only");
  }

  @Test
  void eachUnknownEditChangesAMembershipOnce() {
    event(WRITER, COVER, SAVED, PRESENT);
    event(WRITER, COVER, UNKNOWN, ABSENT).event(WRITER, COVER, UNKNOWN, PRESENT);
    event(WRITER, COVER, READ, ABSENT).event(WRITER, COVER, READ, PRESENT);
    assertThat(brokenIf(COVER, PRESENT)).isEmpty();
    event(WRITER, COVER, READ, ABSENT);
    assertThat(broken()).containsExactly("Forward only");
  }

  @Test
  void aSecondSavedAddShowsThatTheUnknownRemovalCameBeforeIt() {
    event(WRITER, COVER, SAVED, PRESENT).event(WRITER, COVER, UNKNOWN, ABSENT);
    assertThat(brokenIf(COVER, ABSENT)).isEmpty();
    event(WRITER, COVER, SAVED, PRESENT);
    assertThat(broken()).containsExactly("Saved");
  }

  @Test
  void aReadThatOvertookASavedWriteProvesNoOrder() {
    event(WRITER, PASSWORD, UNKNOWN, 5).event(WRITER, PASSWORD, READ, 5);
    history.events().add(new Event(WRITER, PASSWORD, SAVED, 6, 0));
    event(WRITER, PASSWORD, READ, 5);
    assertThat(brokenIf(PASSWORD, 5)).isEmpty();
  }

  @Test
  void aSavedUndeleteShowsThatTheUnknownDeleteCameBeforeIt() {
    event(WRITER, DEVICE, SAVED, PRESENT).event(WRITER, DEVICE, UNKNOWN, ABSENT);
    assertThat(brokenIf(DEVICE, ABSENT)).isEmpty();
    event(READER, DEVICE, SAVED, PRESENT);
    assertThat(broken()).containsExactly("Saved");
  }

  @Test
  void aRefusedWriteMustLeaveNoTrace() {
    event(WRITER, DEVICE, REFUSED, PRESENT);
    assertThat(brokenIf(DEVICE, ABSENT)).isEmpty();
    assertThat(brokenIf(DEVICE, PRESENT)).containsExactly("Saved");
  }

  @Test
  void lostImportedUsersBreakSaved() {
    missingUsers = 1;
    assertThat(broken()).containsExactly("Saved");
  }

  @Test
  void unequalReplicasBreakConverged() {
    digests.put("b", "same");
    assertThat(broken()).isEmpty();
    digests.put("c", "other");
    assertThat(broken()).containsExactly("Converged");
  }

  @Test
  void slowReplicasBreakConverged() {
    settleSeconds = Double.POSITIVE_INFINITY;
    assertThat(broken()).containsExactly("Converged");
  }

  @Test
  void theIdOfADeletedEntryOnAnotherBreaksUnique() {
    history.identities().add(new IdSighting("cn=deleted", "S-1"));
    history.identities().add(new IdSighting("cn=deleted", "S-1"));
    assertThat(broken()).isEmpty();
    identities.add(new IdSighting("cn=new", "S-1"));
    assertThat(broken()).containsExactly("Unique");
  }

  @Test
  void anOldInvocationIdBreaksReidentified() {
    history.rejoins().add(new Rejoin("a", Rejoin.Cause.RESTART, 1, "x", "x", false));
    history.rejoins().add(new Rejoin("a", Rejoin.Cause.REVERT, 1, "x", "y", false));
    assertThat(broken()).isEmpty();
    history.rejoins().add(new Rejoin("b", Rejoin.Cause.REVERT, 1, "z", "z", false));
    assertThat(broken()).containsExactly("Re-identified");
  }

  @Test
  void clonesThatShareAnIdBreakReidentified() {
    history.rejoins().add(new Rejoin("a", Rejoin.Cause.CLONE, 1, "x", "y", false));
    history.rejoins().add(new Rejoin("b", Rejoin.Cause.CLONE, 1, "x", "y", false));
    assertThat(broken()).containsExactly("Re-identified");
  }

  @Test
  void aStaleFirstAnswerBreaksReidentified() {
    history.rejoins().add(new Rejoin("a", Rejoin.Cause.REVERT, 1, "x", "y", true));
    assertThat(broken()).containsExactly("Re-identified");
  }

  @Test
  void anEntryThatComesBackBreaksReidentified() {
    event(WRITER, DEVICE, SAVED, PRESENT).event(WRITER, DEVICE, SAVED, ABSENT);
    assertThat(brokenIf(DEVICE, ABSENT)).isEmpty();
    assertThat(brokenIf(DEVICE, PRESENT)).contains("Re-identified");
  }

  @Test
  void anUndeleteIsNoEntryThatCameBack() {
    event(WRITER, DEVICE, SAVED, PRESENT).event(WRITER, DEVICE, SAVED, ABSENT);
    event(READER, DEVICE, REFUSED, PRESENT);
    assertThat(brokenIf(DEVICE, PRESENT)).contains("Re-identified");
    event(READER, DEVICE, SAVED, PRESENT).event(WRITER, DEVICE, READ, PRESENT);
    assertThat(brokenIf(DEVICE, PRESENT)).isEmpty();
    assertThat(brokenIf(DEVICE, ABSENT)).containsExactly("Saved");
    event(WRITER, DEVICE, READ, ABSENT);
    assertThat(brokenIf(DEVICE, PRESENT)).containsExactly("Forward only");
  }

  @Test
  void othersMayLagButTheWriterMayNot() {
    event(WRITER, PASSWORD, SAVED, 5).event(READER, PASSWORD, READ, 0);
    assertThat(brokenIf(PASSWORD, 5)).isEmpty();
    event(WRITER, PASSWORD, READ, 0);
    assertThat(broken()).containsExactly("Forward only");
  }

  @Test
  void readingAnOlderVersionBreaksForwardOnly() {
    event(READER, PASSWORD, READ, 6).event(READER, PASSWORD, READ, 5);
    assertThat(broken()).containsExactly("Forward only");
  }

  @Test
  void missingOwnMembershipBreaksForwardOnly() {
    event(WRITER, COVER, SAVED, PRESENT).event(WRITER, COVER, READ, ABSENT);
    event(WRITER, COVER, UNKNOWN, ABSENT);
    assertThat(brokenIf(COVER, ABSENT)).containsExactly("Forward only");
  }

  @Test
  void anEntryMayVanishOnlyOnceItsDeleteWasSent() {
    event(WRITER, DEVICE, SAVED, PRESENT).event(READER, DEVICE, READ, ABSENT);
    event(READER, DEVICE, READ, PRESENT).event(READER, DEVICE, READ, ABSENT);
    event(WRITER, DEVICE, SAVED, ABSENT);
    assertThat(broken()).containsExactly("Forward only");
  }

  @Test
  void anEntrySeenDeletedMayNotBeSeenAgain() {
    event(WRITER, DEVICE, SAVED, PRESENT).event(READER, DEVICE, READ, PRESENT);
    event(WRITER, DEVICE, UNKNOWN, ABSENT).event(READER, DEVICE, READ, ABSENT);
    assertThat(broken()).isEmpty();
    event(READER, DEVICE, READ, PRESENT);
    assertThat(broken()).containsExactly("Forward only");
  }

  private VerdictTest event(long session, Key key, Event.Type type, long value) {
    history.events().add(new Event(session, key, type, value, history.events().size()));
    return this;
  }

  private List<String> brokenIf(Key key, long finalValue) {
    values.put(key, finalValue);
    return broken();
  }

  private List<String> broken() {
    FinalState state = new FinalState(values, identities, missingUsers, digests, settleSeconds);
    return Verdict.onAll(history, state).stream()
        .filter(verdict -> !verdict.kept())
        .map(Verdict::promise)
        .toList();
  }
}
