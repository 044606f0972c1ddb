package dev.ratchet.reference.route;

import dev.ratchet.directory.Directory;
import dev.ratchet.history.EventText;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.Query;
import dev.ratchet.history.ShownChange;
import dev.ratchet.model.Change;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Deed;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Name;
import dev.ratchet.reference.model.Texts;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** An entry's history has each request, with its author and the values that it took and gave. */
public record Histories(Path scratch) implements Route {
  @Override
  public void check(Sight sight, Dice dice) throws IOException {
    if (!dice.oneIn(20) || sight.model().hasCrowd()) {
      return;
    }
    Directory directory = sight.server().directory();
    try (HistoryStore store = new HistoryStore(Files.createTempDirectory(scratch, "history"))) {
      record(store, sight.server());
      EventText text = new EventText(directory);
      Tree tree = sight.view().tree;
      for (String entry :
          Stream.concat(tree.entries().stream(), tree.deleted().stream()).toList()) {
        Query query = new Query(text.entry(sight.uuids().of(entry)), null, 0, Long.MAX_VALUE, "");
        List<ShownChange> shown =
            store.page(query).events().reversed().stream()
                .map(text::show)
                .filter(it -> !it.operation().equals("membership") && !it.author().equals("server"))
                .toList();
        check(sight, entry, shown);
      }
    }
  }

  /** Above the stand-in core, an intent has the USN of its change, and so is left out. */
  static void record(HistoryStore store, Server server) {
    List<Change> journal = server.core().journal();
    List<Change> fresh =
        journal.stream().skip(store.bookmark().usn()).filter(it -> !it.control()).toList();
    if (!fresh.isEmpty()) {
      store.record(fresh, journal.size(), server.directory().schema());
    }
  }

  private static void check(Sight sight, String entry, List<ShownChange> shown) {
    List<Deed> deeds = sight.deeds().stream().filter(it -> it.concerns(entry)).toList();
    List<String> verbs =
        deeds.stream().map(deed -> deed.step().verb().replace("undo", "modify")).toList();
    if (verbs.contains("churn")) {
      return;
    } else if (!shown.stream().map(ShownChange::operation).toList().equals(verbs)) {
      throw new Mismatch("history", "of " + entry + " should be " + verbs + ", and is " + shown);
    }
    for (int i = 0; i < deeds.size(); i++) {
      if (deeds.get(i).step().verb().equals("modify")) {
        Mismatch.requireNone("history", faults(sight, deeds.get(i), shown.get(i)));
      }
    }
  }

  private static List<String> faults(Sight sight, Deed deed, ShownChange change) {
    Set<String> shown = new HashSet<>();
    for (ShownChange.Values values : change.attributes()) {
      values.oldValues().forEach(it -> shown.add(line(sight, "took", values.name(), it)));
      values.newValues().forEach(it -> shown.add(line(sight, "gave", values.name(), it)));
      if (values.name().equals("userPassword") && !values.note().equals("secret")) {
        return List.of("shows a password in " + change);
      }
    }
    shown.add(line(sight, "by", "author", change.author()));
    Tree tree = sight.view().tree;
    List<String> due = new ArrayList<>();
    if (tree.isLive(deed.step().author())) {
      due.add(line(sight, "by", "author", tree.dn(deed.step().author())));
    }
    for (Attribute attribute : deed.listedAttributes()) {
      for (boolean gave : List.of(false, true)) {
        deed.values(attribute, gave).stream()
            .filter(it -> attribute.syntax != Attribute.Syntax.ENTRY || isPlain(tree, it))
            .map(it -> Texts.shown(tree, attribute, it))
            .forEach(it -> due.add(line(sight, gave ? "gave" : "took", attribute.ldapName, it)));
      }
    }
    return due.stream()
        .filter(line -> !shown.contains(line))
        .map(line -> "lacks '" + line + "' of '" + deed.step() + "' in " + shown)
        .toList();
  }

  private static boolean isPlain(Tree tree, String reference) {
    return !Name.isOne(reference) && tree.isLive(reference);
  }

  private static String line(Sight sight, String verb, String attribute, String value) {
    return Expected.normal(Expected.line(verb, attribute, sight.uuids().toModel(value)));
  }
}
