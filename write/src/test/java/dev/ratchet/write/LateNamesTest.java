package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A write that has waited through a stall lands on no entry that has since got its name. */
class LateNamesTest extends StallingServer {
  @Test
  void anAddDoesNotUndoANewerDelete() {
    String temp = "uid=temp,ou=icu,o=h";
    there.core.pass(STALL_MILLIS / 2);
    there.save(person(temp), delete(temp));
    stall();
    assertThat(late(person(temp))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void anEarlierLateWriteHidesNoNewerEntryOfTheSameName() {
    there.core.pass(STALL_MILLIS / 2);
    there.save(delete(BOB), person(BOB));
    stall();
    assertThat(late(rename("ou=icu,o=h", "ou=ICU", null))).isEqualTo(ResultCode.SUCCESS);
    assertThat(late(delete(BOB))).isEqualTo(ResultCode.UNAVAILABLE);
  }

  @Test
  void noneLandsOnANewerNamesake() {
    String dan = "uid=dan,ou=icu,o=h";
    there.core.pass(STALL_MILLIS / 2);
    there.save(
        delete(BOB), person(BOB), delete(ANN), rename(CAT, "uid=ann", "ou=icu,o=h"), person(dan));
    stall();
    assertThat(
            Stream.of(
                    modify(BOB, "replace: title|title: older"),
                    modify(ANN, "replace: title|title: older"),
                    modify(NURSES, "add: member|member: " + BOB),
                    modify(NURSES, "add: owner|owner: " + BOB),
                    modify(NURSES, "replace: owner|owner: " + ANN),
                    person("uid=eve,ou=icu,o=h") + "|manager: " + BOB)
                .map(this::late))
        .containsOnly(ResultCode.UNAVAILABLE);
    assertThat(late(modify(dan, "replace: sn|sn: older"))).isEqualTo(ResultCode.UNAVAILABLE);
    assertThat(late(modify(NURSES, "add: owner|owner: " + ADMIN))).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void norOnOneWhoseUnitHasTakenAnothersName() {
    there.core.pass(-STALL_MILLIS);
    there.save(person("uid=bob,ou=lab,o=h"));
    here.core.pull(there.core);
    there.core.pass(STALL_MILLIS * 3 / 2);
    there.save(rename("ou=icu,o=h", "ou=old", null), rename("ou=lab,o=h", "ou=icu", null));
    stall();
    assertThat(
            Stream.of(
                    modify(BOB, "replace: title|title: older"),
                    modify(NURSES, "add: member|member: " + BOB),
                    modify(NURSES, "add: owner|owner: " + BOB),
                    person("uid=eve,ou=icu,o=h"))
                .map(this::late))
        .containsOnly(ResultCode.UNAVAILABLE);
  }
}
