package dev.ratchet.interop.importing;

import dev.ratchet.directory.load.Loader;
import dev.ratchet.interop.foreign.ImportedPolicies;
import dev.ratchet.interop.foreign.ImportedReadRules;
import dev.ratchet.interop.foreign.Layout;
import dev.ratchet.interop.foreign.OldPolicies;
import dev.ratchet.interop.ldif.BlockReader;
import dev.ratchet.interop.ldif.BlockReader.Block;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifParser;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.interop.ldif.SearchRemarks;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One pass over the file, in which each thread takes a block, parses it and feeds the loader. */
final class ImportPass {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final int PROBLEMS_SHOWN = 20;

  /** A record contradicts the {@link Layout}, which may have been only a guess. */
  static final class WrongLayout extends IOException {
    private static final long serialVersionUID = 1L;

    private final LdifException problem;

    WrongLayout(long line, String message) {
      problem = new LdifException(line, message);
    }

    LdifException problem() {
      return problem;
    }
  }

  private final ImportSettings settings;
  private final Dn base;
  private final Dn administrator;
  private final Layout layout;
  private final SchemaFiles definitions;
  private final GrowingSchema schema;
  private final Consumer<String> progress;
  private final Findings findings = new Findings();
  private final SearchRemarks remarks = new SearchRemarks(findings);
  private final ImportedReadRules rules = new ImportedReadRules();
  private final ImportedPolicies policies;

  private final Set<Dn> configNames = ConcurrentHashMap.newKeySet();
  private final LongAdder entries = new LongAdder();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final long startNanos = System.nanoTime();
  private volatile boolean baseSeen;
  private volatile boolean administratorSeen;

  ImportPass(
      ImportSettings settings,
      Dn base,
      Layout layout,
      SchemaFiles definitions,
      Consumer<String> progress)
      throws IOException {
    this.settings = settings;
    this.base = base;
    this.administrator = base.child(Rdn.of("cn=admin"));
    this.layout = layout;
    this.policies =
        new ImportedPolicies(layout.isOwnExport() ? new OldPolicies() : layout.policies());
    this.schema = new GrowingSchema(definitions.addTo(Schema.standard()));
    this.definitions = definitions;
    this.progress = progress;
  }

  Importer.Result run(BlockReader reader, Queue<Block> aside) throws IOException {
    List<String> made = new ArrayList<>(checkAccessLines());
    try (Loader loader =
        Loader.create(settings.storeDir(), base, schema.current(), settings.threads())) {
      inParallel(reader, aside, loader);
      remarks.checkFinished();
      checkAccess();
      loader.retire(remarks.retiredNumbers().stream().map(number -> number.key()).toList());

      if (!baseSeen) {
        loader.add(base, MadeEntries.base(base), 0);
      }
      if (!administratorSeen) {
        add(loader, administrator, MadeEntries.administrator(), 0);
      }
      if (seconds() > PROGRESS_INTERVAL.toSeconds()) {
        progress.accept(
            "read %,d entries; linking groups and building indexes".formatted(entries.sum()));
      }
      if (!layout.hasOwnRules()) {
        if (settings.ldif() != null) {
          schema.current().types().forEach(rules::defined);
        }
        made.addAll(rules.writeTo(loader, configNames));
        made.addAll(
            policies.writeTo(loader, configNames, settings.strictness().minPasswordLength()));
      }
      return report(loader.finish(schema.current()), made);
    }
  }

  /** Returns a warning for each that the operator has accepted. */
  private List<String> checkAccessLines() throws IOException {
    String problem = ": OpenLDAP's access lines hide something here, and are not carried over. ";
    List<String> places = definitions.access().hiding(base);
    if (!places.isEmpty() && !settings.strictness().acceptOpenAccess()) {
      throw new IOException(
          String.join("; ", places)
              + problem
              + "Pass --accept-open-access to import all the same, and add read rules before users connect");
    }
    return places.stream()
        .map(place -> "WARNING: " + place + problem + "Add a read rule before users connect")
        .toList();
  }

  private void checkAccess() throws IOException {
    List<Long> lines = rules.untranslated();
    if (!lines.isEmpty() && !settings.strictness().acceptOpenAccess()) {
      throw new LdifException(
          lines.getFirst(),
          "this aci%s denies reading in a way that no read rule can, so what it hides would show. Pass --accept-open-access to import all the same, and add read rules before users connect"
              .formatted(lines.size() == 1 ? "" : ", like %,d more,".formatted(lines.size() - 1)));
    }
  }

  private void inParallel(BlockReader reader, Queue<Block> aside, Loader loader)
      throws IOException {
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < settings.threads(); i++) {
      threads.add(
          Thread.ofPlatform()
              .name("import-" + i)
              .daemon()
              .start(() -> work(reader, aside, loader)));
    }
    await(threads, reader);
    throwFirstFailure();
  }

  private void work(BlockReader reader, Queue<Block> aside, Loader loader) {
    try {
      OldRestrictions restrictions = new OldRestrictions(base, layout, findings, rules, policies);
      EntryReader entryReader = new EntryReader(schema, findings, rules, restrictions);
      // Blocks are taken in order and always finished, so the file's first fault is always met.
      while (failures.isEmpty()) {
        Block block = aside.poll();
        block = block != null ? block : reader.next();
        if (block == null) {
          return;
        }
        LdifParser parser = new LdifParser(block, remarks);
        for (LdifRecord record = parser.next(); record != null; record = parser.next()) {
          load(record, entryReader, loader);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      failures.add(e);
    }
  }

  private void load(LdifRecord record, EntryReader entryReader, Loader loader) throws IOException {
    Dn dn = record.dn();
    if (dn.isRoot()) {
      findings.add(record.line(), "dropped the old server's root DSE");
    } else if (dn.equals(Schema.ENTRY)) {
      if (layout.schemaRecords().stream().noneMatch(known -> known.line() == record.line())) {
        throw new WrongLayout(record.line(), "in a pipe, cn=schema must come before the entries");
      }
    } else if (dn.isWithin(base) || dn.isWithin(Layout.CONFIG)) {
      Map<Attr, List<byte[]>> attributes = entryReader.read(record);
      if (attributes != null) {
        add(loader, dn, attributes, record.line());
      }
    } else {
      throw new WrongLayout(
          record.line(),
          Findings.printable(
              "'%s' is not under the base '%s'; a directory has one base, which --base can name"
                  .formatted(dn, base)));
    }
  }

  private void add(Loader loader, Dn dn, Map<Attr, List<byte[]>> attributes, long line)
      throws IOException {
    if (dn.equals(base)) {
      baseSeen = true;
    } else if (dn.isWithin(Layout.CONFIG)) {
      configNames.add(dn);
    }
    if (dn.equals(administrator)) {
      administratorSeen = true;
      MadeEntries.setPassword(attributes, settings.adminPasswordHash());
      if (line > 0) {
        findings.add(line, "made this entry the administrator, with the new password");
      }
    }
    loader.add(dn, attributes, line);
    entries.increment();
  }

  private void await(List<Thread> threads, BlockReader reader) throws IOException {
    Path file = settings.ldif();
    long size = file == null || BlockReader.isCompressed(file) ? 0 : Files.size(file);
    try {
      for (Thread thread : threads) {
        while (!thread.join(PROGRESS_INTERVAL)) {
          progress.accept(
              "read %,d entries%s, %,.0f a second"
                  .formatted(
                      entries.sum(),
                      size == 0 ? "" : " (" + 100 * reader.bytesRead() / size + "%)",
                      entries.sum() / seconds()));
        }
      }
    } catch (InterruptedException e) {
      failures.add(e);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the import was interrupted");
    }
  }

  private void throwFirstFailure() throws IOException {
    switch (failures.stream()
        .min(Comparator.comparingLong(e -> e instanceof LdifException fault ? fault.line() : 0))
        .orElse(null)) {
      case null -> {}
      case IOException e -> throw e;
      case UncheckedIOException e -> throw e.getCause();
      case Throwable e -> throw new IllegalStateException("the import failed: " + e, e);
    }
  }

  private Importer.Result report(Loader.Report report, List<String> made) throws IOException {
    List<Loader.Problem> problems = report.problems();
    if (!problems.isEmpty()) {
      throw new IOException(
          problems.stream()
              .sorted(Comparator.comparingLong(Loader.Problem::line))
              .limit(PROBLEMS_SHOWN)
              .map(problem ->
                  settings.ldif()
                      + ", line "
                      + problem.line()
                      + ": "
                      + Findings.printable(problem.message()))
              .collect(
                  Collectors.joining(
                      "\n", "", problems.size() > PROBLEMS_SHOWN ? "\nand more" : "")));
    }
    definitions.report().forEach(progress);
    findings.report().forEach(progress);
    if (report.danglingMembers() > 0) {
      progress.accept(
          "kept %,d member values that name no entry".formatted(report.danglingMembers()));
    }
    made.forEach(progress);
    long count = entries.sum() + (baseSeen ? 0 : 1);
    progress.accept("imported %,d entries in %.1f s".formatted(count, seconds()));
    return new Importer.Result(base, count);
  }

  private double seconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
