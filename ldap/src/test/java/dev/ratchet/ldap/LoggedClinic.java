package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.changelog.Cuts;
import dev.ratchet.changelog.LogReader;
import dev.ratchet.changelog.LogSource;
import dev.ratchet.changelog.Publisher;
import dev.ratchet.changelog.Slice;
import dev.ratchet.changelog.StoredCuts;
import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.model.Change;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A clinic whose server keeps the history and the change log itself. */
final class LoggedClinic implements History, LogSource, AutoCloseable {
  final Clinic clinic;
  final HistoryStore store;
  final Cuts cuts;
  final Publisher publisher;
  volatile long timeline = 1;
  volatile Slice.Status status = Slice.Status.FRESH;
  volatile int eventsACut = 1000;

  private final List<Change> journal = new CopyOnWriteArrayList<>();
  private final LogReader reader;

  LoggedClinic(Path home) throws Exception {
    // No jump of the cluster's time seems a freeze.
    Instant later = Instant.now().plus(Duration.ofDays(365));
    clinic = new Clinic(home, new Pauses(InstantSource.fixed(later), () -> 0));
    store = new HistoryStore(home.resolve("history"));
    clinic.replica.journaled = clinic.replica.journaled.andThen((_, change) -> journal.add(change));
    cuts =
        new StoredCuts(
            clinic.directory,
            store,
            write -> clinic.security.route().submit(clinic.security.operator(), write));
    reader = new LogReader(cuts, store);
    publisher =
        new Publisher(
            clinic.directory,
            this,
            cuts,
            () -> timeline,
            false,
            () -> CompletableFuture.completedFuture(true));
    clinic.server.dropClients();
    clinic.server.open(clinic.directory, clinic.security, clinic.replica, null, this);
  }

  void undelete(String dn, long id) {
    var undelete =
        new ServerWrite.Command(new ParsedWrite.Undelete(Dn.of(dn), id), WriteOptions.NONE);
    assertThat(clinic.security.route().submit(clinic.security.operator(), undelete).join().saved())
        .isTrue();
  }

  @Override
  public synchronized CompletableFuture<Slice> read(long from, long to, int count) {
    Publisher.Result result;
    do {
      result =
          publisher.publish(eventsACut, Publisher.Leave.TO_GIVE_UP, clinic.replica.timeMillis());
    } while (result == Publisher.Result.MORE);
    catchUp();
    return CompletableFuture.completedFuture(
        reader.read(publisher.current(), from, to, count, status));
  }

  @Override
  public synchronized void catchUp() {
    int shown = (int) clinic.directory.appliedUsn();
    int recorded = (int) store.bookmark().usn();
    if (recorded < shown) {
      store.record(List.copyOf(journal).subList(recorded, shown), shown, clinic.directory.schema());
    }
  }

  @Override
  public HistoryStore store() {
    return store;
  }

  @Override
  public void close() throws IOException {
    clinic.close();
    store.close();
  }
}
