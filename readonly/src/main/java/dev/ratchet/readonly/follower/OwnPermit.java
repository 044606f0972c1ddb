package dev.ratchet.readonly.follower;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.source.Enrolment;
import dev.ratchet.server.Permit;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * This server's {@link Permit}, as its copy shows it. It is renewed so early that it outlasts the
 * offline limit, whenever a cut begins. One thread keeps it up, and any may ask.
 */
final class OwnPermit {
  /** A permit is renewed once it outlasts the offline limit by less than half of this. */
  private static final Duration LEAST_SPARE = Duration.ofHours(1);

  private static final int RENEWALS_A_LIMIT = 12;
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Directory copy;
  private final Credential.Label enrolment;
  private final String address;
  private final SourceClock clock;
  private long configVersion;
  private int format;
  private long askedNanos = System.nanoTime() - ASK_EVERY.toNanos();
  private volatile long endMillis;
  private volatile List<Permit> ofClones = List.of();

  OwnPermit(Directory copy, Credential.Label enrolment, String address, SourceClock clock) {
    this.copy = copy;
    this.enrolment = enrolment;
    this.address = address;
    this.clock = clock;
    read();
  }

  boolean holds() {
    return clock.latestMillis() < endMillis;
  }

  /** After the copy has taken changes from {@code source}. */
  void keepUp(Link source, Duration offlineLimit) throws IOException {
    if (configVersion != copy.configVersion()) {
      read();
    }
    long limit = offlineLimit.toMillis();
    // The cluster takes a new format only once every permit names it.
    if ((endMillis - clock.millis() - limit < LEAST_SPARE.toMillis() / 2 || format < Format.NEWEST)
        && System.nanoTime() - askedNanos >= ASK_EVERY.toNanos()) {
      askedNanos = System.nanoTime();
      long term = limit + Math.max(LEAST_SPARE.toMillis(), limit / RENEWALS_A_LIMIT);
      var _ = source.call(Call.PERMIT, new ByteWriter().varLong(term).toArray(), PATIENCE);
    }
  }

  /** Those of all servers that share the enrolment. */
  List<Permit> ofClones() {
    return ofClones;
  }

  /** One that has been written anew has only its name left. */
  List<Entry> enrolments() {
    return Stream.of(copy.get(enrolment.entryId()), copy.get(Enrolment.dnOf(enrolment.name())))
        .filter(Objects::nonNull)
        .toList();
  }

  private void read() {
    configVersion = copy.configVersion();
    ofClones = enrolments().stream().flatMap(entry -> Permit.allIn(entry).stream()).toList();
    Optional<Permit> own =
        ofClones.stream()
            .filter(permit -> permit.address().equals(address))
            .max(Comparator.comparingLong(Permit::endMillis));
    endMillis = own.map(Permit::endMillis).orElse(0L);
    format = own.map(Permit::format).orElse(0);
  }
}
