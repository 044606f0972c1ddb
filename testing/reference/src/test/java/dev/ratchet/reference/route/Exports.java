package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldif.DuplicateValueBehavior;
import com.unboundid.ldif.LDIFException;
import com.unboundid.ldif.LDIFReader;
import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Codes;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Founding;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Server;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** An export must hold what a search shows, and import to a directory that shows the same. */
public record Exports(Path scratch) implements Route {
  private static final Set<String> DERIVED = Set.of("memberOf", "hasSubordinates");

  @Override
  public void check(Sight sight, Dice dice) throws Exception {
    if (!(dice.oneIn(6) || followsEditOfToken(sight)) || sight.model().hasCrowd()) {
      return;
    }
    Path folder = Files.createTempDirectory(scratch, "export");
    Path ldif = folder.resolve("export.ldif");
    long now = sight.server().core().timeMillis();
    try (OutputStream out = Files.newOutputStream(ldif)) {
      Exporter.write(sight.server().directory(), folder, out, true, now);
    }
    Set<String> searched = modelled(sight, sight.inBase());
    List<Entry> exported = read(ldif);
    Mismatch.requireEqual(
        "export",
        Sight.without(DERIVED, judged(sight.storedLines(sight.inBase()))),
        modelled(sight, exported));
    checkDrifts(sight, sight.uuids().lines(exported));
    if (dice.oneIn(6)) {
      Founding.importInto(folder.resolve("store"), ldif);
      try (Server copy = new Server(folder.resolve("store"), 9);
          Client admin = Client.administrator(copy.address())) {
        copy.setClock(Instant.ofEpochMilli(now));
        var imported = admin.search(Tree.BASE_DN, Client.ANY, "*", "+");
        Mismatch.requireEqual("import", searched, modelled(sight, imported));
      }
    }
  }

  /** Only an export shows whether a drift counts, unless a code is spent on that. */
  private static boolean followsEditOfToken(Sight sight) {
    return sight.deeds().reversed().stream()
        .limit(1)
        .flatMap(deed -> deed.step().edits().stream())
        .anyMatch(
            edit -> edit.attribute() == Attribute.SECRET || edit.attribute() == Attribute.DRIFT);
  }

  /** An export leaves out a drift that no longer counts. */
  private static void checkDrifts(Sight sight, Set<String> exported) {
    for (String person : sight.view().all(Kind.PERSON)) {
      String start = Expected.line(person, Attribute.DRIFT.ldapName, "");
      boolean shown = exported.stream().anyMatch(line -> line.startsWith(start));
      if (new Codes(sight.view(), person).hasDrift() == (shown ? Truth.NO : Truth.YES)) {
        throw new Mismatch("export", (shown ? "shows" : "lacks") + " the drift of " + person);
      }
    }
  }

  private static List<Entry> read(Path ldif) throws IOException, LDIFException {
    List<Entry> entries = new ArrayList<>();
    try (LDIFReader reader = new LDIFReader(ldif.toFile())) {
      reader.setDuplicateValueBehavior(DuplicateValueBehavior.RETAIN);
      for (Entry entry; (entry = reader.readEntry()) != null; ) {
        entries.add(entry);
      }
    }
    return entries.stream().filter(entry -> entry.getDN().endsWith(Tree.BASE_DN)).toList();
  }

  private static Set<String> modelled(Sight sight, List<? extends Entry> entries) {
    return judged(sight.uuids().lines(entries));
  }

  private static Set<String> judged(Set<String> lines) {
    return Sight.without(Set.of(Attribute.DRIFT.ldapName), lines).stream()
        .filter(Expected::isJudged)
        .map(Expected::normal)
        .collect(Collectors.toSet());
  }
}
