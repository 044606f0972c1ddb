package dev.ratchet.reconcile.follow;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.reconcile.api.Following.Copies;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Requester;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirroredEntryTest {
  @Test
  void aLockoutIsCopiedWithItsEnd(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder);
        Security security =
            new Security(store.directory, store.writer, store.core, SiteHelp.NONE, null)) {

      Caller admin = security.bind(ADMIN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
      List<CopiedValues> values = new ArrayList<>();
      store
          .entry(ANN)
          .writtenAttributes()
          .forEach(each -> values.add(CopiedValues.of(each.attr().name(), each.values())));
      values.add(
          CopiedValues.of("pwdAccountLockedTime", List.of("20200101000000Z".getBytes(UTF_8))));
      values.add(
          CopiedValues.of("ratchetLockoutEnd", List.of("20200101000000Z#never".getBytes(UTF_8))));
      EntryCopy copy = new EntryCopy(store.entry(ANN).uuid().toString(), ANN, "", values);

      new Mirror(store.directory, new OperatorWrites(security, admin, () -> {}))
          .apply(new Copies("", List.of(), List.of(copy), List.of(), List.of()));

      assertThat(store.entry(ANN).values(Types.PWD_ACCOUNT_LOCKED_TIME.attr())).hasSize(1);
      assertThat(store.entry(ANN).values(Types.LOCKOUT_END.attr())).hasSize(1);
    }
  }

  @Test
  void aCopyRevivesNoCodeAndForgetsNoSignIn(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder);
        Security security =
            new Security(store.directory, store.writer, store.core, SiteHelp.NONE, null)) {
      List<CopiedValues> values =
          store.entry(ANN).writtenAttributes().stream()
              .map(each -> CopiedValues.of(each.attr().name(), each.values()))
              .toList();
      EntryCopy copy = new EntryCopy(store.entry(ANN).uuid().toString(), ANN, "", values);
      store.save(
          WritableStore.modify(ANN, "add: ratchetCodeUse|ratchetCodeUse: 7#a"),
          WritableStore.modify(ANN, "add: ratchetLastSignIn|ratchetLastSignIn: 20270101000000Z"),
          WritableStore.modify(ANN, "add: title|title: only here"));

      new Mirror(store.directory, new OperatorWrites(security, security.operator(), () -> {}))
          .apply(new Copies("", List.of(), List.of(copy), List.of(), List.of()));

      assertThat(store.values(ANN, "title")).isEmpty();
      assertThat(store.values(ANN, "ratchetCodeUse")).hasSize(1);
      assertThat(store.values(ANN, "ratchetLastSignIn")).hasSize(1);
    }
  }

  /** A first sign-in on another server keeps the versions that it found, and so loses to these. */
  @Test
  void aChangeInActiveDirectoryVoidsAnNtHashThatHasYetToArrive(@TempDir Path folder)
      throws Exception {
    try (WritableStore store = new WritableStore(folder);
        Security security =
            new Security(store.directory, store.writer, store.core, SiteHelp.NONE, null)) {
      List<CopiedValues> values = new ArrayList<>();
      store.entry(ANN).writtenAttributes().stream()
          .filter(each -> !each.attr().equals(Types.USER_PASSWORD.attr()))
          .forEach(each -> values.add(CopiedValues.of(each.attr().name(), each.values())));
      values.add(CopiedValues.of("objectGUID", List.of(new byte[16])));
      values.add(CopiedValues.of("pwdLastSet", List.of("5".getBytes(UTF_8))));
      EntryCopy copy = new EntryCopy(store.entry(ANN).uuid().toString(), ANN, "", values);

      new Mirror(store.directory, new OperatorWrites(security, security.operator(), () -> {}))
          .apply(new Copies("", List.of(), List.of(copy), List.of(), List.of()));

      assertThat(store.entry(ANN).version("sambaNTPassword"))
          .isPositive()
          .isEqualTo(store.entry(ANN).version("pwdLastSet"));
    }
  }

  @Test
  void aValueThatNamesAnEntryDifferingOnlyInCaseIsADifference(@TempDir Path folder)
      throws Exception {
    try (WritableStore store = new WritableStore(folder);
        Security security =
            new Security(store.directory, store.writer, store.core, SiteHelp.NONE, null)) {
      String badge = "dn: badge=%s,o=h|objectClass: device|objectClass: extensibleObject|cn: x";
      store.save(
          WritableStore.modify(
              "cn=schema",
              "add: attributeTypes|attributeTypes: ( 1.2.1 NAME 'badge' SUP name EQUALITY caseExactMatch )"),
          badge.formatted("A"),
          badge.formatted("a"),
          WritableStore.modify(ANN, "add: seeAlso|seeAlso: badge=A,o=h"));
      List<CopiedValues> values = new ArrayList<>();
      store.entry(ANN).writtenAttributes().stream()
          .filter(each -> !each.attr().name().equals("seeAlso"))
          .forEach(each -> values.add(CopiedValues.of(each.attr().name(), each.values())));
      values.add(CopiedValues.of("seeAlso", List.of("badge=a,o=h".getBytes(UTF_8))));
      EntryCopy copy = new EntryCopy(store.entry(ANN).uuid().toString(), ANN, "", values);

      Caller admin = security.bind(ADMIN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
      new Mirror(store.directory, new OperatorWrites(security, admin, () -> {}))
          .apply(new Copies("", List.of(), List.of(copy), List.of(), List.of()));

      assertThat(store.values(ANN, "seeAlso")).containsExactly("badge=a,o=h");
    }
  }

  @Test
  void aWriteSparesAnEntryThatTakesTheNameMeanwhile(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder);
        Security security =
            new Security(store.directory, store.writer, store.core, SiteHelp.NONE, null)) {
      Caller admin = security.bind(ADMIN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
      CompletableFuture<Void> resolved = new CompletableFuture<>();
      CompletableFuture<Void> replaced = new CompletableFuture<>();
      Requester slow =
          new Requester() {
            @Override
            public void requireWaiting() {}

            @Override
            public void hold(int entryBytes) {
              resolved.complete(null);
              replaced.join();
            }
          };
      Mirror mirror = new Mirror(store.directory, new OperatorWrites(security, admin, slow));
      EntryCopy deletion = new EntryCopy(store.entry(ANN).uuid().toString(), "", "", List.of());
      var results =
          CompletableFuture.supplyAsync(() ->
              mirror.apply(new Copies("", List.of(), List.of(deletion), List.of(), List.of())));
      resolved.join();
      store.save(rename(ANN, "uid=wed", null), person(ANN));
      replaced.complete(null);

      assertThat(results.join().getFirst().outcome().problem()).contains("renamed");
      assertThat(store.directory.get(Dn.of(ANN))).isNotNull();
    }
  }
}
