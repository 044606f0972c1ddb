package dev.ratchet.replication.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerOfferTest {
  private static final RunId ORIGIN = new RunId(1, 1);

  @Test
  void layersThatWereMergedAcrossAGapClaimOnlyWhatFollowsIt() {
    for (LayerHead merged : List.of(head(1, 5).then(head(9, 12)), head(9, 12).then(head(1, 5)))) {
      assertThat(offer(merged).mountOn(_ -> new CountedHead(ORIGIN, 6, 6))).isNull();
      assertThat(offer(merged).mountOn(_ -> new CountedHead(ORIGIN, 8, 8)).count()).isEqualTo(4);
    }
  }

  @Test
  void aJournalThatHasNotCountedAnOriginMountsNothingOfIt() {
    assertThat(offer(head(1, 12)).mountOn(_ -> new CountedHead(ORIGIN, 6, CountedHead.UNKNOWN)))
        .isNull();
  }

  @Test
  void aHeadKeepsOnlyTheLastPresenceOfARun() {
    for (LayerHead merged : List.of(head(1, 8).then(head(5, 12)), head(5, 12).then(head(1, 8)))) {
      assertThat(merged.controls()).extracting(Change::originUsn).containsExactly(12L);
    }
  }

  @Test
  void aHeadKeepsAnIntentOnlyUntilItHasTheChange() {
    Change change = new Change(new Stamp(1, 1, new RunId(2, 2), 7), 0, false, new byte[9]);
    Stamp own = new Stamp(0, 1, ORIGIN, 7);
    LayerHead open =
        LayerHead.of(List.of(new Change(own, 6, true, new Control.Intent(own, change).encode())));
    LayerHead made = LayerHead.of(List.of(change));

    assertThat(open.controls()).hasSize(1);
    assertThat(open.then(made).controls()).isEmpty();
    assertThat(made.then(open).controls()).isEmpty();
  }

  /** The server that passes the offer on held the cause, and left out its first layer. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecordIsMountedAfterACauseThatOnlyALaterLayerHas(boolean sameOrigin) {
    RunId settler = sameOrigin ? ORIGIN : new RunId(2, 2);
    Change proposal =
        new Change(
            new Stamp(0, 9, ORIGIN, 1), 0, true, new Control.Proposal(List.of("a")).encode());
    byte[] settles = new Control.Settlement(proposal.stamp()).encode();
    Change settlement = new Change(new Stamp(0, 5, settler, 2), sameOrigin ? 1 : 0, true, settles);
    List<CountedHead> heads =
        sameOrigin
            ? List.of(new CountedHead(ORIGIN, 2, 2))
            : List.of(new CountedHead(ORIGIN, 1, 1), new CountedHead(settler, 2, 1));
    LayerOffer passedOn =
        new LayerOffer(
            new Position(settler, 2),
            heads,
            List.of(
                layer(LayerHead.of(List.of(settlement))),
                layer(LayerHead.of(List.of(proposal, settlement)))));

    assertThat(passedOn.mountOn(origin -> new CountedHead(origin, 0, 0)).controls())
        .extracting(Change::stamp)
        .containsExactly(proposal.stamp(), settlement.stamp());
  }

  private static LayerOffer.Layer layer(LayerHead head) {
    return new LayerOffer.Layer(new LayerRef("0".repeat(32), 0, 1), head);
  }

  private static LayerOffer offer(LayerHead head) {
    return new LayerOffer(
        new Position(ORIGIN, 12), List.of(new CountedHead(ORIGIN, 12, 12)), List.of(layer(head)));
  }

  private static LayerHead head(long first, long last) {
    byte[] presence = new Control.Presence(new UUID(1, 1)).encode();
    return LayerHead.of(
        LongStream.rangeClosed(first, last)
            .mapToObj(usn -> new Change(new Stamp(0, usn, ORIGIN, usn), usn - 1, true, presence))
            .toList());
  }
}
