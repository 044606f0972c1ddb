package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.EventText;
import dev.ratchet.history.Query;
import dev.ratchet.history.ShownChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a run takes in, and how runs combine. */
class AuthorUndoTest extends UndoFixture {
  @ParameterizedTest
  @ValueSource(strings = {"facsimileTelephoneNumber", "jpegPhoto", "audio", "userSMIMECertificate"})
  void valuesThatCannotBeComparedGoBack(String name) {
    as(admin, modify(ANN, "replace: %1$s|%1$s: 100|%1$s: 101".formatted(name)));
    begin();
    as(
        job,
        modify(ANN, "replace: %1$s|%1$s: 101|%1$s: 199".formatted(name)),
        modify(BOB, "add: %1$s|%1$s: 199".formatted(name)));
    assertThat(undo()).hasSize(2).allMatch(line -> line.startsWith("UNDONE"));
    assertThat(east.values(ANN, name)).containsExactlyInAnyOrder("100", "101");
    assertThat(east.values(BOB, name)).isEmpty();
    assertThat(undo()).isEmpty();
  }

  @Test
  void aFaultOnOneEntryStopsNoOther() {
    as(job, modify(ANN, "replace: sn|sn: Bad"), modify(BOB, "replace: sn|sn: Bad"));
    AtomicBoolean first = new AtomicBoolean(true);
    beforeRead =
        () -> {
          if (first.getAndSet(false)) {
            throw new IllegalStateException("unreadable");
          }
        };
    assertThat(run(false, false))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("PROBLEM uid=").endsWith("unreadable"),
            line -> assertThat(line).startsWith("UNDONE uid="));
  }

  @Test
  void whatTheJobDidForOthersIsUndoneToo() throws Exception {
    save(east, modify("cn=jobs,cn=config", "add: member|member: " + BOB));
    as(security.proxied(job, "dn:" + BOB), modify(BOB, "replace: sn|sn: Bad"), delete(ANN));
    as(
        security.bind(BOB, "pw".getBytes(UTF_8), "127.0.0.1").join().caller(),
        modify(BOB, "replace: cn|cn: Own"));
    history.catchUp();
    List<ShownChange> shown = new ArrayList<>();
    var _ =
        history.forEach(
            new Query(east.entry(BOB).id(), new AuthorFilter(job.id(), ""), 0, Long.MAX_VALUE, ""),
            event -> shown.add(new EventText(east.directory).show(event)));
    assertThat(shown)
        .map(change -> List.of(change.author(), change.proxy()))
        .containsExactly(List.of(BOB, JOB));
    assertThat(undo()).hasSize(2);
    assertThat(east.entry(ANN)).isNotNull();
    assertThat(east.values(BOB, "sn")).containsExactly("One");
    assertThat(east.values(BOB, "cn")).containsExactly("Own");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoUndosFromDifferentTimesEndAsTheEarlierAlone(boolean laterFirst) {
    List<String> before = shown(east);
    String early = since;
    as(job, modify(ANN, "replace: cn|cn: Bad"), modify(NURSES, "add: member|member: " + BOB));
    begin();
    as(job, modify(ANN, "replace: cn|cn: Worse"));
    if (laterFirst) {
      as(job, modify(NURSES, "delete: member|member: " + BOB));
    }

    for (String time : laterFirst ? List.of(since, early) : List.of(early, since)) {
      since = time;
      assertThat(undo()).noneMatch(line -> line.startsWith("PROBLEM"));
    }

    assertThat(shown(east)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNameThatTwoAccountsHaveHadIsRefused(boolean isDeleted) {
    String uuid = east.entry(JOB).uuid().toString();
    as(job, modify(ANN, "replace: sn|sn: Bad"));
    as(admin, isDeleted ? delete(JOB) : rename(JOB, "uid=old", null), person(JOB));
    assertThatThrownBy(this::undo).hasMessageContaining(uuid);
    undone = uuid;
    assertThat(undo()).containsExactly("UNDONE " + ANN + ": set sn");
  }

  @Test
  void soIsOneThatADeletedAccountHadBeforeARename() {
    as(job, modify(ANN, "replace: title|title: bad"));
    as(admin, rename(JOB, "uid=old", null), delete("uid=old,o=h"), person(JOB));
    assertThatThrownBy(this::undo).hasMessageContaining("several accounts");
  }
}
