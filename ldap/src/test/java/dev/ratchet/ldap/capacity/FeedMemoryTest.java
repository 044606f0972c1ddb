package dev.ratchet.ldap.capacity;

import static dev.ratchet.ldap.Clinic.ANY_PORT;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;

import com.unboundid.ldap.sdk.AsyncSearchResultListener;
import com.unboundid.ldap.sdk.BasicAsyncSearchResultListener;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import dev.ratchet.ldap.Clinic;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedMemoryTest {
  private static final RunId OTHER = new RunId(9, 9);
  private static final int CONFLICTS = 4000;

  @Test
  void aConsumerIsChargedForTheConflictsThatItRemembers(@TempDir Path home) throws Exception {
    ClientMemory memory = new ClientMemory(256 << 20);
    try (Clinic clinic =
            new Clinic(home, new LdapSettings(ANY_PORT, null, null, 1, Limits.DEFAULTS), memory);
        LDAPConnection consumer = clinic.admin()) {
      List<Change> twins =
          IntStream.range(0, 2 * CONFLICTS).mapToObj(FeedMemoryTest::twin).toList();
      clinic.directory.apply(clinic.directory.appliedUsn() + 1, twins).join();
      AsyncSearchResultListener results = new BasicAsyncSearchResultListener();
      SearchRequest request =
          new SearchRequest(results, user(1), SearchScope.BASE, "(objectClass=*)");
      request.addControl(new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_AND_PERSIST));
      var _ = consumer.asyncSearch(request);

      eventually(() -> memory.held() > 24L * CONFLICTS);
    }
  }

  private static Change twin(int number) {
    String rdn = "cn=d" + number / 2;
    Op add =
        new Op.Add(
            EntryId.created(OTHER, number),
            new UUID(9, number),
            new Name(EntryId.BASE, rdn, rdn),
            List.of());
    return new Change(
        new Stamp(number + 1, 1, OTHER, number + 1), number, false, Payload.encode(List.of(add)));
  }
}
