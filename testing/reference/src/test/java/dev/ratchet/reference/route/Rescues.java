package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.recover.BackupEntries;
import dev.ratchet.reconcile.recover.Recoveries;
import dev.ratchet.reconcile.recover.Recovery;
import dev.ratchet.reconcile.undo.AuthorUndo;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.Name;
import dev.ratchet.reference.model.Texts;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Founding;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Server;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.request.Requester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Two ways from the end of a history back to the import: an undo of all of it, and a recovery of
 * the whole base. Each must get there, or say that it has not.
 */
public final class Rescues {
  /** Both commands have rules of their own for these. */
  private static final Set<Attribute> OF_SIGN_IN =
      Set.of(
          Attribute.PASSWORD,
          Attribute.SECRET,
          Attribute.DRIFT,
          Attribute.DISABLED,
          Attribute.LOCKED,
          Attribute.HOURS,
          Attribute.START,
          Attribute.END);

  private Rescues() {}

  public static void undo(Sight sight, Path folder) throws IOException, LDAPException {
    // It takes back only an end that has yet to come.
    boolean mayHaveEnded =
        sight.view().hour > 0 && start().tree.entries().stream().anyMatch(sight.view()::hasHadEnds);
    if (sight.model().hasCrowd()
        || mayHaveEnded
        || !sight.deeds().stream().allMatch(it -> it.step().author().equals(Handles.ADMIN))) {
      return;
    }
    if (undo(sight.server(), Texts.START.toString(), "", folder).isEmpty()) {
      compare("undo", sight, _ -> true);
    }
  }

  /** Takes back the administrator's writes of one step, and says what it has left. */
  public static List<Undoing.Line> undo(Server server, Instant step, Path folder)
      throws IOException {
    return undo(server, step.toString(), step.plusSeconds(1).toString(), folder);
  }

  private static List<Undoing.Line> undo(Server server, String since, String until, Path folder)
      throws IOException {
    List<Undoing.Line> report = new ArrayList<>();
    try (HistoryStore store = new HistoryStore(Files.createTempDirectory(folder, "history"))) {
      History history = new Kept(store, server);
      history.catchUp();
      var request = new Undoing.Request("cn=admin," + Tree.BASE_DN, since, until, true, false);
      new AuthorUndo(request, server.directory(), history, writes(server), () -> true)
          .run(true, report::add);
    }
    return report.stream()
        .filter(it -> it.kind() == Undoing.Kind.PROBLEM || it.kind() == Undoing.Kind.LEFT)
        .toList();
  }

  /** An entry keeps its present name, and entries that were added stay. */
  public static void recover(Sight sight, Founding founding, Path folder)
      throws IOException, LDAPException {
    Server server = sight.server();
    List<String> problems = new ArrayList<>();
    Path copy = founding.copyTo(folder.resolve("backup"));
    try (Directory backup = Directory.open(copy, StoreSettings.forMemory(0))) {
      BackupEntries entries = new BackupEntries(backup);
      new Recovery(entries, new Recoveries(server.directory(), writes(server)), List.of(), false)
          .run(entries.choose(List.of(Tree.BASE_DN), true), it -> problems.add(it.problem()));
    }
    if (problems.stream().allMatch(String::isEmpty)) {
      Predicate<String> judged =
          line ->
              !hasNamed(sight)
                  || (start().tree.isLive(Expected.entryOf(line))
                      && !isOfNames(Expected.attributeOf(line)));
      // An end that came while its member or group was deleted shows until a server has saved that.
      // The membership itself must be over at once.
      String end = Attribute.MEMBER_END.ldapName;
      compare("recover", sight, judged.and(line -> !Expected.attributeOf(line).equals(end)));
      server.finishChores();
      compare("recover", sight, judged);
    }
  }

  private static boolean isOfNames(String attribute) {
    return Set.of("dn", "uid", "cn", "ou", "hasSubordinates", "memberOf", "memberURL")
            .contains(attribute)
        || Attribute.named(attribute).syntax == Attribute.Syntax.ENTRY;
  }

  private static void compare(String route, Sight sight, Predicate<String> judged)
      throws LDAPException {
    var entries = sight.client().search(Tree.BASE_DN, sight.narrow(Client.ANY), "*", "+");
    List<String> faults =
        new Expected(start(), Handles.ADMIN).faultsOf(sight.uuids().lines(entries));
    Mismatch.requireNone(
        route,
        faults.stream()
            .filter(fault -> judged.test(fault.split(" ", 2)[1]) && !isOpen(route, sight, fault))
            .toList());
  }

  /**
   * After a recovery, a value that named no entry stays with whichever entry has taken its name.
   */
  private static boolean isOpen(String route, Sight sight, String fault) {
    String line = fault.split(" ", 2)[1];
    String name = Expected.attributeOf(line);
    if (OF_SIGN_IN.stream().anyMatch(it -> it.ldapName.equals(name))) {
      return true;
    } else if (route.equals("undo")
        || !hasNamed(sight)
        || !isOfNames(name)
        || !line.contains("=")
        || name.equals("dn")
        || name.equals("memberURL")) {
      return false;
    } else if (name.equals("memberOf")) {
      return fault.startsWith("shows");
    }
    return start().tree.isLive(Expected.entryOf(line))
        && start().values(Expected.entryOf(line), Attribute.named(name)).keySet().stream()
            .filter(Name::isOne)
            .anyMatch(
                it -> fault.startsWith("shows") || line.endsWith(start().tree.dn(Name.parse(it))));
  }

  private static boolean hasNamed(Sight sight) {
    return sight.deeds().stream()
        .anyMatch(it -> Set.of("rename", "add").contains(it.step().verb()));
  }

  private static View start() {
    return new Model().view("a");
  }

  private static OperatorWrites writes(Server server) {
    return new OperatorWrites(
        server.security(), server.security().operator(), Requester.STEADFAST, "kim@desk");
  }

  record Kept(HistoryStore store, Server server) implements History {
    @Override
    public synchronized void catchUp() {
      Histories.record(store, server);
    }
  }
}
