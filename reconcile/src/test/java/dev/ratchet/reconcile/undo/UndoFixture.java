package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.OlderEvents;
import dev.ratchet.history.Page;
import dev.ratchet.history.Query;
import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A job, an administrator, and undos of the job. A dry run comes first, and must say the same. */
abstract class UndoFixture extends TwoStores {
  static final String JOB = "uid=job,o=h";
  static final String ICU = "ou=icu,o=h";
  static final WriteOptions TREE = new WriteOptions(null, false, false, false, true);

  Security security;
  private HistoryStore store;
  Caller job;
  Caller admin;
  String undone = JOB;
  String since;
  String until = "";
  Runnable beforeWrite = () -> {};
  Runnable beforeRead = () -> {};
  Runnable beforeHearing = () -> {};

  /** The last thing that an undo asks before it saves its mark is whether there are gaps. */
  Runnable afterScope = () -> {};

  long millisBetweenWrites = 1000;
  final AtomicBoolean refusesNextWrite = new AtomicBoolean();
  boolean records = true;

  /** The stamp of a change that the history is to lack. */
  Stamp lost;

  boolean heardEverySite = true;

  final History history =
      new History() {
        @Override
        public synchronized void catchUp() {
          List<Change> journal = east.core.journal();
          int from = (int) store.bookmark().usn();
          // Here a conditional write has the USN of its intent, and would pass for recorded.
          List<Change> fresh =
              journal.stream()
                  .skip(from)
                  .filter(change -> !change.control())
                  .filter(change -> !change.stamp().equals(lost))
                  .map(UndoFixture.this::afterLoss)
                  .toList();
          if (records && !fresh.isEmpty()) {
            OlderEvents.record(
                store, fresh, journal.size(), east.directory.schema(), east.core.format);
          }
        }

        @Override
        public HistoryStore store() {
          return store;
        }

        @Override
        public Page page(Query query) {
          Page page = store.page(query);
          if (query.entry() == EntryId.CONFIG && query.sinceMillis() > 0) {
            afterScope.run();
          }
          return page;
        }

        @Override
        public boolean holds(Stamp stamp) {
          beforeRead.run();
          return store.holds(stamp);
        }
      };

  /** The fixture's changes do not name those before them, by which a history notices a hole. */
  private Change afterLoss(Change change) {
    return lost != null
            && change.origin().equals(lost.origin())
            && change.originUsn() > lost.originUsn()
        ? new Change(change.stamp(), lost.originUsn(), false, change.payload())
        : change;
  }

  @BeforeEach
  void open() throws IOException {
    security = new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null);
    store = new HistoryStore(folder.resolve("history"));
    save(
        east,
        person(JOB),
        "dn: cn=jobs,cn=config|objectClass: ratchetAccessRule|ratchetRole: administrator|member: "
            + JOB);
    job = security.bind(JOB, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
    admin = security.bind(ADMIN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
    begin();
  }

  @AfterEach
  void close() throws IOException {
    security.close();
    store.close();
  }

  boolean signsIn(String dn, String password) {
    return security
        .bind(dn, password.getBytes(UTF_8), "127.0.0.1")
        .join()
        .code()
        .equals(ResultCode.SUCCESS);
  }

  void begin() {
    passOnBoth(10_000);
    since = Instant.ofEpochMilli(east.core.timeMillis()).toString();
  }

  void as(Caller caller, String... writes) {
    for (String ldif : writes) {
      assertThat(write(caller, ldif).code()).as(ldif).isEqualTo(ResultCode.SUCCESS);
    }
  }

  WriteResult write(Caller caller, String ldif) {
    passOnBoth(millisBetweenWrites);
    try {
      return security
          .write(caller, east.parse(ldif), ldif.endsWith("delete") ? TREE : WriteOptions.NONE)
          .join();
    } catch (LDAPException e) {
      throw new IllegalArgumentException(e);
    }
  }

  List<String> undo() {
    List<Change> changes = changesOfPeople();
    List<String> foreseen = run(true, false);
    assertThat(changesOfPeople()).hasSameSizeAs(changes);
    assertThat(run(false, false)).isEqualTo(foreseen);
    return foreseen;
  }

  /** The server itself may announce a membership's end at any moment. */
  private List<Change> changesOfPeople() {
    return east.core.journal().stream()
        .filter(change -> !change.control())
        .filter(change ->
            !(Payload.provenance(change.payload(), new PlainOp()) instanceof Provenance said
                && said.author().isServer()))
        .toList();
  }

  List<String> run(boolean dryRun, boolean liftBars) {
    List<Undoing.Line> lines = new ArrayList<>();
    start(dryRun, liftBars, lines::add);
    return lines.stream()
        .filter(line -> line.kind() != Undoing.Kind.PROGRESS)
        .map(line -> line.kind() + " " + line.dn() + ": " + line.text())
        .sorted()
        .toList();
  }

  void start(boolean dryRun, boolean liftBars, Consumer<Undoing.Line> listener) {
    passOnBoth(1000);
    history.catchUp();
    Requester requester =
        new Requester() {
          @Override
          public void requireWaiting() throws Refusal {
            if (refusesNextWrite.getAndSet(false)) {
              throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, "refused");
            }
          }

          @Override
          public void hold(int entryBytes) {
            beforeWrite.run();
          }
        };
    new AuthorUndo(
            new Undoing.Request(undone, since, until, liftBars, dryRun),
            east.directory,
            history,
            new OperatorWrites(security, security.operator(), requester, "kim@desk"),
            () -> {
              beforeHearing.run();
              return heardEverySite;
            })
        .run(heardEverySite, listener);
  }

  void asAdminInWest(String... writes) {
    try (Security far = new Security(west.directory, west.writer, west.core, SiteHelp.NONE, null)) {
      Caller caller = far.bind(ADMIN, "pw".getBytes(UTF_8), "127.0.0.1").join().caller();
      for (String ldif : writes) {
        passOnBoth(millisBetweenWrites);
        assertThat(far.write(caller, west.parse(ldif), WriteOptions.NONE).join().code())
            .as(ldif)
            .isEqualTo(ResultCode.SUCCESS);
      }
    } catch (LDAPException e) {
      throw new IllegalArgumentException(e);
    }
  }

  static Stream<Entry> entries(WritableStore server) {
    Cursor cursor =
        server.directory.search(
            server.entry("o=h"), Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    List<Entry> all = new ArrayList<>();
    while (!cursor.done()) {
      all.add(cursor.next());
    }
    return all.stream().filter(Objects::nonNull);
  }

  static List<String> shown(WritableStore server) {
    return entries(server)
        .map(entry ->
            entry
                + " "
                + entry.uuid()
                + Stream.of("uid", "ou", "cn", "uidNumber", "manager", "description", "member")
                    .map(name -> server.values(entry, name).stream().sorted().toList())
                    .toList())
        .sorted()
        .toList();
  }

  static String many(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
  }
}
