package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Entry;
import dev.ratchet.archive.folder.ArchiveFolder;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.follow.Recording;
import dev.ratchet.archive.restore.Moment;
import dev.ratchet.archive.restore.Undone;
import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.Folder;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Founding;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Server;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.transfer.backup.BackupFile;
import dev.ratchet.transfer.backup.StoredEntries;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An archive reads from one server or another, so writes reach it late and out of their order in
 * time. A restore to any earlier moment must show all that was written by then, on any server.
 */
public final class Archives implements Route {
  /** After a step's writes, and before the next one's. */
  private static final long HALF_A_STEP_MILLIS = 2500;

  private static final String SITE = "all";

  private record Past(long millis, View view) {}

  private final Founding founding;
  private final Path scratch;
  private final Collection<Server> servers;
  private final List<Past> past = new ArrayList<>();

  /** What the archive will have read, in turn. It is written only for a restore. */
  private final List<Reading> readings = new ArrayList<>();

  private record Reading(Server server, int changes, long millis) {}

  public Archives(Founding founding, Path scratch, Collection<Server> servers) {
    this.founding = founding;
    this.scratch = scratch;
    this.servers = servers;
  }

  @Override
  public void check(Sight sight, Dice dice) throws Exception {
    if (sight.model().hasCrowd()) {
      return;
    }
    long now = sight.server().core().timeMillis() + HALF_A_STEP_MILLIS;
    past.add(new Past(now, sight.model().viewOfAll()));
    if (dice.oneIn(8)) {
      readings.add(new Reading(sight.server(), sight.server().core().journal().size(), now));
    }
    if (dice.oneIn(40)) {
      Path folder = Files.createTempDirectory(scratch, "archive");
      write(folder, now + 1);
      compare(sight, folder, dice.pick(past));
    }
  }

  private void write(Path folder, long now) throws IOException {
    try (ArchiveFolder files = new ArchiveFolder(folder.resolve("files"), null, 3)) {
      Recording recording = new Recording(files);
      var _ =
          recording.beginAnew(
              Start.Cause.NEW_TIMELINE,
              new Standing(
                  "model",
                  new Timeline(0, 0),
                  RunId.IMPORT,
                  1,
                  List.of(),
                  List.of(),
                  new BitSet(),
                  false));
      var _ = recording.finish(files.addBackup(1, 1, out -> backUp(folder.resolve("first"), out)));
      List<Reading> all = new ArrayList<>(readings);
      servers.forEach(server -> all.add(new Reading(server, server.core().journal().size(), now)));
      for (Reading each : all) {
        List<Change> changes = chained(each);
        if (!changes.isEmpty()) {
          recording.hear(recording.line(), recording.millis(), each.millis);
          var _ = recording.take(recording.line(), new PlainChanges(changes));
          recording.seal();
        }
      }
      recording.hear(recording.line(), recording.millis(), now);
      recording.reached(recording.line(), SITE, new News.Goal(0, now, true, List.of(SITE), false));
      recording.seal();
    }
  }

  private void backUp(Path data, OutputStream out) throws IOException {
    try (DataDirectory directory =
            new DataDirectory(data, "model", DiskLimits.of(Long.MAX_VALUE, 0));
        Folder state = directory.current()) {
      founding.copyTo(DataDirectory.entriesOf(state));
    }
    BackupFile.write(new BackupFile.Manifest("model", "", "", List.of()), data, _ -> out);
  }

  /** The stand-in core does not link a run's changes, and gives an intent its change's USN. */
  private static List<Change> chained(Reading reading) {
    Map<RunId, Long> heads = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    for (Change change : reading.server.core().journal().subList(0, reading.changes)) {
      if (!change.control()) {
        changes.add(
            new Change(
                change.stamp(), heads.getOrDefault(change.origin(), 0L), false, change.payload()));
        heads.put(change.origin(), change.originUsn());
      }
    }
    return changes;
  }

  private static void compare(Sight sight, Path folder, Past then) throws Exception {
    Moment moment = new Moment(folder.resolve("files"), Instant.ofEpochMilli(then.millis));
    Path data = folder.resolve("restored");
    try (BackupFile backup = BackupFile.open(moment.backup())) {
      backup.extractTo(data);
    }
    moment.addTo(data, message -> message, new Undone());
    try (StoredEntries entries = StoredEntries.open(data, folder)) {
      entries.directory().checkpoint(folder.resolve("store"));
    }
    try (Server restored = new Server(folder.resolve("store"), 9);
        Client admin = Client.administrator(restored.address())) {
      restored.setClock(moment.time());
      restored.core().skipApplied();
      restored.finishChores();
      List<Entry> entries = new ArrayList<>(admin.search(Tree.BASE_DN, Client.ANY, "*", "+"));
      entries.addAll(admin.search("cn=config", Client.ANY, "*", "+"));
      Set<String> lines = Sight.without(Sight.LOCAL, sight.uuids().lines(entries));
      Mismatch.requireNone("archive", new Expected(then.view, Handles.ADMIN).faultsOf(lines));
    }
  }
}
