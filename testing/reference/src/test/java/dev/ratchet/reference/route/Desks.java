package dev.ratchet.reference.route;

import dev.ratchet.admin.SeenHistory;
import dev.ratchet.directory.Directory;
import dev.ratchet.history.EventText;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.Query;
import dev.ratchet.history.ShownChange;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.HiddenScopes;
import dev.ratchet.reference.model.Rights;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;

/** What the help desk's page must keep from each person: undeletes, and names in histories. */
public final class Desks implements Route {
  private final KeptHistories histories;

  public Desks(Path scratch) {
    histories = new KeptHistories(scratch);
  }

  @Override
  public void check(Sight sight, Dice dice) throws IOException {
    View view = sight.view();
    if (view.all(Kind.ACCESS_RULE).isEmpty() && view.all(Kind.READ_RULE).isEmpty()) {
      return;
    }
    for (String person : view.all(Kind.PERSON)) {
      if (new SignIns(view, person).password().isPresent()) {
        Caller caller = sight.server().signIn(person, view, sight.uuids());
        checkUndeletes(sight, person, caller);
        List<String> hidden = new HiddenScopes(view, person).dns();
        if (!hidden.isEmpty() && !sight.model().hasCrowd()) {
          checkHistories(sight, caller, hidden);
        }
      }
    }
  }

  private static void checkUndeletes(Sight sight, String person, Caller caller) {
    for (String entry : sight.view().tree.deleted()) {
      Step step = Step.parse("%s/%s undelete %s".formatted(sight.name(), person, entry));
      if (new Rights(sight.view(), person).allows(step) == Truth.NO
          && sight.server().undelete(caller, sight.uuids().of(entry)).saved()) {
        throw new Mismatch("rights", step + " was saved");
      }
    }
  }

  private void checkHistories(Sight sight, Caller caller, List<String> hidden) throws IOException {
    Directory directory = sight.server().directory();
    ReadAccess access = sight.server().security().readAccess(caller);
    SeenHistory desk = new SeenHistory(directory, access, access.trail());
    EventText text = new EventText(directory);
    HistoryStore store = histories.of(sight);
    Histories.record(store, sight.server());
    for (String handle : sight.view().tree.entries()) {
      var entry = directory.get(UUID.fromString(sight.uuids().of(handle)));
      if (access.entry(entry)) {
        Mismatch.requireNone(
            "desk",
            store.page(new Query(entry.id(), null, 0, Long.MAX_VALUE, "")).events().stream()
                .flatMap(event -> desk.of(event, text, true).stream())
                .flatMap(Desks::names)
                .filter(name -> hidden.stream().anyMatch(scope -> isWithin(name, scope)))
                .map(name -> "shows %s in the history of %s".formatted(name, handle))
                .toList());
      }
    }
  }

  private static Stream<String> names(ShownChange change) {
    return Stream.concat(
        Stream.of(change.author(), change.oldDn(), change.newDn()),
        change.attributes().stream()
            .flatMap(it -> Stream.concat(it.oldValues().stream(), it.newValues().stream())));
  }

  private static boolean isWithin(String name, String scope) {
    return ("," + name).toLowerCase(Locale.ROOT).endsWith("," + scope.toLowerCase(Locale.ROOT));
  }

  @Override
  public void close() {
    histories.close();
  }
}
