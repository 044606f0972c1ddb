package dev.ratchet.admin;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Change;
import dev.ratchet.admin.api.Messages.CommandSignIn;
import dev.ratchet.admin.api.Messages.Ids;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.Messages.Positions;
import dev.ratchet.admin.api.Messages.Settlement;
import dev.ratchet.admin.api.Messages.SignIn;
import dev.ratchet.admin.api.Messages.Ticket;
import dev.ratchet.admin.api.Messages.Voucher;
import dev.ratchet.admin.api.RevertRehearsal;
import dev.ratchet.admin.certificate.Issuer;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.Rotation;
import dev.ratchet.admin.client.Survey;
import dev.ratchet.admin.console.AdminSessions;
import dev.ratchet.admin.console.Browser;
import dev.ratchet.admin.console.CommandAudit;
import dev.ratchet.admin.console.CommandTickets;
import dev.ratchet.admin.console.ConflictList;
import dev.ratchet.admin.console.Console;
import dev.ratchet.admin.console.Edits;
import dev.ratchet.admin.console.Guarantors;
import dev.ratchet.admin.copy.ArchiveHearing;
import dev.ratchet.admin.copy.ArchiveSupply;
import dev.ratchet.admin.copy.Copies;
import dev.ratchet.admin.copy.CopySource;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.AdminResponse;
import dev.ratchet.admin.http.HttpPort;
import dev.ratchet.admin.http.HttpPort.Lane;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.http.Reply;
import dev.ratchet.admin.status.BackgroundComparison;
import dev.ratchet.admin.status.Digests;
import dev.ratchet.admin.status.Metrics;
import dev.ratchet.admin.status.ReadinessCheck;
import dev.ratchet.admin.status.ReplicaOrders;
import dev.ratchet.admin.status.ReplicaPositions;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.admin.status.SafeguardMarks;
import dev.ratchet.model.MalformedException;
import dev.ratchet.reconcile.api.Refusal;
import dev.ratchet.reconcile.api.Undo;
import dev.ratchet.reconcile.plan.UndeletePlan;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Server;
import dev.ratchet.store.StoreClosedException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Every path of the admin interface, grouped by who may call it. */
final class Routes implements HttpPort.Handler {
  private static final long SURVEY_LIFE_MILLIS = 1000;

  private final Server server;
  private final MaintenanceClaim maintenance = new MaintenanceClaim();
  private final Digests digests = Digests.ofWholeEntries();
  private final Digests redacted = Digests.withoutSecrets();
  private final Replicas replicas;
  private final ReplicaOrders orders;
  private final ReplicaPositions positions;
  private final ReadinessCheck readiness;
  private final BackgroundComparison watch;
  private final AdminClient client;
  private final AdminSessions sessions;
  private final CommandAudit audit;
  private final CommandTickets tickets;
  private final CommandGate gate;
  private final ServedDirectory served;
  private @Nullable ClusterReport survey;

  Routes(
      Server server,
      Replicas replicas,
      ReadinessCheck readiness,
      BackgroundComparison watch,
      AdminClient client) {
    this.server = server;
    this.replicas = replicas;
    this.orders = new ReplicaOrders(server, replicas);
    this.positions = new ReplicaPositions(replicas);
    this.readiness = readiness;
    this.watch = watch;
    this.client = client;
    Guarantors guarantors = new Guarantors(replicas, client);
    this.audit = new CommandAudit(server);
    this.tickets = new CommandTickets(server, replicas, guarantors, audit);
    this.sessions = new AdminSessions(server, replicas, guarantors, tickets);
    this.gate = new CommandGate(sessions, tickets, audit);
    this.served = new ServedDirectory(server, replicas, sessions);
  }

  @Override
  public Lane lane(AdminRequest head) {
    return switch (head.route()) {
      case "GET /live" -> Lane.INSTANT;
      case "GET /ready" -> asksForWrites(head) ? Lane.READINESS : Lane.INSTANT;
      case "POST /api/sign-in", "POST /api/command/sign-in" -> Lane.SIGN_IN;
      default ->
          new ArchiveHearing(server, replicas).admits(head)
              ? Lane.ADMINISTRATOR
              : sessions.lane(head);
    };
  }

  @Override
  public String administrator(AdminRequest head) {
    return gate.administrator(head);
  }

  @Override
  public void handle(AdminRequest request, AdminResponse response) {
    try {
      response.send(
          switch (forAnyone(request.route(), request)) {
            case Reply ready -> ready;
            case byte[] bytes -> Reply.bytes(200, Reply.BINARY, bytes);
            case Object value when request.client().savedAlone().get() ->
                Reply.json(200, value).withHeader(ClusterAccess.SAVED_ALONE_HEADER, "yes");
            case Object value -> Reply.json(200, value);
          });
    } catch (HttpRefusal e) {
      fail(response, e.code(), e);
    } catch (Refusal e) {
      fail(response, HttpRefusal.of(e).code(), e);
    } catch (IllegalArgumentException | MalformedException e) {
      fail(response, 400, e);
    } catch (JacksonException e) {
      response.fail(400, "the request is not JSON of the expected form");
    } catch (StoreClosedException | IOException e) {
      fail(response, 503, e);
    } catch (RuntimeException e) {
      System.getLogger(Routes.class.getName())
          .log(Level.ERROR, "the admin request " + request.path() + " failed", e);
      fail(response, 500, e);
    }
  }

  private static void fail(AdminResponse response, int code, Exception e) {
    response.fail(code, Objects.requireNonNullElse(e.getMessage(), e.toString()));
  }

  private static boolean asksForWrites(AdminRequest request) {
    return request.text("for").equals("writes");
  }

  private Object forAnyone(String route, AdminRequest request) throws IOException {
    return switch (route) {
      case "GET /live" -> Reply.text(200, "alive\n");
      case "GET /ready" -> readiness(asksForWrites(request));
      case "GET /metrics" ->
          Reply.text(
              200, Metrics.scrape(server, replicas, readiness, watch, audit.commandsWithSecret()));
      case "POST /api/sign-in" -> sessions.signIn(request);
      case "POST /api/command/sign-in" ->
          tickets.signIn(request.body(CommandSignIn.class), request.client().address());
      case "POST /api/sign-out" -> {
        sessions.signOut(request);
        yield new Note("Signed out.");
      }
      case "POST /api/archive/secret" -> new ArchiveHearing(server, replicas).grant(request);
      case String _ when new ArchiveHearing(server, replicas).admits(request) ->
          new ArchiveHearing(server, replicas).answer(request);
      case String _ when route.contains(" /api/desk/") ->
          gate.pass(request, () -> new DeskRoutes(served).answer(request));
      default ->
          route.contains(" /api/")
              ? gate.pass(request, () -> forAdministrators(route, request))
              : Console.file(request.path());
    };
  }

  private Object forAdministrators(String route, AdminRequest request) throws IOException {
    sessions.requireAdministrator(request);
    if (route.equals("POST /api/names") && !request.ticket().isEmpty()) {
      // A person is told only the names that she could read here.
      return served.readAsItStands(directory -> {
        ReadAccess access = served.access(request);
        try (ReadLines lines = served.readLines(request, directory)) {
          return Digests.names(
              directory,
              request.body(Ids.class),
              entry -> {
                boolean shown = access.entry(entry);
                if (shown) {
                  lines.trail().sends(entry);
                }
                return shown;
              });
        }
      });
    }
    if (new ReadOnlyRoutes(served).passOn(request, redacted).orElse(null)
        instanceof byte[] answer) {
      return answer;
    }
    return switch (route) {
      case "GET /api/status" -> replicas.report(readiness.obstacle(), served.names(request));
      case "GET /api/roster" -> replicas.roster();
      case "GET /api/events" -> replicas.events();
      case "GET /api/cluster" -> survey();
      case "GET /api/entry" ->
          served.read(
              request,
              (directory, trail) -> new Browser(directory, trail).entry(request.text("dn")));
      case "GET /api/find" ->
          served.read(
              request,
              (directory, trail) ->
                  new Browser(directory, trail).find(request.text("text"), request.page()));
      case "GET /api/children" ->
          served.read(
              request,
              (directory, trail) ->
                  new Browser(directory, trail).children(request.text("dn"), request.page()));
      case "GET /api/values" ->
          served.read(
              request,
              (directory, trail) ->
                  new Browser(directory, trail)
                      .values(request.text("dn"), request.text("attribute"), request.page()));
      case "GET /api/history" -> new HistoryRoutes(served).page(request);
      case "GET /api/conflicts" ->
          served.read(request, (directory, trail) -> new ConflictList(directory).describe(trail));
      case "GET /api/deleted" ->
          served.read(
              request,
              (directory, trail) ->
                  named(
                      new Undeletes(directory)
                          .list(
                              request.text("under"),
                              request.text("since"),
                              request.number("limit")),
                      trail));
      case "GET /api/undeletion" ->
          served.read(
              request,
              (directory, trail) ->
                  UndeletePlan.of(
                      named(
                          new Undeletes(directory)
                              .plan(
                                  request.text("entry"),
                                  request.text("subtree").equals("yes"),
                                  request.text("since")),
                          trail),
                      directory));
      case "POST /api/undelete" ->
          served.read(directory ->
              new Undeletes(directory)
                  .undelete(request.body(Undo.DeletedEntries.class), served.writes(request)));
      case "POST /api/settle" ->
          served.read(directory ->
              new Edits(directory, served.writes(request)).settle(request.body(Settlement.class)));
      case "POST /api/change" ->
          served.read(directory ->
              new Edits(directory, served.edit(request))
                  .change(request.body(Change.class), request.text("first-use").equals("yes")));
      default -> forCommands(route, request);
    };
  }

  private static Undo.DeletedEntries named(Undo.DeletedEntries deleted, ReadTrail trail) {
    deleted.entries().forEach(_ -> trail.sends(null));
    return deleted;
  }

  private Object forCommands(String route, AdminRequest request) throws IOException {
    sessions.requireCommand(request);
    if (new ReconcileRoutes(served).answer(request) instanceof Object answer) {
      return answer;
    }
    return switch (route) {
      case "GET /api/history/keepers" -> new HistoryRoutes(served).keepers();
      case "GET /api/history/progress" -> new HistoryRoutes(served).progress();
      case "POST /api/undo" -> new HistoryRoutes(served).undo(request);
      case "GET /api/settings" -> new SettingRoutes(served).list();
      case "POST /api/settings" -> new SettingRoutes(served).change(request);
      case "GET /api/read-only" -> new ReadOnlyRoutes(served).list(served.names(request));
      case "POST /api/read-only" -> new ReadOnlyRoutes(served).enrol(request);
      case "GET /api/removed" -> orders.removed();
      case "POST /api/readmit" ->
          orders.readmit(
              request.text("server"),
              request.text("accept-loss").equals("yes"),
              served.names(request));
      case "POST /api/reopen" -> orders.reopen(!request.text("chosen").isEmpty());
      case "POST /api/revert-rehearsal" ->
          orders.rehearseRevert(request.body(RevertRehearsal.Plan.class));
      case "POST /api/save-alone" -> orders.saveAlone();
      case "POST /api/gone" -> declareGone(request);
      case "POST /api/open-for-reads" -> {
        Note note = orders.openForReads();
        readiness.openedForReads();
        yield note;
      }
      case "POST /api/maintenance" ->
          new Note(maintenance.take(request.text("run"), System.nanoTime()));
      case "POST /api/maintenance/end" -> new Note(maintenance.giveBack(request.text("run")));
      case "POST /api/drain" ->
          orders.drain(
              request.text("withdraw").isEmpty()
                  ? drain -> drain.advanceTo(Drain.Stage.valueOf(request.text("stage")))
                  : Drain::withdraw);
      case "POST /api/voucher" -> sessions.open(request.body(SignIn.class), request.text("client"));
      case "POST /api/voucher/check" -> sessions.check(request.body(Voucher.class));
      case "POST /api/voucher/command" ->
          tickets.signInHere(request.body(CommandSignIn.class), request.text("client"));
      case "POST /api/voucher/ticket" -> tickets.judgeHere(request.body(Ticket.class));
      case "POST /api/command/failed" -> new Note("Noted.");
      case "POST /api/secret/after-removal" ->
          new SecretRoutes(server)
              .replaceAfterRemoval(request, client, replicas.self(), orders.removed());
      case "POST /api/secret/replace" ->
          new SecretRoutes(server).replace(request, client, replicas.self());
      case "POST /api/certificate" ->
          new Issuer(server, replicas).issue(request.body(Issuer.Request.class));
      case "GET /api/cluster-id" -> new Note(server.secret().clusterId().toString());
      case "GET /api/secret" -> new SecretRoutes(server).held();
      case "POST /api/secret" -> new SecretRoutes(server).take(request);
      case "GET /api/secret/holders" -> new SecretRoutes(server).holders();
      case "GET /api/position" ->
          request.text("of").equals("site") ? positions.positionOfSite() : positions.position();
      case "POST /api/lacking" ->
          positions.lacking(request.body(Positions.class), request.number("waitMillis"));
      case "GET /api/slice", "POST /api/rows", "POST /api/hashes", "POST /api/names" ->
          served.readAsItStands(directory ->
              digests.answer(directory, request.head().uri(), request.content()).orElseThrow());
      case "GET /api/backup" -> {
        replicas.requirePastGate();
        yield Copies.backup(
            server, beginCopy("backup", request), request.text("history").equals("yes"));
      }
      case "POST /api/archive/standing" -> new ArchiveSupply(server, replicas).standing(request);
      case "POST /api/archive/changes" ->
          new ArchiveSupply(server, replicas).changes(request, () -> sessions.caller(request));
      case "GET /api/archive/pass" -> new ArchiveHearing(server, replicas).pass();
      case "POST /api/archive/compare", "POST /api/archive/testimony" ->
          new ArchiveHearing(server, replicas).answer(request);
      case "POST /api/archive/retire" -> new ArchiveSupply(server, replicas).retire();
      case "POST /api/backup/done" -> new SafeguardMarks(replicas).noteBackup();
      case "GET /api/export" ->
          Copies.export(
              server,
              beginCopy("export", request),
              !request.text("config").equals("no"),
              request.accepts(ClusterAccess.ZSTD));
      default -> throw new HttpRefusal(404, "there is no " + route);
    };
  }

  /** A person's word is held against what the servers themselves say. */
  private Note declareGone(AdminRequest request) throws IOException {
    String address = request.text("address");
    int secret = request.text("secret").isEmpty() ? 0 : Integer.parseInt(request.text("secret"));
    if (request.ticket().isEmpty()) {
      return orders.declareGone(address, secret);
    } else if (orders.removed().members().stream().anyMatch(it -> it.address().equals(address))) {
      return new Note(address + " has been declared gone already.");
    }
    List<Member> self = List.of(replicas.self());
    ClusterReport cluster = Survey.take(client, self);
    String dead = cluster.deadServer(address).address();
    return orders.declareGone(
        dead, Math.min(secret, Rotation.newestHeld(client, self, Set.of(dead))));
  }

  /** Returns the sites whose writes the copy may lack. */
  private List<String> beginCopy(String operation, AdminRequest request) throws IOException {
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    List<String> lackingSites = new CopySource(replicas, client).pullFromEverySite();
    security.recordCopy(operation, sessions.caller(request), request.client().address());
    return lackingSites;
  }

  private Reply readiness(boolean forWrites) {
    String obstacle = forWrites ? readiness.obstacleToWrites() : readiness.obstacle();
    if (obstacle.isEmpty()) {
      return Reply.text(200, "ready\n");
    }
    // HAProxy takes 404 as a request to keep the open connections, and send no new ones.
    return Reply.text(ReadinessCheck.keepsClients(obstacle) ? 404 : 503, obstacle + "\n");
  }

  /** However many consoles are open here, the cluster is asked at most once a second. */
  private synchronized ClusterReport survey() throws IOException {
    if (survey == null
        || Math.abs(System.currentTimeMillis() - survey.timeMillis()) >= SURVEY_LIFE_MILLIS) {
      survey = Survey.take(client, List.of(replicas.self()));
    }
    return survey;
  }
}
