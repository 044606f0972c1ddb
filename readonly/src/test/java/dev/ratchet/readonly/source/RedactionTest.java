package dev.ratchet.readonly.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RedactionTest {
  private static final byte[] SECRET = "the secret".getBytes(ISO_8859_1);
  private static final Stamp STAMP = new Stamp(7, 7, new RunId(1, 1), 1);
  private static final Name NAME = new Name(EntryId.BASE, "cn=ann", "cn=ann");

  private final Redaction redaction = new Redaction(Schema.initial());

  private static List<Op> everyWayToWrite(String attribute) {
    List<Edit> edits =
        List.of(
            new Edit.Replace(attribute, List.of(SECRET)),
            new Edit.Value(attribute, SECRET, true),
            new Edit.Value(attribute, SECRET, false),
            new Edit.NamingValue(attribute, SECRET),
            new Edit.Restate(attribute, 3, List.of(SECRET)));
    EntryState carried = new EntryState();
    carried.apply(new Op.Modify(20, edits), STAMP);
    return List.of(
        new Op.Add(20, new UUID(1, 1), NAME, edits),
        new Op.Modify(20, edits),
        new Op.Rename(20, NAME, edits),
        new Op.Merge(20, StateCodec.encode(carried), List.of()));
  }

  private String sent(boolean control, byte[] payload) {
    return new String(
        Redacted.of(new Change(STAMP, 0, control, payload), redaction).change().payload(),
        ISO_8859_1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "userPassword",
        "userPassword;x-old",
        "pwdHistory",
        "sambaNTPassword",
        "krbPrincipalKey",
        "oathSecret",
        "ds-auth-totp-shared-secret",
        "ratchetKerberosStash",
        "ratchetSourceKey",
        "hasLostItsDefinition"
      })
  void noOperationCarriesASecret(String attribute) {
    assertThat(sent(false, Payload.encode(everyWayToWrite(attribute))))
        .doesNotContain("the secret");
  }

  @Test
  void anythingElseIsLeftAsItIs() {
    byte[] payload = Payload.encode(everyWayToWrite("description"));
    assertThat(sent(false, payload)).isEqualTo(new String(payload, ISO_8859_1));
  }

  @Test
  void controlRecordsAndProvenanceStayBehind() {
    Provenance provenance =
        new Provenance(new Author(1, Author.Command.NONE), "the secret", List.of());
    assertThat(sent(false, Payload.encode(List.of(), provenance))).doesNotContain("the secret");
    assertThat(sent(true, SECRET)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"userPassword", "ds-auth-totp-shared-secret"})
  void aSeedAndTheChangesLeaveTheSameRecord(String attribute) {
    EntryState whole = new EntryState();
    EntryState followed = new EntryState();
    for (Op op : everyWayToWrite(attribute)) {
      whole.apply(op, STAMP);
      followed.apply(redaction.of(op), STAMP);
    }
    assertThat(StateCodec.encode(followed)).isEqualTo(redaction.ofRecord(StateCodec.encode(whole)));
    assertThat(followed.attribute(attribute).version()).isEqualTo(STAMP.version());
  }
}
