package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.state.change.Provenance.Prior;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProvenanceTest extends TwoStores {
  @Test
  void aReplaceCarriesTheOldValuesUnlessTheyAreSecret() {
    east.writer.nameServer("east");
    save(east, modify(ANN, "replace: sn|sn: Two|-|replace: userPassword|userPassword: x"));
    assertThat(last().server()).isEqualTo("east");
    assertThat(priors()).map(Prior::kind).containsExactly(Prior.Kind.LISTED, Prior.Kind.WITHHELD);
    assertThat(priors()).flatMap(Prior::values).containsExactly("One".getBytes(UTF_8));
  }

  @Test
  void theOldValueIsThatOfAWriteWhichIsNotShownYet() {
    east.core.hold();
    var first = east.start(modify(ANN, "replace: sn|sn: Two"));
    var second = east.start(modify(ANN, "replace: sn|sn: Three"));
    east.core.release();
    assertThat(first.join().saved() && second.join().saved()).isTrue();
    assertThat(priors()).flatMap(Prior::values).containsExactly("Two".getBytes(UTF_8));
  }

  @Test
  void aValueThatIsOnlyStampedAgainIsNoChange() {
    String again = "add: member|member: " + ANN + "|member: " + BOB + "|-|add: cn|cn: nurses";
    east.start(modify(NURSES, again), new WriteOptions(null, false, false, true, false)).join();
    assertThat(priors())
        .filteredOn(prior -> prior.kind() == Prior.Kind.LISTED)
        .hasSize(2)
        .allMatch(prior -> prior.values().isEmpty());
    assertThat(priors())
        .filteredOn(prior -> prior.kind() != Prior.Kind.LISTED)
        .map(prior -> ChangeSize.editsOf(east.lastChange().getFirst()).get(prior.edit()))
        .containsExactly(new Edit.Member(MemberKind.MEMBER, east.entry(BOB).id(), true));
  }

  @Test
  void aWriteSaysHowFarItsCausesAreDatedAheadOfIt() {
    west.core.pass(7);
    save(west, modify(BOB, "replace: sn|sn: Cause"));
    east.core.pull(west.core);
    east.save(modify(ANN, "replace: sn|sn: Effect"));
    assertThat(last().leadMillis()).isEqualTo(7);
    save(east, modify(ANN, "replace: sn|sn: Later"));
    assertThat(last().leadMillis()).isZero();
  }

  private List<Prior> priors() {
    return last().overwritten().getFirst().edits();
  }

  private Provenance last() {
    return Payload.provenance(east.core.journal().getLast().payload(), new PlainOp());
  }
}
