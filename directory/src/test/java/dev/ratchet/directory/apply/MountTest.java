package dev.ratchet.directory.apply;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.HeldLayers;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Layer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a mount must get right because the two servers have different pasts. */
class MountTest {
  private static final String ANN = "uid=ann,ou=a,dc=x";
  private static final long NEW = Fixture.id(1);

  @TempDir Path temp;
  @AutoClose Fixture source;
  @AutoClose Fixture store;
  private volatile Instant now = Instant.now();
  private long ann;
  private long unit;

  @BeforeEach
  void start() throws IOException {
    source = Fixture.of(temp.resolve("source"), "ou=a,dc=x", "ou=b,dc=x", ANN);
    source.directory.checkpoint(temp.resolve("store"));
    open();
    ann = source.id(ANN);
    unit = source.id("ou=b,dc=x");
  }

  private void open() throws IOException {
    store = new Fixture(temp.resolve("store"), Fixture.SETTINGS.withClock(() -> now));
  }

  @Test
  void anOverlappingLayerDoesNotBringBackAPurgedEntry() throws IOException {
    onBoth(change(2000, add(NEW, unit, "uid=gone")));
    // So many that the fold has written the first before it ends.
    source.write(
        IntStream.range(2, 3000)
            .mapToObj(i -> add(Fixture.id(i), unit, "ou=" + i))
            .toArray(Op[]::new));
    store.apply(List.of(change(3000, new Op.Delete(NEW, EntryId.BASE))));
    store.directory.tidy();
    now = now.plus(Duration.ofDays(200));
    store.directory.tidy();
    assertThat(store.directory.published().purgedTombstones()).isOne();

    mountAll();
    assertThat(store.search("(uid=gone)")).isEmpty();
    store.directory.flush();
    store.directory.upkeep().foldLayers(() -> assertThat(store.directory.get(NEW)).isNull());
    store.directory.tidy();
    assertThat(store.directory.get(NEW)).isNull();
    assertThat(Tombstones.since(store.directory.published(), 0)).isEmpty();
  }

  @Test
  void theLayersOfOneMountStripEachOtherAndKeepItsDate() throws IOException {
    for (int version = 2000; version < 2002; version++) {
      byte[] payload = Payload.encode(List.of(modify(ann, set("sn", "v" + version))));
      Stamp stamp = new Stamp(version, version, new RunId(7, version), 1);
      source.apply(List.of(new Change(stamp, 0, false, payload)));
      source.directory.flush();
    }
    mountAll();
    store.directory.flush();
    long usn = store.directory.appliedUsn();

    store.directory.upkeep().mergeLayers();

    try (HeldLayers held = store.directory.published().layers().hold(all -> all)) {
      assertThat(held.layers().subList(0, 2))
          .allMatch(Layer::isDatedAsOne)
          .extracting(Layer::rowCount)
          .containsExactly(0L, 1L);
    }
    assertThat(store.values(ANN, "sn")).containsExactly("v2001");
    assertThat(store.search("(uSNChanged>=" + usn + ")")).contains(ANN);
  }

  @Test
  void noMergeJoinsAnOffersLayersWithLaterOnesWhileItIsHeld() {
    sealFourLayers();
    long offeredUsn = source.directory.appliedUsn();
    try (LayerExchange.Offer _ = source.directory.layers().offer(_ -> 0)) {
      sealFourLayers();
      source.directory.upkeep().mergeLayers();
      assertThat(layerEnds()).contains(offeredUsn).hasSize(5);
    }
    source.directory.upkeep().mergeLayers();
    assertThat(layerEnds()).doesNotContain(offeredUsn);
  }

  private void sealFourLayers() {
    for (int i = 0; i < 4; i++) {
      source.write(modify(ann, set("sn", "v" + i)));
      source.directory.flush();
    }
  }

  private List<Long> layerEnds() {
    try (HeldLayers held = source.directory.published().layers().hold(all -> all)) {
      return held.layers().stream().map(Layer::lastUsn).toList();
    }
  }

  @Test
  void aChildOfAPurgedEntryIsAnOrphanThoughItsLayerAddsThatEntry() throws IOException {
    onBoth(change(2000, add(NEW, unit, "ou=gone")));
    store.apply(List.of(change(3000, new Op.Delete(NEW, EntryId.BASE))));
    store.directory.tidy();
    now = now.plus(Duration.ofDays(200));
    store.directory.tidy();
    source.apply(List.of(change(4000, add(Fixture.id(2), NEW, "uid=child"))));

    mountAll();
    assertThat(store.directory.children(EntryId.LOST_AND_FOUND, 9)).containsExactly(Fixture.id(2));
  }

  @Test
  void aDeleteThatIsMountedAgainIsPurgedOnTime() throws IOException {
    onBoth(change(3000, new Op.Delete(ann, EntryId.BASE)));
    store.directory.tidy();
    for (int mounts = 0; mounts < 2; mounts++) {
      now = now.plus(Duration.ofDays(100));
      mountAll();
      store.directory.tidy();
    }
    assertThat(store.directory.published().purgedTombstones()).isOne();
  }

  @Test
  void anEntryThatOnlyThisStoreHasUndeletedGetsItsKeys() throws IOException {
    Change delete = change(3000, new Op.Delete(ann, EntryId.BASE));
    source.apply(List.of(change(2000, modify(ann, set("mail", "new@ward"))), delete));
    mergeAll(source);
    store.apply(List.of(delete, change(4000, new Op.Undelete(ann, List.of(delete.stamp())))));
    store.directory.tidy();

    mountAll();
    store.apply(List.of(change(5000, modify(ann, set("sn", "Later")))));
    for (Runnable step :
        List.<Runnable>of(() -> {}, () -> mergeAll(store), store.directory::tidy)) {
      step.run();
      assertThat(List.of("(mail=new@ward)", "(mail=*w@wa*)", "(sn=later)"))
          .allSatisfy(filter -> assertThat(store.search(filter)).containsExactly(ANN));
    }
  }

  @Test
  void soDoesOneWhoseKeysWereStrippedForADeleteInASkippedLayer() throws IOException {
    source.write(modify(ann, set("mail", "new@ward")));
    byte[] payload = Payload.encode(List.of(new Op.Delete(ann, EntryId.BASE)));
    Change delete = new Change(new Stamp(3000, 3000, new RunId(7, 7), 1), 0, false, payload);
    source.directory.flush();
    source.apply(List.of(delete));
    source.directory.flush();
    source.directory.upkeep().mergeLayers();
    store.apply(List.of(delete, change(4000, new Op.Undelete(ann, List.of(delete.stamp())))));
    store.directory.tidy();

    var older = Transfers.fetch(source.directory, _ -> 0, store.directory).subList(0, 1);
    store.directory.layers().mount(older, 3, 3).join();
    long[] keyless =
        store.directory.published().store().database().above(it -> it.entries(EntryEvent.KEYLESS));
    assertThat(keyless).containsExactly(ann);
    assertThat(store.search("(mail=new@ward)")).containsExactly(ANN);
  }

  @Test
  void writesThatOvertakeItsPreparationStillMeetItsNames() throws IOException {
    source.apply(
        List.of(
            change(
                2000, add(NEW, EntryId.BASE, "uid=twin"), add(Fixture.id(2), unit, "uid=child"))));
    var layers = Transfers.fetch(source.directory, _ -> 0, store.directory);
    store.directory.serving();
    store.directory.layers().prepare(layers).join();
    store.apply(
        List.of(change(3000, add(Fixture.id(3), EntryId.BASE, "uid=twin"), new Op.Delete(unit))));
    assertThat(store.search("(uid=child)")).isEmpty();

    store.directory.layers().mount(layers, 2, 2).join();
    assertThat(store.directory.get(NEW).conflicted()).isTrue();
    assertThat(store.search("cn=LostAndFound,dc=x", Scope.ONE, "(uid=child)")).hasSize(1);
  }

  @Test
  void furtherLayersMeetTheNamesThatOvertookThePreparationOfTheFirst() throws IOException {
    source.apply(List.of(change(2000, add(Fixture.id(2), unit, "uid=first"))));
    var first = Transfers.fetch(source.directory, _ -> 0, store.directory);
    store.directory.serving();
    store.directory.layers().prepare(first).join();
    store.apply(List.of(change(3000, add(Fixture.id(3), unit, "uid=twin"))));
    var all = new ArrayList<>(first);
    source.apply(List.of(change(2001, add(Fixture.id(4), unit, "uid=second"))));
    all.addAll(Transfers.fetch(source.directory, _ -> 2000, store.directory));
    store.directory.layers().prepare(all).join();
    source.apply(List.of(change(2002, add(NEW, unit, "uid=twin"))));
    all.addAll(Transfers.fetch(source.directory, _ -> 2001, store.directory));
    store.directory.layers().prepare(all).join();

    store.directory.layers().mount(all, 2, 4).join();
    assertThat(store.search("(|(uid=first)(uid=second))")).hasSize(2);
    assertThat(store.directory.get(NEW).conflicted()).isTrue();
  }

  @Test
  void aLargeChangeIsAppliedAfterALongNameWasGivenUp() {
    String rdn = "cn=" + "Long".repeat(500);
    Name name = new Name(unit, rdn, Rdn.of(rdn).normalized());
    store.write(add(NEW, unit, rdn));
    store.write(
        new Op.Delete(NEW, EntryId.BASE),
        new Op.HeldName(NEW, name, 1001, Op.HeldName.Event.DELETE));

    Edit[] members =
        IntStream.range(0, 40_000).mapToObj(i -> uid("u" + i, true)).toArray(Edit[]::new);
    store.write(add(Fixture.id(2), EntryId.BASE, "cn=all", members));

    assertThat(store.values("cn=all,dc=x", "memberUid")).hasSize(members.length);
  }

  @Test
  void aGroupChangesThoughItsRowWasStrippedForAnEditInASkippedLayer() throws IOException {
    String group = "ou=b,dc=x";
    store.write(modify(unit, uid("leaver", true)));
    source.apply(List.of(change(2000, modify(unit, uid("leaver", false)))));
    source.directory.flush();
    byte[] payload = Payload.encode(List.of(modify(unit, uid("joiner", true))));
    onBoth(new Change(new Stamp(3000, 3000, new RunId(7, 7), 1), 0, false, payload));
    source.directory.flush();
    source.directory.upkeep().mergeLayers();
    assertThat(store.values(group, "memberUid")).containsExactly("joiner", "leaver");

    var older = Transfers.fetch(source.directory, _ -> 0, store.directory).subList(0, 1);
    store.directory.layers().mount(older, 3, 3).join();

    assertThat(store.values(group, "memberUid")).containsExactly("joiner");
    assertThat(store.search("(uSNChanged>=3)")).containsExactly(group);
  }

  private static Edit uid(String uid, boolean present) {
    byte[] value = Fixture.bytes(uid);
    return new Edit.MemberName(MemberKind.MEMBER_UID, value, value, present);
  }

  @Test
  void rivalsInDifferentLayersMeet() throws IOException {
    source.write(add(NEW, unit, "uid=twin"));
    source.directory.flush();
    source.write(add(Fixture.id(2), unit, "uid=twin"));
    mountAll();
    assertThat(store.directory.get(NEW).conflicted()).isTrue();
  }

  /** With one byte coming, each layer of the store's own is too large to be read through. */
  @ParameterizedTest
  @CsvSource({
    "in memory, 1",
    "sealed, 1",
    "sealed, 1000000",
    "folded before, 1000000",
    "folded meanwhile, 1",
    "folded meanwhile, 1000000",
    "merged meanwhile, 1"
  })
  void aRivalIsFoundWhereverTheStoreKeepsIt(String place, long bytes) throws IOException {
    source.write(add(NEW, unit, "uid=other"));
    source.directory.flush();
    source.write(add(Fixture.id(2), unit, "uid=twin"));
    store.write(add(Fixture.id(3), unit, "uid=twin"));
    switch (place) {
      case "in memory" -> {}
      case "folded before" -> store.directory.tidy();
      default -> store.directory.flush();
    }

    PublishedState published = store.directory.published();
    try (MountSurvey survey = new MountSurvey(published, bytes, /* replayed= */ false)) {
      for (var layer : Transfers.fetch(source.directory, _ -> 0, store.directory)) {
        survey.add(published.layers().folder().adopt(layer.name(), layer.crc()));
        survey.await();
        switch (place) {
          case "folded meanwhile" -> store.directory.tidy();
          case "merged meanwhile" -> mergeAll(store);
          default -> {}
        }
      }
      assertThat(survey.contested).containsExactly(Keys.name(unit, "uid=twin"));
    }
  }

  @Test
  void eachLayerIsSurveyedWithoutThoseThatFollow() throws IOException {
    long other = source.id("ou=a,dc=x");
    source.write(add(NEW, unit, "uid=twin"), Fixture.rename(other, EntryId.BASE, "ou=c"));
    source.directory.flush();
    source.write(add(Fixture.id(2), unit, "uid=twin"), add(Fixture.id(3), ann, "cn=child"));
    source.directory.flush();
    source.write(new Op.Delete(ann));

    PublishedState published = store.directory.published();
    try (MountSurvey survey = new MountSurvey(published, 1 << 20, /* replayed= */ false)) {
      for (var layer : Transfers.fetch(source.directory, _ -> 0, store.directory)) {
        survey.add(published.layers().folder().adopt(layer.name(), layer.crc()));
        survey.await();
      }
      assertThat(survey.contested).containsExactly(Keys.name(unit, "uid=twin"));
      assertThat(survey.suspects).containsExactlyInAnyOrder(other, ann);
    }
  }

  @Test
  void aPurgeThatOvertakesItsPreparationHolds() throws IOException {
    onBoth(change(2000, add(NEW, unit, "uid=gone")));
    store.apply(List.of(change(3000, new Op.Delete(NEW, EntryId.BASE))));
    store.directory.tidy();
    var layers = Transfers.fetch(source.directory, _ -> 0, store.directory);
    store.directory.layers().prepare(layers).join();
    now = now.plus(Duration.ofDays(200));
    store.directory.tidy();

    store.directory.layers().mount(layers, 3, 3).join();
    assertThat(store.directory.get(NEW)).isNull();
  }

  @Test
  void anIndexThatTheLayersLackIsNotReadUntilItIsBuiltAgain() throws IOException {
    store.write(
        modify(EntryId.INDEXES, new Edit.Value("ratchetIndex", Fixture.bytes("title eq"), true)));
    store.directory.tidy();
    source.write(modify(ann, set("title", "nurse")));

    mountAll();
    assertThat(store.search("(title=nurse)")).containsExactly(ANN);
    store.directory.tidy();
    assertThat(store.cursor("dc=x", Scope.SUBTREE, "(title=nurse)").indexed()).isTrue();
    assertThat(store.search("(title=nurse)")).containsExactly(ANN);
  }

  @Test
  void anIndexThatIsBuiltAfterItsPreparationShowsItsKeys() throws IOException {
    Op index =
        modify(EntryId.INDEXES, new Edit.Value("ratchetIndex", Fixture.bytes("title eq"), true));
    source.write(index);
    source.directory.tidy();
    source.write(modify(ann, set("title", "nurse")));
    var layers = Transfers.fetch(source.directory, _ -> 1001, store.directory);
    store.directory.serving();
    store.directory.layers().prepare(layers).join();
    store.write(index);
    store.directory.tidy();
    assertThat(store.search("(title=nurse)")).isEmpty();

    store.directory.layers().mount(layers, 2, 2).join();

    assertThat(store.search("(title=nurse)")).containsExactly(ANN);
  }

  @Test
  void aDamagedIncomingLayerIsRefusedAndLeavesTheStoreSound() throws IOException {
    List<Exception> heard = new CopyOnWriteArrayList<>();
    store.directory.check().onDamage(heard::add);
    source.write(add(NEW, unit, "uid=new"));
    var layers = Transfers.fetch(source.directory, _ -> 0, store.directory);
    damage(store.directory.layers().incoming(layers.getFirst().name()));

    assertThatThrownBy(() -> store.directory.layers().prepare(layers).join())
        .hasMessageContaining("damaged");
    store.directory.layers().discardIncoming();
    mountAll();
    assertThat(store.search("(uid=new)")).hasSize(1);
    assertThat(heard).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedLayerIsDroppedIfItIsFoldedAndElseReported(boolean folded) throws IOException {
    List<Exception> heard = new CopyOnWriteArrayList<>();
    source.directory.check().onDamage(heard::add);
    source.write(add(NEW, unit, "uid=new"));
    if (folded) {
      source.directory.tidy();
    }
    try (var offer = source.directory.layers().offer(_ -> 0)) {
      damage(offer.layers().getFirst().file());
      source.directory.layers().suspect(offer.layers().getFirst().name());
    }
    assertThat(offered(source)).isEqualTo(folded ? 0 : 1);
    assertThat(heard).hasSize(folded ? 0 : 1);
  }

  @Test
  void aMountedLayerIsPassedOnUntilItIsOldAndTheJournalNoLongerNeedsIt() throws IOException {
    source.write(add(NEW, unit, "uid=new"));
    mountAll();
    now = now.plus(Duration.ofDays(15));
    store.directory.tidy();
    store.directory.close();
    open();
    assertThat(offered(store)).isOne();

    store.directory.layers().keepAfter(1);
    store.directory.tidy();
    assertThat(offered(store)).isZero();
    assertThat(store.search("(uid=new)")).hasSize(1);
  }

  @Test
  @Timeout(120)
  void oldLayersGoBeforeTheStoreServes() throws Exception {
    store.write(add(NEW, unit, "uid=new"));
    store.directory.tidy();
    now = now.plus(Duration.ofDays(15));

    store.directory.layers().keepAfter(1);

    while (offered(store) > 0) {
      Thread.sleep(50);
    }
    assertThat(store.search("(uid=new)")).hasSize(1);
  }

  private static int offered(Fixture server) {
    try (var offer = server.directory.layers().offer(_ -> 0)) {
      return offer.layers().size();
    }
  }

  private static void damage(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 40] ^= 1;
    file.toFile().setWritable(true);
    Files.write(file, bytes);
  }

  private void mergeAll(Fixture server) {
    for (int i = 0; i < 4; i++) {
      server.write(modify(unit));
      server.directory.flush();
    }
    server.directory.upkeep().mergeLayers();
  }

  private void onBoth(Change change) {
    source.apply(List.of(change));
    store.apply(List.of(change));
  }

  private void mountAll() throws IOException {
    Transfers.mountAll(source.directory, store.directory);
  }
}
