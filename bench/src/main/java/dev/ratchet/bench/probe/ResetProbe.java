package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.client.Outcome;
import dev.ratchet.client.OutcomeUnknownException;
import dev.ratchet.client.SessionClient;

/**
 * Times how soon a password reset is in force on other servers.
 *
 * <p>Resets are due at fixed ticks of the wall clock, and a password's version is its tick. So a
 * watcher needs no word from the writer, and can run beside its own server on another machine. A
 * reset is in force once that password or a later one binds.
 */
public record ResetProbe(LoadTarget target, String name, long fromSecond, long toSecond) {
  private static final long SECOND = 1_000_000;
  private static final long TICK_MICROS = 100_000;
  private static final long GIVE_UP_MICROS = 10 * SECOND;
  private static final int POLL_MILLIS = 2;

  /** The probe's passwords are made like this user's. */
  private static final int MODEL_USER = 0;

  /** Makes the account. Resets begin at {@code fromSecond}. */
  public void createAccount() throws LDAPException {
    Entry account = new Entry(dn());
    account.addAttribute("objectClass", "top", "person");
    account.addAttribute("cn", name);
    account.addAttribute("sn", "probe");
    account.addAttribute("description", Entries.CREDENTIAL + 0);
    try (SessionClient client = new SessionClient(target.servers(), target.dialer())) {
      if (client.read(dn(), "1.1") == null) {
        client.add(account);
      }
    }
  }

  public Recording reset() throws LDAPException {
    Entries entries = new Entries(target.hospital());
    Recording recording = new Recording();
    try (SessionClient client = new SessionClient(target.servers(), target.dialer())) {
      client.read(dn(), "1.1");
      for (long tick = fromSecond * SECOND; tick < toSecond * SECOND; tick += TICK_MICROS) {
        String hash = entries.hashedPassword(MODEL_USER, tick).toString();
        Clock.sleepUntil(tick);
        try {
          client.modify(
              dn(),
              new Modification(ModificationType.REPLACE, "userPassword", hash),
              new Modification(ModificationType.REPLACE, "description", Entries.CREDENTIAL + tick));
        } catch (OutcomeUnknownException e) {
          recording.note("a probe's reset had an unknown outcome", 1);
        }
      }
    }
    return recording;
  }

  /** Time for which the server is down counts as time for which the reset is not in force. */
  public Recording watch(LDAPURL url) throws LDAPException {
    Entries entries = new Entries(target.hospital());
    Recording recording = new Recording();
    recording.cover(fromSecond, toSecond);
    long end = toSecond * SECOND;
    long tick = fromSecond * SECOND;
    while (tick < end && Clock.micros() < end + GIVE_UP_MICROS) {
      try (LDAPConnection reads = target.dialer().connect(url);
          LDAPConnection binds = target.dialer().connect(url)) {
        while (tick < end && Clock.micros() < end + GIVE_UP_MICROS) {
          Clock.sleepUntil(tick);
          Entry entry = reads.getEntry(dn(), "description");
          long version =
              entry == null ? 0 : Entries.numberIn(entry.getAttributeValue("description"));
          if (version >= tick && accepts(binds, entries.password(MODEL_USER, version).toString())) {
            for (; tick <= version && tick < end; tick += TICK_MICROS) {
              record(recording, tick, true);
            }
          } else {
            Clock.sleepMillis(POLL_MILLIS);
          }
        }
      } catch (LDAPException e) {
        if (Outcome.of(e.getResultCode().intValue()) == Outcome.DECIDED) {
          throw e;
        }
        Clock.sleepMillis(10L * POLL_MILLIS);
      }
    }
    for (; tick < end; tick += TICK_MICROS) {
      record(recording, tick, false);
    }
    return recording;
  }

  private boolean accepts(LDAPConnection connection, String password) throws LDAPException {
    try {
      connection.bind(dn(), password);
      return true;
    } catch (LDAPException e) {
      if (e.getResultCode().equals(ResultCode.INVALID_CREDENTIALS)) {
        return false;
      }
      throw e;
    }
  }

  private static void record(Recording recording, long tick, boolean inForce) {
    recording.series(Kind.RESET_IN_FORCE).at(tick / SECOND).record(Clock.micros() - tick, inForce);
  }

  private String dn() {
    return new RDN("cn", name) + "," + Entries.PROBES;
  }
}
