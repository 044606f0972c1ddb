package dev.ratchet.reference.play;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPRequest;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import com.unboundid.ldap.sdk.unboundidds.OneTimePassword;
import dev.ratchet.model.Stamp;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Deed;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.model.Texts;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.route.Accounts;
import dev.ratchet.reference.route.Archives;
import dev.ratchet.reference.route.ChangeLogs;
import dev.ratchet.reference.route.Desks;
import dev.ratchet.reference.route.Exports;
import dev.ratchet.reference.route.Feeds;
import dev.ratchet.reference.route.Filters;
import dev.ratchet.reference.route.Histories;
import dev.ratchet.reference.route.Names;
import dev.ratchet.reference.route.Polls;
import dev.ratchet.reference.route.ReadOnlyCopy;
import dev.ratchet.reference.route.Readers;
import dev.ratchet.reference.route.Rescues;
import dev.ratchet.reference.route.Route;
import dev.ratchet.reference.route.Sessions;
import dev.ratchet.reference.route.Sight;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Crowds;
import dev.ratchet.reference.server.Founding;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Requests;
import dev.ratchet.reference.server.Server;
import dev.ratchet.reference.server.Uuids;
import dev.ratchet.write.request.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;

/** One history, played once on fresh servers. */
final class Play implements AutoCloseable {
  /** Longer than any server leaves a chore to another. */
  private static final Duration STEP = Duration.ofSeconds(5);

  /** All of a server's changes, with those that servers made of their own accord, in one hour. */
  private record Journal(Set<Stamp> changes, int hour) {}

  private final Model model = new Model();
  private final Map<Journal, Set<String>> shownWith = new HashMap<>();
  private final Changes changes = new Changes();
  private final Uuids uuids = new Uuids();
  private final Map<String, Server> servers = new LinkedHashMap<>();
  private final Map<String, Client> admins = new HashMap<>();
  private final Founding founding;
  private final Path folder;
  private final Style style;
  private final Map<Model.Position, Set<String>> agreed;
  private final List<Route> routes;
  private Instant now = Texts.START;
  private boolean held;
  private boolean churned;
  private int stepsDone;

  /** {@code agreed} has what servers showed before, also in other plays of the history. */
  Play(Founding founding, Path folder, Style style, Map<Model.Position, Set<String>> agreed)
      throws IOException, LDAPException {
    this.founding = founding;
    this.folder = folder;
    this.style = style;
    this.agreed = agreed;
    routes =
        List.of(
            new Filters(true),
            new Polls(),
            new Feeds(),
            new Exports(folder),
            new Readers(),
            new Desks(folder),
            new Names(),
            new Sessions(),
            new Accounts(),
            new Histories(folder),
            new ChangeLogs(folder),
            new Archives(founding, folder, servers.values()),
            new ReadOnlyCopy(new Server(founding.copyTo(folder.resolve("copy")), 8)));
  }

  /** Not in the constructor, where a failure would leave the servers running. */
  private void start() throws IOException, LDAPException {
    for (String name : Model.SERVERS) {
      servers.put(name, new Server(founding.copyTo(folder.resolve(name)), servers.size() + 1));
      admins.put(name, Client.administrator(servers.get(name).address()));
    }
    Tree tree = model.view("a").tree;
    for (String entry : tree.entries()) {
      learn("a", entry, tree.dn(entry));
    }
  }

  void run(List<Step> history) throws Exception {
    start();
    List<Step> steps = new ArrayList<>(history);
    steps.addAll(Model.HEAL);
    for (; stepsDone < steps.size(); stepsDone++) {
      Step step = steps.get(stepsDone);
      take(step, stepsDone + 1 < steps.size() ? steps.get(stepsDone + 1) : step);
    }
    Server last = servers.get("c");
    last.setClock(now.plus(STEP));
    Sight end = new Sight("c", last, admins.get("c"), model, uuids, List.of());
    if (style.number() % 2 == 0) {
      Rescues.undo(end, folder);
    } else {
      Rescues.recover(end, founding, folder);
    }
  }

  int stepsDone() {
    return stepsDone;
  }

  private void take(Step step, Step next) throws Exception {
    Server server = servers.get(step.server());
    View before = model.view(step.server());
    List<Deed> known = model.deeds(step.server());
    OptionalInt expected = model.take(step);
    Instant hour = Texts.START.plus(Duration.ofHours(model.view(step.server()).hour));
    now = (hour.isAfter(now) ? hour : now).plus(STEP);
    servers.values().forEach(each -> each.setClock(now));
    if (style.removesPeers()) {
      servers.get("a").removePeers();
    }
    switch (step.verb()) {
      case "wait" -> {}
      case "pull" -> {
        if (style.looksHalfway(step)) {
          checkHalfway(step, known);
        }
        boolean mayHold = next.server().equals(step.server()) && mayPrecede(before, next);
        held = style.pull(step, server, servers.get(step.subject()), mayHold);
      }
      default -> {
        int length = server.core().journal().size();
        if (expected.isPresent()) {
          request(step, before, known, expected.getAsInt());
        }
        if (model.deeds(step.server()).size() > known.size()) {
          changes.note(model.deeds(step.server()).getLast(), server, length);
        }
        held = false;
        server.core().release();
      }
    }
    if (!held) {
      if (step.verb().equals("pull")) {
        Server.answerRollCalls(servers.values());
      }
      server.finishChores();
      servers.forEach((name, other) -> {
        if (other != server && style.hasTurn(step, name)) {
          other.finishChores();
        }
      });
      churned |= step.verb().equals("churn");
      if (churned && Set.of("churn", "pull").contains(step.verb())) {
        // Until they are folded, each read would go over all the removals.
        server.directory().tidy();
      }
      if (style.tend(step, server)) {
        admins.put(step.server(), Client.administrator(server.address())).close();
      }
      check(step);
    }
  }

  /** A delete that takes several changes must show whole after the first. */
  private void checkHalfway(Step pull, List<Deed> known) throws LDAPException {
    Server server = servers.get(pull.server());
    for (Deed deed : model.deeds(pull.server())) {
      if (!known.contains(deed) && changes.isDeleteInSteps(deed)) {
        server.pullUpTo(servers.get(pull.subject()), changes.first(deed));
        Mismatch.requireNone(
            "halfway",
            admins
                .get(pull.server())
                .search(Tree.BASE_DN, Crowds.leftOut(model, Client.ANY), "entryUUID")
                .stream()
                .map(uuids::handle)
                .filter(deed::concerns)
                .map("shows "::concat)
                .toList());
        server.core().release();
      }
    }
  }

  /** Whether a request must do the same while the last pull is journaled and does not show yet. */
  private boolean mayPrecede(View shown, Step request) {
    View coming = model.view(request.server());
    boolean mayNameLoser =
        !request.edits().isEmpty() && coming.tree.entries().stream().anyMatch(coming.tree::isLoser);
    return Set.of("add", "modify", "rename", "delete").contains(request.verb())
        && request.author().equals(Handles.ADMIN)
        && coming.configuration() == shown.configuration()
        && !mayNameLoser;
  }

  private void request(Step step, View view, List<Deed> known, int expected) throws Exception {
    Server server = servers.get(step.server());
    Requests requests = new Requests(view.tree, uuids);
    Callable<LDAPResult> send =
        () ->
            switch (step.verb()) {
              case "bind" -> bind(step, view, requests);
              case "churn" -> churn(step, requests.dn(step.subject()));
              case "undelete" -> undelete(step, view);
              case "undo" -> undo(step, known);
              default -> update(step, view, requests.update(step));
            };
    LDAPResult result = held ? sendBehindTail(step, send) : send.call();
    if (result.getResultCode().intValue() != expected) {
      throw new Mismatch(
          "result " + result.getResultCode(), "expected " + expected + ". " + result);
    }
    if (step.verb().equals("add") && expected == 0) {
      learn(step.server(), step.subject(), requests.newDn(step));
      if (Handles.Kind.CROWD.has(step.subject())) {
        int count = Integer.parseInt(step.words().getLast());
        Crowds.addBeside(server, requests.newDn(step), count);
      }
    }
  }

  /** A refusal may go by what the server showed without the held changes, so it is sent again. */
  private LDAPResult sendBehindTail(Step step, Callable<LDAPResult> send) throws Exception {
    Server server = servers.get(step.server());
    long checks = server.core().checks();
    FutureTask<LDAPResult> answer = new FutureTask<>(send);
    Thread.ofPlatform().start(answer);
    while (!answer.isDone() && server.core().checks() == checks) {
      LockSupport.parkNanos(50_000);
    }
    server.core().release();
    return answer.get().getResultCode().equals(ResultCode.SUCCESS) ? answer.get() : send.call();
  }

  private LDAPResult update(Step step, View view, LDAPRequest request) throws LDAPException {
    if (step.author().equals(Handles.ADMIN)) {
      return admins.get(step.server()).send(request);
    }
    try (Client client = Client.as(step.author(), view, uuids, servers.get(step.server()))) {
      return client.send(request);
    }
  }

  private LDAPResult bind(Step step, View view, Requests requests) throws LDAPException {
    String typed = step.words().get(1);
    if (step.words().size() > 2) {
      String secret =
          view.values(step.subject(), Attribute.SECRET).keySet().stream().findAny().orElse("none");
      long time = now.plusSeconds(30L * Integer.parseInt(step.words().get(2))).toEpochMilli();
      typed += OneTimePassword.totp(secret.getBytes(UTF_8), time, 30, 6);
    }
    try (Client client = new Client(servers.get(step.server()).address())) {
      return client.send(new SimpleBindRequest(requests.dn(step.subject()), typed));
    }
  }

  private LDAPResult churn(Step step, String dn) throws LDAPException {
    if (step.says("hoard")) {
      Crowds.hoard(servers.get(step.server()), dn, Integer.parseInt(step.words().getLast()));
    } else {
      Crowds.churn(servers.get(step.server()), dn);
    }
    return new LDAPResult(0, ResultCode.SUCCESS);
  }

  private LDAPResult undelete(Step step, View view) {
    Server server = servers.get(step.server());
    WriteResult result =
        server.undelete(server.signIn(step.author(), view, uuids), uuids.of(step.subject()));
    return new LDAPException(result.code(), result.message()).toLDAPResult();
  }

  private LDAPResult undo(Step step, List<Deed> known) throws IOException {
    Deed last = known.stream().filter(deed -> deed.concerns(step.subject())).toList().getLast();
    Mismatch.requireNone(
        "undo",
        Rescues.undo(servers.get(step.server()), changes.time(last), folder).stream()
            .filter(line -> line.kind() == Undoing.Kind.PROBLEM)
            .map(Object::toString)
            .toList());
    return new LDAPResult(0, ResultCode.SUCCESS);
  }

  private void learn(String server, String handle, String dn) throws LDAPException {
    Entry entry = admins.get(server).connection.getEntry(dn, "entryUUID");
    if (entry == null) {
      throw new Mismatch("add", "the new entry is not at " + dn);
    }
    uuids.learn(handle, entry.getAttributeValue("entryUUID"));
  }

  private void check(Step step) throws Exception {
    String name = step.server();
    Client admin = admins.get(name);
    List<Entry> entries =
        new ArrayList<>(admin.search(Tree.BASE_DN, Crowds.leftOut(model, Client.ANY), "*", "+"));
    entries.addAll(admin.search("cn=config", Client.ANY, "*", "+"));
    Set<String> lines = Sight.without(Sight.LOCAL, uuids.lines(entries));
    Mismatch.requireNone("search", new Expected(model.view(name), Handles.ADMIN).faultsOf(lines));
    requireAgreement(name, lines);
    Sight sight = new Sight(name, servers.get(name), admin, model, uuids, entries);
    for (Route route : routes) {
      Dice dice = style.dice(step, route.getClass().getSimpleName());
      if (style.number() == 0 || dice.oneIn(3)) {
        route.check(sight, dice);
      }
    }
  }

  private void requireAgreement(String name, Set<String> lines) {
    View view = model.view(name);
    Journal journal = new Journal(servers.get(name).stamps(), view.hour);
    Mismatch.requireEqual("agreement", shownWith.computeIfAbsent(journal, _ -> lines), lines);
    Set<String> decided = new LinkedHashSet<>(lines);
    view.lingeringEnds().forEach(decided::remove);
    Mismatch.requireEqual(
        "agreement", agreed.computeIfAbsent(model.position(name), _ -> decided), decided);
  }

  @Override
  public void close() {
    routes.forEach(Route::close);
    admins.values().forEach(Client::close);
    servers.values().forEach(Server::close);
  }
}
