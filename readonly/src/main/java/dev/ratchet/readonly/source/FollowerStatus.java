package dev.ratchet.readonly.source;

import dev.ratchet.readonly.link.Messages;
import dev.ratchet.server.config.SettingReport;
import java.util.List;

/**
 * A read-only server as its source last saw it.
 *
 * @param hello like the state and the settings, it is the follower's own word
 * @param passwords how many accounts' it holds
 */
public record FollowerStatus(
    long enrolment,
    Messages.Hello hello,
    boolean linked,
    String state,
    long lagChanges,
    int passwords,
    long silentMillis,
    List<SettingReport> settings) {}
