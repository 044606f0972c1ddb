package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How counters merge with writes that their owner had not seen. */
class CountersTest {
  @TempDir Path folder;
  @AutoClose WritableStore here;
  @AutoClose WritableStore there;

  @BeforeEach
  void start() throws Exception {
    here = new WritableStore(folder);
    there = new WritableStore(folder, 2, here);
    here.save(
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'ticket' EQUALITY integerMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.27 )"));
    begin("add: objectClass|objectClass: extensibleObject");
  }

  /** Only the loss of most voters can give two. */
  @ParameterizedTest
  @CsvSource({
    "add, swap, swap",
    "replace, swap, swap",
    "replace, increment, swap",
    "add, swap, assert",
    "add, increment, swap"
  })
  void twoOwnersLeaveTheHigherValueAndNoSecond(String begin, String deposed, String successor)
      throws Exception {
    begin(begin + ": ticket|ticket: 5");
    for (int old = 5; old < 9; old++) {
      step(there, deposed, old);
    }
    pass(3000);
    step(here, successor, 5);
    step(here, successor, 6);
    assertMerged("9");
  }

  @Test
  void aBusyCountersVersionStaysBehindTheClock() throws Exception {
    begin("replace: ticket|ticket: 0");
    long now = here.core.now;
    for (int old = 0; old < 200; old++) {
      step(here, "increment", old);
    }
    assertThat(here.core.now).as("no write has waited for the clock").isEqualTo(now);
    assertMerged("200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"swap", "increment", "assert", "usn"})
  void aPlainWriteThatTheOwnerHadNotSeenComesAfterwards(String kind) throws Exception {
    begin("replace: ticket|ticket: 5");
    there.save(modify(ANN, "replace: ticket|ticket: 1000"));
    pass(20);
    step(here, kind, 5);
    step(here, kind, 6);
    assertMerged("1000");
    step(here, kind, 1000);
    assertMerged("1001");
  }

  @Test
  void anAttributeThatTheConditionDidNotReadGoesToTheLaterWrite() throws Exception {
    there.save(modify(ANN, "replace: ticket|ticket: 1"));
    pass(20);
    asOwner(here, "replace: ticket|ticket: 2", Filter.create("(sn=One)"));
    assertMerged("2");
  }

  @Test
  void aValueThatAnotherServerHasAddedStays() {
    there.save(modify(ANN, "add: ticket|ticket: 443"));
    pass(1000);
    here.save(modify(ANN, "add: ticket|ticket: 5"));
    asOwner(here, swap(5, 6), null);
    assertMerged("6", "443");
  }

  @Test
  void aCounterMayReturnToAValueThatWasRemoved() {
    begin("add: ticket|ticket: 5");
    asOwner(here, swap(5, 6), null);
    asOwner(here, swap(6, 5), null);
    assertMerged("5");
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60_000})
  void itFollowsAWriteFromAClockThatIsAhead(int leadMillis) throws Exception {
    there.core.pass(leadMillis);
    there.save(modify(ANN, "replace: ticket|ticket: 5"));
    here.core.pull(there.core);
    step(here, "increment", 5);
    assertMerged("6");
  }

  @Test
  void itsChangeSaysWhatItOverwrote() {
    begin("add: ticket|ticket: 5");
    asOwner(here, swap(5, 6) + "|-|replace: sn|sn: Two", null);

    byte[] payload = here.core.journal().getLast().payload();
    List<Edit> edits = ((Op.Modify) here.lastChange().getFirst()).edits();
    assertThat(Payload.provenance(payload, new PlainOp()).overwritten().getFirst().edits())
        .extracting(
            prior -> edits.get(prior.edit()).getClass(),
            prior -> new String(prior.values().getFirst(), UTF_8))
        .containsExactly(tuple(Edit.Restate.class, "5"), tuple(Edit.Replace.class, "One"));
  }

  @Test
  void aSwapOfTextIsNoCondition() {
    begin("replace: title|title: old");
    there.save(modify(ANN, "replace: title|title: earlier"));
    pass(2000);
    asOwner(here, "delete: title|title: old|-|add: title|title: later", null);
    here.core.pull(there.core);

    assertThat(here.values(ANN, "title")).containsExactlyInAnyOrder("earlier", "later");
  }

  @Test
  void aSwapLosesToAReplaceThatWasMadeSinceItsArrival() {
    begin("replace: title|title: old");
    asOwner(here, "delete: title|title: old|-|add: title|title: swap", null);
    assertThat(here.entry(ANN).version("title")).isLessThan(here.core.now);
    there.save(modify(ANN, "replace: title|title: plain"));
    here.core.pull(there.core);

    assertThat(here.values(ANN, "title")).containsExactly("plain");
  }

  private void begin(String modification) {
    here.save(modify(ANN, modification));
    there.core.pull(here.core);
    pass(1000);
  }

  private static void step(WritableStore owner, String kind, int old) throws LDAPException {
    String replace = "replace: ticket|ticket: " + (old + 1);
    switch (kind) {
      case "swap" -> asOwner(owner, swap(old, old + 1), null);
      case "increment" -> asOwner(owner, "increment: ticket|ticket: 1", null);
      case "assert" -> asOwner(owner, replace, Filter.create("(ticket=" + old + ")"));
      default ->
          asOwner(
              owner, replace, Filter.create("(uSNChanged=" + owner.entry(ANN).usnChanged() + ")"));
    }
  }

  private static String swap(int old, int next) {
    return "delete: ticket|ticket: " + old + "|-|add: ticket|ticket: " + next;
  }

  private static void asOwner(WritableStore owner, String modification, Filter assertion) {
    WriteOptions options = new WriteOptions(assertion, false, false, false, false).needingOwner();
    assertThat(owner.start(modify(ANN, modification), options).join().saved()).isTrue();
  }

  private void pass(long millis) {
    here.core.pass(millis);
    there.core.pass(millis);
  }

  private void assertMerged(String... values) {
    here.core.pull(there.core);
    there.core.pull(here.core);
    assertThat(here.values(ANN, "ticket")).containsExactlyInAnyOrder(values);
    assertThat(there.values(ANN, "ticket")).containsExactlyInAnyOrder(values);
  }
}
