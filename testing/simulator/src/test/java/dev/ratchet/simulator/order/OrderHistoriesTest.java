package dev.ratchet.simulator.order;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Cell;
import dev.ratchet.model.ReadStart;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.order.Request.Kind;
import dev.ratchet.simulator.order.Request.Result;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races on one attribute, in three sites of three servers that are 150 ms apart. */
class OrderHistoriesTest {
  private static final Cell CELL = Race.cells(1).getFirst();
  private static final Cell OTHER = Race.cells(1).get(1);

  private final Cluster cluster =
      new Cluster(
          1,
          new Conditions(200, 150 * MILLISECOND, 500, 200, false, 2, true, 0),
          Tuning.DEFAULT,
          true);
  private final List<Request> requests = new ArrayList<>();
  private final Machine owner;

  /** In another site than the owner, and no voter. */
  private final Machine far;

  OrderHistoriesTest() {
    cluster.found(9, 3, Cluster.Start.COPIED, List.of());
    cluster.living().forEach(Machine::start);
    cluster.settle();
    cluster.run(5 * SECOND);
    await(send(create(Kind.INCREMENT, CELL, cluster.machine("s0"))));
    cluster.run(SECOND);
    owner =
        cluster.machine(
            cluster.machine("s0").replica().ledger().ownerClaims().standing().address());
    far =
        cluster.living().stream()
            .filter(it -> !it.site().equals(owner.site()))
            .filter(it -> !isVoter(it))
            .toList()
            .getLast();
  }

  @Test
  void aCrashedServersWriteLosesToALaterConditionalOne() {
    Request plain = stranded();
    far.losePower();
    cluster.run(8 * SECOND);
    Request increment = await(send(create(Kind.INCREMENT, CELL, owner)));
    cluster.heal();
    far.start();

    assertThat(judge(false)).isEqualTo(increment.number);
    assertThat(plain.result).isEqualTo(Result.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2000})
  void andSoItDoesBesideASlowSite(int delayMillis) {
    stranded();
    far.losePower();
    cluster.heal();
    String slow = thirdSite();
    cluster.world.wires.lengthenWan(
        (a, b) -> a.equals(slow) || b.equals(slow) ? delayMillis * MILLISECOND : 0);
    cluster.run(8 * SECOND);
    for (int i = 0; i < 5; i++) {
      assertThat(await(send(create(Kind.INCREMENT, CELL, owner))).result).isEqualTo(Result.SAVED);
      cluster.run(500 * MILLISECOND);
    }
    assertThat(requests).filteredOn(Request::isConditional).allMatch(it -> it.noticed);
    cluster.world.wires.lengthenWan(0);
    far.start();

    assertThat(judge(false)).isEqualTo(requests.getLast().number);
  }

  /** A limit: see journal/waiting-for-a-slow-site.md. */
  @Test
  void butItStillWinsIfAnotherSiteWasOutOfReach() {
    Request plain = stranded();
    far.losePower();
    cluster.isolate(cluster.site(thirdSite()));
    cluster.run(8 * SECOND);
    assertThat(await(send(create(Kind.INCREMENT, CELL, owner))).result).isEqualTo(Result.SAVED);
    cluster.heal();
    far.start();

    assertThat(judge(true)).isEqualTo(plain.number);
  }

  @Test
  void anOwnerThatStopsClosesItsNoticesFirst() {
    Machine mate = cluster.site(owner.site()).stream().filter(it -> it != owner).toList().getLast();
    Request increment = send(create(Kind.INCREMENT, CELL, mate));
    cluster.runUntil(() -> !far.replica().ledger().notices().all().isEmpty(), SECOND);
    owner.retire();
    await(increment);
    cluster.run(2 * SECOND);

    assertThat(increment.result).isEqualTo(Result.SAVED);
    assertThat(far.replica().ledger().notices().all()).isEmpty();
  }

  @Test
  void aWriteThatWaitedBeyondACutFollowsTheConditionalOne() {
    Request late = create(Kind.PLAIN, CELL, far);
    cluster.run(30 * MILLISECOND);
    await(send(create(Kind.PLAIN, CELL, owner)));
    cluster.run(SECOND);
    await(read(far));
    cluster.isolate(cluster.site(far.site()));
    await(send(late));
    await(read(far));
    Request increment = await(send(create(Kind.INCREMENT, CELL, owner)));

    assertThat(judge(true)).isEqualTo(late.number);
    assertThat(increment.result).isEqualTo(Result.SAVED);
  }

  @Test
  void aWriteThatComesToLightAfterTheOwnerHasPassedItIsNeitherSavedNorRead() {
    Request plain = stranded();
    Request increment = send(create(Kind.INCREMENT, CELL, owner));
    cluster.runUntil(() -> increment.stampedAt <= cluster.now(), 10 * SECOND);
    cluster.heal();
    for (int turn = 0; turn < 100; turn++) {
      cluster.site(far.site()).forEach(this::read);
      cluster.run(20 * MILLISECOND);
    }

    assertThat(judge(false)).isEqualTo(increment.number);
    assertThat(plain.result).isEqualTo(Result.UNKNOWN);
  }

  @Test
  void norIsItReadWhileACutKeepsTheOwnersWordAway() {
    Request plain = stranded();
    Request increment = send(create(Kind.INCREMENT, CELL, owner));
    cluster.runUntil(() -> increment.stampedAt <= cluster.now(), 10 * SECOND);
    cluster.heal();
    cluster.isolate(cluster.site(far.site()));
    for (int turn = 0; turn < 30; turn++) {
      cluster.site(far.site()).forEach(this::read);
      cluster.run(SECOND);
    }
    assertThat(far.replica().commonUsn())
        .isGreaterThanOrEqualTo(far.replica().ledger().lastWriteUsn());
    cluster.heal();

    assertThat(judge(false)).isEqualTo(increment.number);
    assertThat(plain.result).isEqualTo(Result.UNKNOWN);
    assertThat(await(read(far)).result).isEqualTo(Result.SAVED);
  }

  @Test
  void aRestartInACutDoesNotBarWhatWasSavedBeforeTheNotice() {
    await(send(create(Kind.PLAIN, CELL, owner)));
    cluster.run(SECOND);
    send(create(Kind.INCREMENT, CELL, owner));
    cluster.runUntil(() -> !far.replica().ledger().notices().all().isEmpty(), SECOND);
    cluster.isolate(cluster.site(far.site()));
    cluster.run(8 * SECOND);
    far.crash();
    far.start();
    cluster.run(20 * SECOND);

    assertThat(far.replica().ledger().notices().all()).isNotEmpty();
    assertThat(await(read(far)).result).isEqualTo(Result.SAVED);
  }

  @Test
  void aWriteInDoubtHasADeadOwnerReplacedAtOnce() {
    send(create(Kind.PLAIN, CELL, far));
    cluster.run(50 * MILLISECOND);
    send(create(Kind.INCREMENT, CELL, owner));
    cluster.run(75 * MILLISECOND);
    owner.crash();
    cluster.run(15 * SECOND);

    assertThat(far.replica().ledger().notices().all()).isEmpty();
    assertThat(await(read(far)).result).isEqualTo(Result.SAVED);
  }

  @Test
  void aWriteUnderTheNoticesOfTwoOwnersIsNotReadUntilTheSecondHasDecided() {
    Request plain = stranded();
    Machine mate = cluster.site(owner.site()).stream().filter(it -> it != owner).toList().getLast();
    send(create(Kind.INCREMENT, CELL, owner));
    cluster.runUntil(() -> !mate.replica().ledger().notices().all().isEmpty(), SECOND);
    owner.crash();
    Request increment = create(Kind.INCREMENT, CELL, mate);
    List<Machine> stamped = new ArrayList<>();
    increment.onStamp = stamped::add;
    send(increment);
    assertThat(cluster.runUntil(() -> !stamped.isEmpty(), 20 * SECOND)).isTrue();
    cluster.heal();
    for (int turn = 0; turn < 100; turn++) {
      read(far);
      cluster.run(20 * MILLISECOND);
    }
    owner.start();

    assertThat(judge(false)).isEqualTo(increment.number);
    assertThat(increment.found).isEqualTo(requests.getFirst().number);
    assertThat(plain.result).isEqualTo(Result.UNKNOWN);
  }

  @Test
  void aReadThatBeganBeforeAWriteWasPassedLearnsOfItHoweverLateItAsks() {
    Request plain = stranded();
    ReadStart before = far.replica().startRead();
    Request increment = send(create(Kind.INCREMENT, CELL, owner));
    cluster.runUntil(() -> increment.stampedAt <= cluster.now(), 10 * SECOND);
    cluster.heal();
    cluster.run(2 * SECOND);

    assertThat(judge(false)).isEqualTo(increment.number);
    assertThat(plain.result).isEqualTo(Result.UNKNOWN);
    assertThat(before.passedSince().anyShownAt(before.commonUsn(), usn -> usn > before.commonUsn()))
        .isTrue();
    assertThat(far.replica().startRead().passedSince().isEmpty()).isTrue();
  }

  @Test
  void aWriteThatHasWaitedUntilTheOwnerHasDecidedComesAfterwards() {
    Request late = create(Kind.PLAIN, CELL, far);
    cluster.run(100 * MILLISECOND);
    Request increment = send(create(Kind.INCREMENT, CELL, owner));
    cluster.runUntil(() -> increment.stampedAt <= cluster.now(), 10 * SECOND);
    await(send(late));
    await(increment);

    Race.requireClearAnswers(requests);
    assertThat(judge(false)).isEqualTo(late.number);
  }

  @Test
  void aWriteThatWasOnItsWayIsHandedToTheOwner() {
    Request increment = send(create(Kind.INCREMENT, CELL, owner));
    Request plain = await(send(create(Kind.PLAIN, CELL, far)));
    await(increment);

    Race.requireClearAnswers(requests);
    assertThat(increment.found).isEqualTo(plain.number);
    assertThat(judge(false)).isEqualTo(increment.number);
  }

  @Test
  void aLateWriteDoesNotUndoANewerOne() {
    Request late = create(Kind.PLAIN, CELL, far);
    cluster.run(200 * MILLISECOND);
    Request newer = await(send(create(Kind.PLAIN, CELL, far)));
    await(send(late));

    assertThat(judge(false)).isEqualTo(newer.number);
  }

  @Test
  void aBurstIsAnsweredOnlyOnceTheClockHasReachedItsVersions() {
    Machine third = cluster.site(thirdSite()).getFirst();
    cluster.isolate(cluster.site(far.site()));
    cluster.run(8 * SECOND);
    await(send(create(Kind.PLAIN, OTHER, far)));
    Stream.generate(() -> send(create(Kind.PLAIN, CELL, far)))
        .limit(45)
        .toList()
        .forEach(this::await);
    cluster.run(5 * MILLISECOND);
    Request last = await(send(create(Kind.PLAIN, CELL, third)));
    cluster.settle();

    assertThat(Stored.at(owner, cluster.world.facts).last(CELL).request()).isEqualTo(last.number);
  }

  @Test
  void aPlainWriteThatRacesNothingTakesNoExtraTrip() {
    Request alone = await(send(create(Kind.PLAIN, OTHER, far)));
    cluster.run(SECOND);
    send(create(Kind.INCREMENT, CELL, owner));
    cluster.run(100 * MILLISECOND);
    Request beside = await(send(create(Kind.PLAIN, OTHER, far)));

    assertThat(far.replica().ledger().notices().all()).isNotEmpty();
    assertThat(List.of(alone, beside)).allMatch(it -> it.endedAt - it.sentAt < 450 * MILLISECOND);
  }

  @Test
  void aStalledOwnerHoldsOnlyTheAnswersThatRestOnTheRace() {
    Request plain = send(create(Kind.PLAIN, CELL, far));
    cluster.run(50 * MILLISECOND);
    send(create(Kind.INCREMENT, CELL, owner));
    cluster.run(75 * MILLISECOND);
    owner.pause();
    await(send(create(Kind.PLAIN, OTHER, far)));
    long usn = far.replica().ledger().lastWriteUsn();
    List<String> answered = new ArrayList<>();
    far.replica().awaitCommon(usn, _ -> answered.add("of the race"));
    far.replica()
        .awaitCommon(usn, SessionWaiter.restingOn(_ -> false, common -> answered.add("" + common)));
    cluster.run(100 * MILLISECOND);

    assertThat(plain.endedAt).isGreaterThan(cluster.now());
    assertThat(answered).containsExactly("true");
    owner.resume();
    judge(false);
  }

  @Test
  void aWriteThatCrossesWhileItWaitsForTheOwnerDoesNotSayThatItIsSavedAlone() {
    List<Machine> site = cluster.site(far.site());
    for (Machine outside : cluster.living().stream().filter(it -> !site.contains(it)).toList()) {
      site.forEach(inside -> cluster.world.wires.cut(inside, outside));
    }
    Request plain = send(create(Kind.PLAIN, CELL, far));
    cluster.run(50 * MILLISECOND);
    send(create(Kind.INCREMENT, CELL, owner));
    cluster.run(SECOND);
    cluster.isolate(site);
    cluster.run(3 * SECOND);
    owner.pause();
    assertThat(cluster.runUntil(() -> far.replica().siteStatus().cutOff(), 5 * SECOND)).isTrue();
    cluster.heal();
    assertThat(cluster.runUntil(() -> !far.replica().siteStatus().cutOff(), 5 * SECOND)).isTrue();
    assertThat(plain.endedAt).as("%s", plain).isGreaterThan(cluster.now());

    owner.resume();

    assertThat(await(plain).result).isEqualTo(Result.SAVED);
  }

  @Test
  void theNoticeOfAnOwnerThatHasDiedIsClosed() {
    send(create(Kind.INCREMENT, CELL, owner));
    cluster.runUntil(() -> !far.replica().ledger().notices().all().isEmpty(), SECOND);
    owner.crash();

    assertThat(
            cluster.runUntil(() -> far.replica().ledger().notices().all().isEmpty(), 120 * SECOND))
        .isTrue();
  }

  @Test
  void randomRacesHaveOneOrder() {
    LongStream.rangeClosed(1, Long.getLong("seeds", 20)).forEach(seed -> new OrderSeed(seed).run());
  }

  private String thirdSite() {
    return cluster.living().stream()
        .map(Machine::site)
        .filter(site -> !site.equals(owner.site()) && !site.equals(far.site()))
        .findFirst()
        .orElseThrow();
  }

  private boolean isVoter(Machine server) {
    return Cluster.status(server).voters().contains(server.address());
  }

  /** A plain write that has reached only its own server's disk. */
  private Request stranded() {
    Request plain = create(Kind.PLAIN, CELL, far);
    plain.onStamp = server -> cluster.isolate(List.of(server));
    send(plain);
    cluster.run(200 * MILLISECOND);
    return plain;
  }

  private Request create(Kind kind, Cell cell, Machine server) {
    List<Cell> written = kind == Kind.READ ? List.of() : List.of(cell);
    requests.add(
        new Request(cluster.nextRequest(), kind, written, cell, server, cluster.now(), null));
    return requests.getLast();
  }

  private Request read(Machine server) {
    return send(create(Kind.READ, CELL, server));
  }

  private Request send(Request request) {
    request.send(new SimSession());
    return request;
  }

  private Request await(Request request) {
    assertThat(cluster.runUntil(() -> request.endedAt <= cluster.now(), 20 * SECOND)).isTrue();
    return request;
  }

  /** Returns the request whose value stays. */
  private int judge(boolean siteWasCutOff) {
    cluster.settle();
    int last = Stored.at(owner, cluster.world.facts).last(CELL).request();
    OneOrder.check(
        requests,
        CELL,
        last,
        new OneOrder.Excuses() {
          @Override
          public boolean unheard(Request plain, Request conditional) {
            return siteWasCutOff && plain.site.equals(far.site());
          }

          @Override
          public boolean unannounced(Request conditional) {
            return siteWasCutOff;
          }
        });
    return last;
  }
}
