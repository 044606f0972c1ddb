package dev.ratchet.admin;

import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.desk.DeskActions;
import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.admin.desk.GroupView;
import dev.ratchet.admin.desk.PlainRefusal;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.history.Query;
import dev.ratchet.reconcile.write.OperatorWrites;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** The paths of the help desk's page, for anyone with a session. */
record DeskRoutes(ServedDirectory served) {
  /** They say what is so now, so each first waits for the other sites' changes. */
  private static final Set<String> CARDS = Set.of("GET /api/desk/person", "GET /api/desk/group");

  Object answer(AdminRequest request) throws IOException {
    AtomicBoolean acted = new AtomicBoolean();
    try {
      served.sessions().requireSession(request);
      return answer(request, acted);
    } catch (HttpRefusal refusal) {
      throw acted.get()
          ? new HttpRefusal(
              409,
              "The outcome is unknown, as this server has just stopped serving. Look again on another.")
          : refusal.code() >= 500 ? PlainRefusal.unavailable() : refusal;
    }
  }

  private Object answer(AdminRequest request, AtomicBoolean acted) throws IOException {
    return served.read(
        request,
        (directory, trail) -> {
          String doubt = CARDS.contains(request.route()) ? served.doubt() : "";
          OperatorWrites writes = served.edit(request);
          DeskView view =
              new DeskView(
                  directory,
                  writes.security(),
                  writes.security().readAccess(writes.caller()).leavingAllIn(trail));
          return switch (request.route()) {
            case "GET /api/desk/accounts" -> view.findAccounts(wanted(request));
            case "GET /api/desk/deleted" -> view.findDeleted(wanted(request));
            case "GET /api/desk/groups" -> view.findGroups(wanted(request));
            case "GET /api/desk/person" -> view.person(request.text("id"), doubt);
            case "GET /api/desk/candidates" -> view.findCandidates(wanted(request));
            case "GET /api/desk/own-groups" ->
                new GroupView(view).findEditable(request.text("text"));
            case "GET /api/desk/group" -> new GroupView(view).group(request.text("id"), doubt);
            case "GET /api/desk/history" -> {
              long id = view.account(request.text("id")).id();
              yield new HistoryRoutes(served)
                  .page(
                      new Query(id, null, 0, Long.MAX_VALUE, request.text("after")),
                      new SeenHistory(directory, served.access(request), trail));
            }
            case "POST /api/desk/action" -> {
              Desk.Done done = new DeskActions(view, writes).take(request.body(Desk.Action.class));
              acted.set(true);
              yield done;
            }
            case "POST /api/desk/removal" -> {
              Desk.Done done =
                  new DeskActions(view, writes).remove(request.body(Desk.Removal.class));
              acted.set(true);
              yield done;
            }
            default -> throw new HttpRefusal(404, "there is no " + request.route());
          };
        });
  }

  private static String wanted(AdminRequest request) {
    if (request.text("text").isBlank()) {
      throw HttpRefusal.badRequest("Say what to find.");
    }
    return request.text("text").strip();
  }
}
