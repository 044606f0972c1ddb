package dev.ratchet.readonly.source;

import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.disk.Folder;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.record.CountedHead;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Position;
import dev.ratchet.schema.Schema;
import dev.ratchet.server.ServingParts;
import dev.ratchet.store.LayerRewrite;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The store's layers without their secrets, for followers that are far behind. Each is written
 * once, and kept while any follower asks for it. For one thread at a time.
 */
final class RedactedLayers implements AutoCloseable {
  private static final int PAGE_BYTES = 2 << 20;
  private static final Duration KEPT_IDLE = Duration.ofMinutes(5);

  private record Ends(long usn, List<CountedHead> heads) {}

  private final ServingParts run;
  private final RedactedJournal journal;
  private final Frontier frontier;
  private final Map<String, LayerRef> written = new HashMap<>();
  private final Map<LayerRef, Set<String>> blanked = new HashMap<>();
  private @Nullable Folder folder;
  private @Nullable Schema redactedBy;
  private long usedNanos;

  RedactedLayers(ServingParts run, RedactedJournal journal, Frontier frontier) {
    this.run = run;
    this.journal = journal;
    this.frontier = frontier;
  }

  Messages.Layers offer(ToLongFunction<RunId> heads) throws IOException {
    Ends now =
        journal.askInTurn(replica -> {
          Vector vector = replica.vector();
          return new Ends(
              replica.ledger().lastUsn(),
              vector.headsSince(0).stream().map(head -> vector.countedHead(head.run())).toList());
        });
    frontier.requireCommon(now.usn);
    try (LayerExchange.Offer offer = run.directory().layers().offer(heads)) {
      SessionToken end = run.handle().sessionToken(offer.lastUsn());
      List<LayerOffer.Layer> originals =
          offer.layers().stream()
              .map(it ->
                  new LayerOffer.Layer(new LayerRef(it.name(), it.crc(), it.bytes()), it.head()))
              .toList();
      if (originals.isEmpty()
          || !new LayerOffer(new Position(end.run(), end.usn()), now.heads, originals)
              .continues(heads)) {
        throw new Refused(
            Refused.Reason.NEEDS_SEED, "its journal and layers lack some of the changes");
      }
      frontier.requireCommon(end.usn());
      Catalog catalog = run.directory().published().catalog();
      keepOnlyFor(catalog.schema());
      List<LayerRef> files = new ArrayList<>();
      LayerHead.Builder all = new LayerHead.Builder();
      for (LayerExchange.Offered layer : offer.layers()) {
        files.add(redacted(layer, catalog));
        all.add(new LayerHead(layer.head().spans(), List.of()));
      }
      Stream<String> names =
          files.stream().flatMap(file -> blanked.getOrDefault(file, Set.of()).stream());
      return new Messages.Layers(end, files, all.build(), names.distinct().toList());
    } finally {
      usedNanos = System.nanoTime();
    }
  }

  /** Its name says what its bytes are, so a follower can go on with it at any source. */
  private LayerRef redacted(LayerExchange.Offered layer, Catalog catalog) throws IOException {
    if (written.get(layer.name()) instanceof LayerRef known) {
      return known;
    }
    makeRoom(layer.bytes());
    Redaction redaction = new Redaction(catalog.schema());
    Map<String, Boolean> sections = new HashMap<>();
    catalog
        .indexes()
        .forEach(index -> sections.put(catalog.section(index), redaction.shows(index)));
    Path draft = file("draft");
    int crc = LayerRewrite.copy(layer.file(), draft, redaction::ofRecord, sections);
    String digits = HexFormat.of().toHexDigits(crc);
    LayerRef made =
        new LayerRef(layer.name().substring(digits.length()) + digits, crc, Files.size(draft));
    Files.move(draft, file(made.name()), StandardCopyOption.REPLACE_EXISTING);
    written.put(layer.name(), made);
    blanked.put(made, redaction.takeBlanked());
    return made;
  }

  /** They must never be what fills a full server's disk. */
  private void makeRoom(long bytes) throws IOException {
    long held = written.values().stream().mapToLong(LayerRef::bytes).sum();
    if (run.directory().published().layers().folder().freeBytes() < 2 * (held + bytes)) {
      close();
      throw Refused.notNow("its disk has no room for redacted layers");
    }
  }

  private Path file(String name) throws IOException {
    if (folder == null) {
      folder = run.stage();
    }
    return folder.path().resolve(name);
  }

  byte[] page(Messages.LayerPlace place) throws IOException {
    keepOnlyFor(run.directory().schema());
    if (!blanked.containsKey(place.layer())) {
      throw Refused.notNow("it has dropped that layer");
    }
    usedNanos = System.nanoTime();
    try (InputStream in = Files.newInputStream(file(place.layer().name()))) {
      in.skipNBytes(place.offset());
      return in.readNBytes(PAGE_BYTES);
    }
  }

  private void keepOnlyFor(Schema schema) {
    if (!schema.equals(redactedBy)) {
      close();
      redactedBy = schema;
    }
  }

  void dropIdle() {
    if (System.nanoTime() - usedNanos > KEPT_IDLE.toNanos()) {
      close();
    }
  }

  @Override
  public void close() {
    written.clear();
    blanked.clear();
    if (folder != null) {
      folder.delete();
      folder = null;
    }
  }
}
