package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Times;
import dev.ratchet.write.request.WriteOptions;
import java.time.Instant;
import java.util.List;

/** Two servers on which clients edit the nurses and their ends, each a second after the last. */
abstract class TimedGroupServers extends TwoServers {
  static final long HOUR = 3_600_000;
  static final String ENDS = "ratchetMemberEnd";

  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);

  static String add(String member) {
    return "add: member|member: " + member;
  }

  static String remove(String member) {
    return "delete: member|member: " + member;
  }

  static String endAt(long millis, String member) {
    return "add: %1$s|%1$s: %2$s %3$s"
        .formatted(ENDS, Times.text(Instant.ofEpochMilli(millis)), member);
  }

  String end(int inHours, String member) {
    return endAt(server.core.timeMillis() + inHours * HOUR, member);
  }

  void edit(Fixture at, String... mods) {
    pass(1000);
    assertThat(at.start(modify(NURSES, String.join("|-|", mods)), PERMISSIVE).join().code())
        .isEqualTo(ResultCode.SUCCESS);
  }

  static List<String> endsOf(Fixture at, String member) {
    String uuid = at.entry(member).uuid().toString();
    return at.values(NURSES, ENDS).stream().filter(value -> value.endsWith(uuid)).toList();
  }

  static void awaitLeaving(Fixture at, String member) throws InterruptedException {
    while (!endsOf(at, member).isEmpty()) {
      Thread.sleep(5);
    }
  }

  static void assertMember(Fixture at, String member, boolean expected) {
    assertThat(
            List.of(
                at.values(NURSES, "member").contains(member),
                at.values(member, "memberOf").contains(NURSES)))
        .as(member)
        .containsOnly(expected);
  }

  void assertAfterHeal(String member, boolean expected) {
    heal();
    assertMember(server, member, expected);
    assertMember(other, member, expected);
  }
}
