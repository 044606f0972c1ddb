package dev.ratchet.readonly.source;

import dev.ratchet.readonly.link.Messages;
import dev.ratchet.server.Permit;
import dev.ratchet.server.config.SettingReport;
import java.util.List;

/**
 * A read-only server as its source last saw it.
 *
 * @param hello like the state and the settings, it is the follower's own word
 * @param passwords how many accounts' it holds
 * @param silentMillis -1 if it is known only by its permit
 */
public record FollowerStatus(
    long enrolment,
    Messages.Hello hello,
    boolean linked,
    String state,
    long lagChanges,
    int passwords,
    long silentMillis,
    List<SettingReport> settings,
    Messages.Troubles troubles) {
  static FollowerStatus unheard(long enrolment, Permit permit) {
    var hello = new Messages.Hello(0, permit.address(), permit.site(), permit.details());
    return new FollowerStatus(
        enrolment, hello, /* linked= */ false, "", 0, 0, -1, List.of(), Messages.Troubles.NONE);
  }
}
