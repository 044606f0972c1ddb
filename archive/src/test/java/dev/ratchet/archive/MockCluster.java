package dev.ratchet.archive;

import dev.ratchet.archive.follow.Servers;
import dev.ratchet.archive.wire.Envelope;
import dev.ratchet.archive.wire.Heads;
import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Presence;
import dev.ratchet.archive.wire.Source;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.log.Stretch;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.transfer.backup.BackupFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Two sites of two servers, which have journals and clocks and no entries. A site's share at once.
 */
final class MockCluster implements Servers {
  private static final String ID = "mock";
  static final long START = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  /** {@code causes} are all that its server had. */
  record Write(Stamp stamp, long realMillis, Set<Stamp> causes) {}

  interface Stall {
    void pass() throws IOException;
  }

  final class Node {
    final Source source;
    final List<Change> journal = new ArrayList<>();

    /** The USNs that came as layers. */
    final BitSet mounted = new BitSet();

    RunId run = newRun();
    long skewMillis;
    boolean down;
    volatile String whyDown = "it is down";
    boolean waits;
    @Nullable Testimony testimony;

    private Node(int number) {
      source = new Source("s" + number, "site" + number % 2, "url" + number, number < 2);
    }

    private Heads heads() {
      return new Heads(journal.stream().map(MockCluster::position).toList());
    }
  }

  final List<Write> writes = new ArrayList<>();
  private final Path scratch;
  private long runs;
  final List<Node> nodes = IntStream.range(0, 4).mapToObj(Node::new).toList();
  long now = START;
  boolean cut;

  /** Whether the first site has declared the second gone. */
  boolean removed;

  /** What happens while the next answer is on its way. */
  @Nullable Stall stall;

  private long listVersion;
  Timeline timeline = new Timeline(0, 0);

  MockCluster(Path scratch) {
    this.scratch = scratch;
    claim(nodes.getFirst(), 0);
  }

  private RunId newRun() {
    return new RunId(1, ++runs);
  }

  private static Position position(Change change) {
    return new Position(change.origin(), change.originUsn());
  }

  List<Source> sources(String site) {
    return nodes.stream()
        .map(node -> node.source)
        .filter(each -> each.site().startsWith(site))
        .toList();
  }

  Stamp write(Node node) {
    long date = ++now + node.skewMillis;
    List<Change> seen = node.journal.stream().filter(change -> !change.control()).toList();
    long latest =
        seen.stream().mapToLong(change -> change.stamp().timeMillis()).reduce(date, Math::max);
    Provenance provenance =
        new Provenance(
            new Author(1, Author.Command.NONE),
            "",
            List.of(),
            0,
            List.of(),
            0,
            KeptValues.NONE,
            latest - date);
    Stamp stamp =
        originate(node, date, false, Payload.encode(List.of(new Op.Delete(now, 1L)), provenance));
    writes.add(new Write(stamp, now, seen.stream().map(Change::stamp).collect(Collectors.toSet())));
    return stamp;
  }

  void writeNoise(int bytes) {
    byte[] noise = new byte[bytes];
    new Random(1).nextBytes(noise);
    originate(
        nodes.getFirst(),
        ++now,
        false,
        Payload.encode(
            List.of(new Op.Modify(1, List.of(new Edit.Replace("jpegPhoto", List.of(noise)))))));
  }

  /** Its date is far off, as that of a server which does not know the time yet may be. */
  void claim(Node node, int pool) {
    originate(node, 2 * now, true, new Control.Claim(List.of(pool)).encode());
  }

  /** The server writes its entry in the roster. */
  void enrol(Node node) {
    record(
        node,
        new ServerEntry(
            node.source.name(),
            node.source.site(),
            "",
            ++listVersion,
            List.of(),
            new UUID(0, node.run.hashCode()),
            "",
            0,
            0,
            false,
            Placement.NONE));
  }

  void removeSecondSite() {
    cut = true;
    removed = true;
    for (Source gone : sources("site1")) {
      record(nodes.getFirst(), new Control.Departure(gone.name(), ++listVersion, true));
    }
  }

  void readmit() {
    removed = false;
    heal(false);
    enrol(nodes.get(1));
    enrol(nodes.get(3));
  }

  void setClocks(long aheadMillis) {
    nodes.forEach(node -> node.skewMillis = aheadMillis);
  }

  void record(Node node, Control record) {
    originate(node, ++now + node.skewMillis, true, record.encode());
  }

  private Stamp originate(Node node, long date, boolean control, byte[] payload) {
    Stamp stamp = new Stamp(date, date, node.run, node.journal.size() + 1L);
    node.journal.add(new Change(stamp, node.heads().of(node.run), control, payload));
    nodes.stream()
        .filter(other -> !cut || other.source.site().equals(node.source.site()))
        .forEach(other -> pull(other, node, false));
    return stamp;
  }

  private static void pull(Node node, Node from, boolean asLayers) {
    Heads held = node.heads();
    for (Change change : List.copyOf(from.journal)) {
      if (change.originUsn() > held.of(change.origin())) {
        node.journal.add(change);
        node.mounted.set(node.journal.size(), asLayers);
      }
    }
  }

  void heal(boolean byLayers) {
    cut = false;
    nodes.forEach(node -> nodes.forEach(from -> pull(node, from, byLayers)));
  }

  /** It loses its journal's end, and has it back from its mate. */
  void revert(Node node, int keptUsns, boolean byLayers) {
    forget(node, keptUsns);
    pull(node, nodes.get((nodes.indexOf(node) + 2) % 4), byLayers);
  }

  void forget(Node node, int keptUsns) {
    node.journal.subList(keptUsns, node.journal.size()).clear();
    node.run = newRun();
  }

  private Node reach(String url) throws IOException {
    Node node =
        nodes.stream().filter(each -> each.source.url().equals(url)).findAny().orElseThrow();
    if (node.down || (removed && node.source.site().equals("site1"))) {
      throw new IOException(node.whyDown);
    }
    return node;
  }

  @Override
  public Optional<String> cluster() {
    return Optional.of(ID);
  }

  @Override
  public List<String> contacts() {
    return List.of("url0");
  }

  @Override
  public Standing standing(String url, Standing.Question question) throws IOException {
    Node node = reach(url);
    return new Standing(
        ID,
        timeline,
        node.run,
        ++now + node.skewMillis,
        sources(""),
        node.heads().all(),
        new BitSet(),
        !node.heads().hold(question.heads()));
  }

  @Override
  public News changes(String url, News.Question question) throws IOException {
    Node node = reach(url);
    long millis = ++now + node.skewMillis;
    List<Stretch> stretches = new ArrayList<>();
    int end = Math.min(node.journal.size(), (int) question.afterUsn() + 7);
    for (int usn = (int) question.afterUsn() + 1; usn <= end; usn++) {
      Change change = node.journal.get(usn - 1);
      stretches.add(
          node.mounted.get(usn)
              ? new Stretch(new PlainChanges(List.of()), List.of(position(change)), usn)
              : new Stretch(new PlainChanges(List.of(change)), List.of(), usn));
    }
    News.Goal goal =
        new News.Goal(
            node.journal.size(),
            millis,
            !cut || removed,
            removed ? List.of("site0") : List.of("site0", "site1"),
            !node.heads().hold(question.heads()));
    if (stall instanceof Stall meanwhile) {
      stall = null;
      meanwhile.pass();
    }
    return News.read(
        Envelope.of(
                new News(
                        timeline,
                        node.run,
                        question.afterUsn(),
                        stretches,
                        question.goalUsn() == 0 ? goal : null,
                        millis)
                    ::write)
            .open());
  }

  @Override
  public Presence compare(String url, List<Position> heads) throws IOException {
    Node node = reach(url);
    Heads held = node.heads();
    return new Presence(
        new Testimony.Holding(
            node.run,
            timeline,
            !node.waits,
            node.waits,
            heads.stream().filter(head -> !held.hold(List.of(head))).toList()),
        sources("").stream().map(Source::url).toList());
  }

  @Override
  public void testify(String url, Testimony testimony) throws IOException {
    reach(url).testimony = testimony;
  }

  @Override
  public InputStream backup(String url) throws IOException {
    Path data = Files.createTempDirectory(scratch, "server");
    try (DataDirectory directory = new DataDirectory(data, ID, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE)) {
      disk.journal()
          .append(new Batch(0, now, List.copyOf(reach(url).journal), List.of(), List.of(), null));
      disk.journal().awaitSync();
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    BackupFile.write(new BackupFile.Manifest(ID, url, "", List.of()), data, _ -> out);
    return new ByteArrayInputStream(out.toByteArray());
  }
}
