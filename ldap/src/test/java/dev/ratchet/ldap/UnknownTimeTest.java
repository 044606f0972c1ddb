package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/** Reads on a server whose clock nothing confirms. */
class UnknownTimeTest extends OneClinic {
  private static final String NIGHT = "cn=night," + BASE;

  @Test
  void onlyAnswersThatDependOnAMembershipsEndWaitForTheTime() throws Exception {
    admin.add(
        "dn: " + NIGHT,
        "objectClass: groupOfNames",
        "objectClass: ratchetTimedGroup",
        "member: " + user(1),
        "member: " + user(2),
        "ratchetMemberEnd: 29990101000000Z " + user(1));
    List<Callable<LDAPResult>> timed =
        List.of(
            search(NIGHT, "(objectClass=*)", "member"),
            search(user(1), "(objectClass=*)", "memberOf"),
            search(BASE, "(memberOf=" + NIGHT + ")", "1.1"),
            search(BASE, "(member=" + user(1) + ")", "1.1"),
            () -> admin.compare(NIGHT, "member", user(1)));
    List<Callable<LDAPResult>> others =
        List.of(
            search(user(1), "(objectClass=*)", "cn"),
            search(user(2), "(objectClass=*)", "memberOf"),
            () -> admin.compare(NIGHT, "member", user(2)));
    List<ResultCode> usual = codes(timed);
    assertThat(usual).containsOnly(ResultCode.SUCCESS, ResultCode.COMPARE_TRUE);

    clinic.directory.published().knowsTime = () -> false;
    assertThat(codes(timed)).containsOnly(ResultCode.BUSY);
    assertThat(codes(others)).containsOnly(ResultCode.SUCCESS, ResultCode.COMPARE_TRUE);

    clinic.directory.published().knowsTime = () -> true;
    assertThat(codes(timed)).isEqualTo(usual);
  }

  private static Callable<LDAPResult> search(String base, String filter, String attribute) {
    return () -> admin.search(base, SearchScope.SUB, filter, attribute);
  }

  private static List<ResultCode> codes(List<Callable<LDAPResult>> requests) throws Exception {
    List<ResultCode> codes = new ArrayList<>();
    for (Callable<LDAPResult> request : requests) {
      try {
        codes.add(request.call().getResultCode());
      } catch (LDAPException e) {
        codes.add(e.getResultCode());
      }
    }
    return codes;
  }
}
