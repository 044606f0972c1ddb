package dev.ratchet.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.archive.folder.ArchiveFolder;
import dev.ratchet.archive.folder.Encryption;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.follow.Archiver;
import dev.ratchet.archive.follow.Backups;
import dev.ratchet.archive.follow.Recording;
import dev.ratchet.archive.follow.SiteReader;
import dev.ratchet.archive.restore.Moment;
import dev.ratchet.archive.restore.Undone;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.transfer.backup.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An archive on real files, which follows a {@link MockCluster} one turn at a time. */
abstract class ArchiveRig {
  static final Duration DAY = Duration.ofDays(1);

  record Restored(Set<Stamp> writes, BitSet pools, List<String> removed, List<String> warnings) {}

  @TempDir Path scratch;
  Path path;
  @Nullable Encryption encryption;
  Moment.Key key = message -> message;
  MockCluster cluster;
  ArchiveFolder folder;
  Recording recording;
  List<SiteReader> readers;

  @BeforeEach
  void begin() throws IOException {
    path = scratch.resolve("archive");
    cluster = new MockCluster(scratch);
    open();
    beginAnew(Start.Cause.NEW_TIMELINE);
  }

  @AfterEach
  void crash() throws IOException {
    folder.close();
  }

  void open() throws IOException {
    folder = new ArchiveFolder(path, encryption, 4);
    recording = new Recording(folder);
    readers = Stream.generate(() -> new SiteReader(cluster, recording, () -> {})).limit(2).toList();
  }

  void beginAnew(Start.Cause cause) throws IOException {
    var _ =
        recording.beginAnew(
            cause, cluster.standing("url0", Standing.Question.about(List.of(), true)));
    backUp();
  }

  void backUp() throws IOException {
    assertThat(
            new Backups(cluster, folder, recording, new Archiver.Terms(DAY.negated(), DAY))
                .turn(cluster.sources("")))
        .isPresent();
  }

  SiteReader.Result read(int site) throws IOException {
    SiteReader.Result result = readers.get(site).turn(cluster.sources("site" + site)).result();
    recording.seal();
    return result;
  }

  Stamp write(int server) {
    return cluster.write(cluster.nodes.get(server));
  }

  Restored restore(@Nullable Long until) throws IOException {
    Moment moment = new Moment(path, until == null ? null : Instant.ofEpochMilli(until));
    Path data = Files.createTempDirectory(scratch, "restored");
    try (BackupFile backup = BackupFile.open(moment.backup())) {
      backup.extractTo(data);
    }
    moment.addTo(data, key, new Undone());
    try (DataDirectory directory =
            DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE)) {
      Set<Stamp> writes = new HashSet<>();
      disk.journal()
          .replay(
              0,
              batch ->
                  batch.changes().stream()
                      .filter(change -> !change.control())
                      .forEach(change -> writes.add(change.stamp())));
      Ledger ledger = Ledger.open(disk);
      return new Restored(
          writes,
          ledger.claims().takenAndNext(0, List.of()),
          ledger.roster().removed(),
          moment.warnings());
    }
  }

  List<Path> files(String... endings) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> Stream.of(endings).anyMatch(file.toString()::endsWith))
          .sorted()
          .toList();
    }
  }
}
