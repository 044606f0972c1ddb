package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.ANY_PORT;
import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;
import static dev.ratchet.ldap.Expect.refused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LimitsTest {
  private static final Limits TIGHT =
      new Limits(4, 1 << 20, 100, Duration.ofNanos(1), Duration.ofHours(1));

  @AutoClose static Clinic clinic;

  @BeforeAll
  static void start(@TempDir Path home) throws Exception {
    clinic = new Clinic(home, new LdapSettings(ANY_PORT, null, null, 2, TIGHT));
  }

  @AfterEach
  void everyConnectionEnds() throws Exception {
    eventually(() -> clinic.server.metrics().openConnections() == 0);
  }

  @Test
  void aRequestIsRefusedByItsAnnouncedSize() throws Exception {
    try (RawClient anonymous = clinic.raw();
        RawClient admin = clinic.rawAdmin()) {
      anonymous.send(HexFormat.of().parseHex("3083080000"));
      anonymous.expectNotice(ResultCode.ADMIN_LIMIT_EXCEEDED, "262144 before signing in");
      admin.send(new LDAPMessage(2, RawClient.search(BASE, "(cn=" + "x".repeat(9 << 20) + ")")));
      admin.expectNotice(ResultCode.ADMIN_LIMIT_EXCEEDED, "limit of 1048576");
    }
  }

  @Test
  void whatIsNotLdapIsToldSo() throws Exception {
    try (RawClient client = clinic.raw()) {
      client.send("GET / HTTP/1.1\r\n".getBytes(UTF_8));
      client.expectNotice(ResultCode.PROTOCOL_ERROR, "not an LDAP message");
    }
  }

  @Test
  void aDeepFilterIsRefusedAndTheConnectionLives() throws Exception {
    Filter filter = Filter.create("(uid=u1*9)");
    for (int depth = 1; depth < Filters.MAX_DEPTH; depth++) {
      filter = Filter.createANDFilter(filter);
    }
    Filter tooDeep = Filter.createANDFilter(filter);
    try (LDAPConnection admin = clinic.admin()) {
      refused(ResultCode.ADMIN_LIMIT_EXCEEDED, () -> admin.search(BASE, SearchScope.SUB, tooDeep));
      assertThat(admin.search(user(19), SearchScope.BASE, filter).getEntryCount()).isOne();
    }
  }

  @Test
  void oneConnectionTooManyIsTurnedAway() throws Exception {
    try (RawClient _ = clinic.rawAdmin();
        RawClient _ = clinic.rawAdmin();
        RawClient _ = clinic.rawAdmin();
        RawClient _ = clinic.rawAdmin();
        RawClient fifth = clinic.raw()) {
      assertThat(fifth.read()).as("closed, since it does not sign in").isNull();
    }
  }

  @Test
  void theTimeLimitSparesAdministrators() throws Exception {
    try (LDAPConnection user = clinic.as(1);
        LDAPConnection admin = clinic.admin()) {
      Filter slow =
          Filter.createORFilter(
              IntStream.range(0, 20)
                  .mapToObj(i -> Filter.createSubAnyFilter("description", "y" + i))
                  .toList());
      refused(ResultCode.TIME_LIMIT_EXCEEDED, () -> user.search(BASE, SearchScope.SUB, slow));
      assertThat(admin.search(BASE, SearchScope.SUB, slow).getEntryCount()).isZero();
    }
  }

  @Test
  void aClientThatSendsMuchAndReadsNothingIsIdle(@TempDir Path home) throws Exception {
    Limits limits = new Limits(10, 1 << 20, 100, Duration.ofHours(1), Duration.ofSeconds(3));
    try (Clinic other = new Clinic(home, new LdapSettings(ANY_PORT, null, null, 1, limits));
        RawClient deaf = other.rawAdmin()) {
      deaf.pipeline(Collections.nCopies(2000, RawClient.search(BASE, "(sn=*)")));

      Expect.eventually(() -> other.server.metrics().droppedConnections() > 0);
    }
  }

  @Test
  void theSizeLimitCapsAPageAndIdleConnectionsClose(@TempDir Path home) throws Exception {
    Limits limits = new Limits(10, 1 << 20, 100, Duration.ofHours(1), Duration.ofSeconds(3));
    try (Clinic other = new Clinic(home, new LdapSettings(ANY_PORT, null, null, 1, limits));
        RawClient idle = other.raw();
        LDAPConnection user = other.as(1);
        LDAPConnection admin = other.admin()) {
      SearchRequest request = new SearchRequest(BASE, SearchScope.SUB, "(sn=Name1)", "1.1");
      refused(ResultCode.SIZE_LIMIT_EXCEEDED, () -> user.search(request));
      assertThat(admin.search(request).getEntryCount()).isEqualTo(200);
      request.setControls(new SimplePagedResultsControl(1_000));
      SearchResult page = user.search(request);
      assertThat(page.getEntryCount()).isEqualTo(100);
      assertThat(SimplePagedResultsControl.get(page).moreResultsToReturn()).isTrue();
      assertThat(idle.read()).as("closed, with no notice").isNull();
    }
  }
}
