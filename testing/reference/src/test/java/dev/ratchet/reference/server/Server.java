package dev.ratchet.reference.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.changelog.LogSource;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.ldap.LdapServer;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Texts;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.route.Route;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.MemberExpiry;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.Writer;
import dev.ratchet.write.fixture.Sequencer;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** One server, from its LDAP port down to its files. Its clock moves only when it is told to. */
public final class Server implements AutoCloseable {
  /** The median of a real server's draw, which would keep a seed from replaying. */
  private static final long PATIENCE_MILLIS = 3200;

  /** It only ends a wait for a server that hangs. No check is about speed. */
  static final int HANG_MILLIS = 300_000;

  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** The route that reads the change log supplies it. */
  public volatile LogSource changeLog;

  private final Path store;
  private final int number;
  private final LdapServer ldap =
      new LdapServer(new LdapSettings(ANY_PORT, null, null, 1, Limits.DEFAULTS));
  private final AtomicLong now = new AtomicLong(Texts.START.toEpochMilli());
  private Directory directory;
  private Sequencer core;
  private Writer writer;
  private Security security;
  private Caller administrator;
  private MemberExpiry expiry;

  public Server(Path store, int number) throws IOException {
    this.store = store;
    this.number = number;
    ldap.logNoSlowRequests();
    open();
  }

  private void open() throws IOException {
    InstantSource clock = () -> Instant.ofEpochMilli(now.get());
    directory = Directory.open(store, StoreSettings.forMemory(0).withClock(clock));
    core = core == null ? new Sequencer(directory, number) : new Sequencer(directory, core);
    core.now = now.get();
    // However busy the host is, no request seems to have waited.
    Pauses none = new Pauses(InstantSource.fixed(Texts.START.plusSeconds(1L << 30)), () -> 0);
    writer = new Writer(directory, core, ReadAccess::secret, none);
    core.feed(writer);
    security =
        new Security(
            directory, writer, core, SiteHelp.NONE, auditLog(), Route.newPool(), new NoRepeats());
    expiry = new MemberExpiry(directory, writer, core, PATIENCE_MILLIS);
    byte[] password = Founding.ADMIN_PASSWORD.getBytes(UTF_8);
    administrator =
        security.bind("cn=admin," + Tree.BASE_DN, password, "127.0.0.1").join().caller();
    ldap.open(
        directory, security, core, null, (from, to, count) -> changeLog.read(from, to, count));
  }

  public Path auditLog() {
    return Path.of(store + ".audit");
  }

  public Directory directory() {
    return directory;
  }

  public Sequencer core() {
    return core;
  }

  public Security security() {
    return security;
  }

  /** As the administrator. */
  public CompletableFuture<WriteResult> write(ParsedWrite update) {
    return security.write(administrator, update, WriteOptions.NONE);
  }

  /** With a password that the model expects to work. */
  public Caller signIn(String account, View view, Uuids uuids) {
    if (account.equals(Handles.ADMIN)) {
      return administrator;
    }
    byte[] password = new SignIns(view, account).password().orElseThrow().getBytes(UTF_8);
    return security
        .bind(uuids.toProduct(view.tree.dn(account)), password, "127.0.0.1")
        .join()
        .caller();
  }

  /** LDAP has no such request. */
  public WriteResult undelete(Caller caller, String uuid) {
    RecycleBin.Item item = new RecycleBin(directory).withUuid(uuid);
    if (item == null) {
      throw new Mismatch("bin", "lacks " + uuid);
    }
    return security
        .write(caller, new ParsedWrite.Undelete(item.dn(), item.id()), WriteOptions.NONE)
        .join();
  }

  public InetSocketAddress address() {
    return ldap.address();
  }

  public void setClock(Instant time) {
    now.set(time.toEpochMilli());
    core.now = time.toEpochMilli();
  }

  /** By the way in for backlogs, in blocks of that many changes. */
  public void pullInBulk(Server source, int blockSize) {
    core.pullInBulk(source.core, (_, backlog) -> Blocks.apply(directory, backlog, blockSize));
  }

  /** Journals all that the source has, and shows it up to that change until the core's release. */
  public void pullUpTo(Server source, Stamp last) {
    core.hold();
    core.pull(source.core);
    List<Change> journal = core.journal();
    int applied = (int) directory.appliedUsn();
    int end = journal.stream().map(Change::stamp).toList().indexOf(last) + 1;
    if (end > applied) {
      directory.apply(applied + 1L, journal.subList(applied, end)).join();
    }
  }

  /** Takes the source's layers in place of its changes. */
  public void mount(Server source) {
    Map<RunId, Long> heads = new HashMap<>();
    for (Change change : core.journal()) {
      heads.put(change.origin(), change.originUsn());
    }
    core.pullInBulk(
        source.core,
        (firstUsn, backlog) -> {
          try {
            directory.flush();
            directory.layers().deleteMounted();
            List<LayerExchange.Incoming> layers =
                Transfers.fetch(source.directory, run -> heads.getOrDefault(run, 0L), directory);
            directory.layers().mount(layers, firstUsn, firstUsn + backlog.size() - 1).join();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Makes at once the writes that the server's timer would make soon. */
  public void finishChores() {
    // A new one does not put off the groups that it has looked at lately.
    new MemberExpiry(directory, writer, core, PATIENCE_MILLIS).advance().join();
    expiry.advance().join();
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HANG_MILLIS);
    while (new RecycleBin(directory).isFilling()) {
      if (System.nanoTime() - deadline > 0) {
        throw new Mismatch("tree delete", "its entries are never cleared away");
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** A roll call is answered once all servers hold the same changes. */
  public static void answerRollCalls(Collection<Server> all) {
    CompletableFuture<Boolean> next = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> asked = all.stream().map(it -> it.core.rollCall).toList();
    all.forEach(server -> server.core.rollCall = next);
    boolean equal = all.stream().map(Server::stamps).distinct().count() == 1;
    var _ =
        (equal ? CompletableFuture.completedFuture(true) : next)
            .thenAccept(answer -> asked.forEach(call -> call.complete(answer)));
  }

  /** As if it had removed the others: a roll call that leaves them out is answered at once. */
  public void removePeers() {
    core.hasExpiredClone = true;
    core.rollCall = CompletableFuture.completedFuture(true);
  }

  /** How many changes a pull would bring. */
  public int backlogFrom(Server source) {
    Set<Stamp> own = stamps();
    return (int) source.stamps().stream().filter(stamp -> !own.contains(stamp)).count();
  }

  public Set<Stamp> stamps() {
    return core.journal().stream().map(Change::stamp).collect(Collectors.toSet());
  }

  public void restart() throws IOException {
    stop();
    directory.close();
    open();
  }

  private void stop() {
    ldap.dropClients();
    security.close();
    writer.close();
  }

  @Override
  public void close() {
    stop();
    directory.abandon();
    ldap.close();
  }
}
