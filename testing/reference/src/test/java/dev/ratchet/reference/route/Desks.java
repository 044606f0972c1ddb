package dev.ratchet.reference.route;

import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.directory.Directory;
import dev.ratchet.history.EventText;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.Query;
import dev.ratchet.history.ShownChange;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.HiddenScopes;
import dev.ratchet.reference.model.Rights;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;

/** What the help desk's page must keep from a person: undeletes, and names in histories. */
record Desks(Sight sight, String person, Path scratch) {
  void check(Dice dice) throws IOException {
    Rights rights = new Rights(sight.view(), person);
    for (String entry : sight.view().tree.deleted()) {
      Step step = Step.parse("%s/%s undelete %s".formatted(sight.name(), person, entry));
      if (rights.allows(step) == Truth.NO && sight.server().undelete(caller(), sight.uuids().of(entry)).saved()) {
        throw new Mismatch("rights", step + " was saved");
      }
    }
    List<String> hidden = new HiddenScopes(sight.view(), person).dns();
    if (!hidden.isEmpty() && !sight.model().hasCrowd() && dice.oneIn(3)) {
      checkHistories(hidden);
    }
  }

  private Caller caller() {
    return sight.server().signIn(person, sight.view(), sight.uuids());
  }

  private void checkHistories(List<String> hidden) throws IOException {
    Directory directory = sight.server().directory();
    ReadAccess access = sight.server().security().readAccess(caller());
    DeskView desk = new DeskView(directory, sight.server().security(), access);
    EventText text = new EventText(directory);
    try (HistoryStore store = new HistoryStore(Files.createTempDirectory(scratch, "desk"))) {
      Histories.record(store, sight.server());
      for (String handle : sight.view().tree.entries()) {
        var entry = directory.get(UUID.fromString(sight.uuids().of(handle)));
        if (access.entry(entry)) {
          Mismatch.requireNone(
              "desk",
              store.page(new Query(entry.id(), null, 0, Long.MAX_VALUE, "")).events().stream()
                  .flatMap(event -> names(desk.seen(text.show(event), entry)))
                  .filter(name -> hidden.stream().anyMatch(scope -> isWithin(name, scope)))
                  .map(name -> "%s sees %s in the history of %s".formatted(person, name, handle))
                  .toList());
        }
      }
    }
  }

  private static Stream<String> names(ShownChange change) {
    return Stream.concat(
        Stream.of(change.author(), change.oldDn(), change.newDn()),
        change.attributes().stream().flatMap(it -> Stream.concat(it.oldValues().stream(), it.newValues().stream())));
  }

  private static boolean isWithin(String name, String scope) {
    return ("," + name).toLowerCase(Locale.ROOT).endsWith("," + scope.toLowerCase(Locale.ROOT));
  }
}
