package dev.ratchet.ldap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.CompareRequest;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import dev.ratchet.directory.published.BatchEffects;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.TextChanges;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A compare and its assertion see one state of a group. */
class CompareMomentTest {
  private static final Stamp STAMP = new Stamp(5000, 5000, new RunId(1, 1), 5000);

  @TempDir Path home;
  @AutoClose Clinic clinic;
  @AutoClose LDAPConnection admin;

  @BeforeEach
  void open() throws Exception {
    clinic = new Clinic(home);
    admin = clinic.admin();
  }

  @Test
  void itSeesNoHalfOfAModify() throws Exception {
    long group = clinic.directory.get(Dn.of(Clinic.EVERYONE)).id();
    long member = clinic.directory.get(Dn.of(Clinic.user(7))).id();
    EntryState described = new EntryState();
    Edit edit = new Edit.Replace("description", List.of("without 7".getBytes(UTF_8)));
    described.apply(new Op.Modify(group, List.of(edit)), STAMP);
    EntryState unlinked = new EntryState();
    unlinked.put(new MemberLink(group, MemberKind.MEMBER, false, STAMP));
    CompareRequest compare = new CompareRequest(Clinic.EVERYONE, "member", Clinic.user(7));
    compare.addControl(new AssertionRequestControl("(description=without 7)"));
    FutureTask<ResultCode> answer = new FutureTask<>(() -> admin.compare(compare).getResultCode());

    PublishedState published = clinic.directory.published();
    long[] none = {};
    long[] both = {group, member};
    published.publish(
        new BatchEffects(
            published.appliedUsn() + 1,
            Arrays.stream(both).sorted().toArray(),
            none,
            none,
            none,
            both,
            none,
            false,
            false,
            false,
            false,
            true,
            false,
            TextChanges.NONE),
        () -> {
          append(group, described);
          Thread.ofPlatform().start(answer);
          while (!answer.isDone() && !anyWaitsForTheBatch()) {
            Thread.onSpinWait();
          }
          append(member, unlinked);
        });
    assertThat(answer.get()).isEqualTo(ResultCode.COMPARE_FALSE);
  }

  private static boolean anyWaitsForTheBatch() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getMethodName().equals("betweenBatches"));
  }

  private void append(long id, EntryState state) {
    KeyValueBatch batch = new KeyValueBatch();
    batch.append(Family.ENTRIES, Keys.number(id), StateCodec.encode(state));
    clinic.directory.published().store().write(batch);
  }
}
