package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.backlog.Backlog;
import dev.ratchet.bench.backlog.BacklogSample;
import dev.ratchet.bench.history.Event;
import dev.ratchet.bench.history.History;
import dev.ratchet.bench.history.IdSighting;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.history.Rejoin;
import dev.ratchet.bench.history.Verdict;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.client.Dialer;
import dev.ratchet.client.Outcome;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Times how long one server takes to save a write again. The write is a new entry, so the time
 * includes the client's bind and the server's claim of an ID pool.
 */
public final class RejoinProbe {
  private static final int POLL_MILLIS = 10;

  private final Dialer dialer;
  private final LDAPURL url;
  private final Entries entries;
  private final History history = new History();
  private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
  private final long session = random.nextLong();
  private @Nullable String savedDn;
  private String idBefore = "";

  public RejoinProbe(LoadTarget target, LDAPURL url) {
    this.dialer = target.dialer();
    this.url = url;
    entries = new Entries(target.hospital());
  }

  public static String invocationId(LDAPConnection connection) throws LDAPException {
    Entry root = connection.getEntry("", "invocationId");
    return root == null
        ? ""
        : Objects.requireNonNullElse(root.getAttributeValue("invocationId"), "");
  }

  /** For a clone: the invocation ID in its image. */
  public RejoinProbe formerly(String invocationId) {
    idBefore = invocationId;
    return this;
  }

  /** Before the fault: saves a write that the server's first answer afterwards must show. */
  public RejoinProbe prepare() throws LDAPException {
    try (LDAPConnection connection = dialer.connect(url)) {
      idBefore = invocationId(connection);
      savedDn = addDevice(connection);
    }
    return this;
  }

  /**
   * Waits for the server to drop its clients or fall silent, and returns its last answer's time.
   */
  public Instant awaitOutage() throws LDAPException {
    Instant lastAnswer = Instant.now();
    try (LDAPConnection connection = dialer.connect(url)) {
      while (invocationId(connection).equals(idBefore)) {
        lastAnswer = Instant.now();
        Clock.sleepMillis(POLL_MILLIS);
      }
    } catch (LDAPException e) {
      throwUnlessPassing(e);
    }
    return lastAnswer;
  }

  /** Tries until a write is saved. The history ends with the {@link Rejoin}. */
  public History awaitSavedWrite(String name, Rejoin.Cause cause, Instant since, Duration limit)
      throws LDAPException {
    boolean stale = false;
    while (true) {
      try (LDAPConnection connection = dialer.connect(url)) {
        stale |= savedDn != null && connection.getEntry(savedDn, "1.1") == null;
        String dn = addDevice(connection);
        double seconds = Clock.secondsSince(since);
        recordIds(connection, dn);
        String id = invocationId(connection);
        history.rejoins().add(new Rejoin(name, cause, seconds, idBefore, id, stale));
        return history;
      } catch (LDAPException e) {
        throwUnlessPassing(e);
        if (Instant.now().isAfter(since.plus(limit))) {
          throw new LDAPException(
              e.getResultCode(),
              "%s saved no write within %d s: %s"
                  .formatted(name, limit.toSeconds(), e.getMessage()));
        }
        Clock.sleepMillis(POLL_MILLIS);
      }
    }
  }

  /** Whether the server's indexes show the end of a generated backlog. */
  public Verdict sample(Backlog backlog) throws LDAPException {
    try (LDAPConnection connection = dialer.connect(url)) {
      return BacklogSample.check(connection, entries.hospital(), backlog);
    }
  }

  private String addDevice(LDAPConnection connection) throws LDAPException {
    Key key = new Key(Key.Kind.DEVICE, Hospital.newDevice(random));
    Entry device = Entries.collect(out -> entries.device(key.number(), out));
    long sentMicros = Clock.micros();
    Event.Type type = Event.Type.SAVED;
    try {
      connection.add(device);
      return device.getDN();
    } catch (LDAPException e) {
      boolean unknown = Outcome.of(e.getResultCode().intValue()) == Outcome.UNKNOWN;
      type = unknown ? Event.Type.UNKNOWN : Event.Type.REFUSED;
      throw e;
    } finally {
      history.events().add(new Event(session, key, type, Key.PRESENT, sentMicros));
    }
  }

  private void recordIds(LDAPConnection connection, String dn) throws LDAPException {
    Entry entry = connection.getEntry(dn, Scan.IDS);
    if (entry != null) {
      entry
          .getAttributes()
          .forEach(id -> history.identities().add(new IdSighting(dn, id.getValue())));
    }
  }

  private static void throwUnlessPassing(LDAPException e) throws LDAPException {
    if (Outcome.of(e.getResultCode().intValue()) == Outcome.DECIDED) {
      throw e;
    }
  }
}
