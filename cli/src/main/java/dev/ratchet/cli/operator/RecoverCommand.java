package dev.ratchet.cli.operator;

import dev.ratchet.admin.BackupFile;
import dev.ratchet.admin.StoredEntries;
import dev.ratchet.admin.api.Undo.CopiedValues;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.admin.api.Undo.EntryOutcome;
import dev.ratchet.admin.api.Undo.EntryOutcomes;
import dev.ratchet.admin.api.Undo.Recovery;
import dev.ratchet.admin.api.Wording;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.security.RuleLimit;
import dev.ratchet.security.UnboundMembers;
import dev.ratchet.server.Credentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet recover}. */
@Command(
    name = "recover",
    description = "Put chosen entries or attributes from a backup back into the running cluster.")
public final class RecoverCommand implements Callable<Integer> {
  private enum Pass {
    UNDELETING,
    ADDING,
    /** Only this one reports problems. */
    LAST
  }

  @Mixin OneServer server = new OneServer();

  @Parameters(
      index = "0",
      paramLabel = "FILE",
      description = "The backup. It is unpacked in $TMPDIR for the time.")
  Path backup = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "DN",
      description = "The entries, by the names that they have in the backup.")
  List<String> names = List.of();

  @Option(names = "--subtree", description = "Also the entries below them.")
  boolean subtree;

  @Option(
      names = "--attribute",
      paramLabel = "NAME",
      split = ",",
      description =
          "Only these attributes. A live entry's password and locks are set only if named.")
  List<String> attributes = List.of();

  @Option(names = "--dry-run", description = "List what would change, and write nothing.")
  boolean dryRun;

  private final OutcomeReport report = new OutcomeReport();
  private final Set<Long> chosen = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    ClusterOptions.Connection connection = server.target.connect();
    OneServer.Session session =
        new OneServer.Session(connection.client(), connection.server(server.name));
    try (Scratch scratch = new Scratch()) {
      Path unpacked = scratch.folder;
      try (BackupFile source = BackupFile.open(backup)) {
        String cluster = Credentials.load(connection.credentials()).clusterId().toString();
        if (!source.manifest().cluster().equals(cluster)) {
          throw new IOException(backup + " is a backup of another cluster");
        }
        source.extractTo(unpacked);
      }
      try (StoredEntries entries = StoredEntries.open(unpacked, unpacked)) {
        if (!entries.isWhole()) {
          throw new IOException(backup + " is damaged: its journal is not whole");
        }
        Directory old = entries.directory();
        List<Long> ids = chosen(old);
        chosen.addAll(ids);
        recover(session, old, ids);
      }
    }
    return report.finish(dryRun);
  }

  /**
   * An entry may have been deleted from below one that comes later in the backup, so it is added
   * again only once no more can be undeleted. One that came back may be named by an earlier one, in
   * the backup or only in the cluster, so all are compared once more.
   */
  private void recover(OneServer.Session session, Directory old, List<Long> ids)
      throws IOException {
    if (!dryRun) {
      List<Long> left = send(session, old, ids, Pass.UNDELETING);
      for (int before = ids.size(); left.size() < before; ) {
        before = left.size();
        left = send(session, old, left, Pass.UNDELETING);
      }
      send(session, old, left, Pass.ADDING);
    }
    send(session, old, ids, Pass.LAST);
  }

  /** Parents first. Every name is checked before anything is written. */
  private List<Long> chosen(Directory old) throws IOException {
    Map<Long, Integer> depths = new HashMap<>();
    for (String name : names) {
      if (!(Dn.parseOrNull(name) instanceof Dn dn && old.get(dn) instanceof Entry top)) {
        throw new IOException("the backup has no entry " + Wording.safe(name));
      }
      Cursor cursor =
          old.search(top, subtree ? Scope.SUBTREE : Scope.BASE, Filter.Constant.TRUE, Access.ALL);
      while (!cursor.done()) {
        if (cursor.next() instanceof Entry entry && entry.id() != EntryId.LOST_AND_FOUND) {
          depths.put(entry.id(), entry.dn().size());
        }
      }
    }
    return depths.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the entries whose problems have not been reported. */
  private List<Long> send(OneServer.Session session, Directory old, List<Long> ids, Pass pass)
      throws IOException {
    List<Long> again = new ArrayList<>();
    CopyBatch batch = new CopyBatch();
    for (int next = 0; next < ids.size(); ) {
      if (batch.add(copy(old, ids.get(next++))) || next == ids.size()) {
        Recovery request = new Recovery(batch.take(), attributes, dryRun, pass == Pass.UNDELETING);
        List<EntryOutcome> outcomes =
            session.post("recover", request, EntryOutcomes.class).outcomes();
        for (int i = 0; i < outcomes.size(); i++) {
          if (pass == Pass.LAST || outcomes.get(i).problem().isEmpty()) {
            report.add(outcomes.get(i));
          } else {
            report.add(new EntryOutcome(outcomes.get(i).dn(), outcomes.get(i).done(), ""));
            again.add(request.entries().get(i).id());
          }
        }
      }
    }
    return again;
  }

  private EntryCopy copy(Directory old, long id) {
    Entry entry = Objects.requireNonNull(old.get(id));
    List<CopiedValues> copied = new ArrayList<>();
    NameResolver resolver = new NameResolver(new EntryFinder(old.published()));
    Set<ByteBuffer> unbound =
        UnboundMembers.of(entry, old).stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    for (Attribute attribute : entry.writtenAttributes()) {
      AttributeType type = attribute.attr().type();
      List<byte[]> plain = new ArrayList<>();
      List<String> uuids = new ArrayList<>();
      List<String> late = new ArrayList<>();
      List<byte[]> values = new ArrayList<>(attribute.values());
      if (type.equals(Types.RULE_SCOPE)) {
        // The mark of a deleted scope stands for an entry that may be back by now.
        for (Referent scope : entry.named(attribute.attr()).referents()) {
          if (new RecycleBin(old).get(resolver.idOf(scope.stored())) instanceof Item kept) {
            uuids.add(kept.uuid().toString());
            values.removeIf(value -> Arrays.equals(value, scope.shown()));
          }
        }
      }
      boolean refers = type.holdsNames() && !type.operational();
      for (byte[] value : values) {
        if (refers
            && Dn.parseOrNull(value) instanceof Dn dn
            && old.get(dn) instanceof Entry named) {
          uuids.add(named.uuid().toString());
          if (unbound.contains(ByteBuffer.wrap(value))) {
            late.add(named.uuid().toString());
          }
        } else {
          plain.add(value);
        }
      }
      CopiedValues all = CopiedValues.of(attribute.attr().name(), plain, uuids, late);
      copied.add(refers ? all.waitingAs(resolver::bind) : all);
    }
    for (RuleLimit limit : RuleLimit.values()) {
      if (limit.isLost(entry)) {
        copied.add(CopiedValues.of(limit.attr().name(), List.of(limit.nothing())));
      }
    }
    String parent = old.get(entry.parentId()) instanceof Entry above ? above.uuid().toString() : "";
    return new EntryCopy(
        id,
        entry.uuid().toString(),
        entry.dn().toString(),
        parent,
        copied,
        entry.row().createdSeconds(),
        chosen.contains(entry.parentId()));
  }
}
