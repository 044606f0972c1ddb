package dev.ratchet.admin;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.Messages.Person;
import dev.ratchet.admin.console.AdminSessions;
import dev.ratchet.admin.console.CommandAudit;
import dev.ratchet.admin.console.CommandRights;
import dev.ratchet.admin.console.CommandTickets;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.http.Reply;
import dev.ratchet.platform.Wording;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Role;
import java.io.IOException;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Every request of a command passes here: it is held against the person's roles, and audited. */
record CommandGate(AdminSessions sessions, CommandTickets tickets, CommandAudit audit) {
  private static final int LONGEST_TEXT = 256;

  /** Any other POST changes something. */
  private static final Set<String> CHANGE_NOTHING =
      Set.of(
          "/api/archive/standing",
          "/api/archive/changes",
          "/api/archive/compare",
          "/api/archive/testimony",
          "/api/lacking",
          "/api/rows",
          "/api/hashes",
          "/api/names",
          "/api/revert-rehearsal",
          "/api/recover/survey",
          "/api/follow/plan",
          "/api/follow/changes",
          "/api/maintenance",
          "/api/maintenance/end");

  interface Answer {
    Object make() throws IOException;
  }

  Object pass(AdminRequest request, Answer answer) throws IOException {
    String client = request.client().address();
    if (!request.ticket().isEmpty()) {
      Person person = tickets.judge(request);
      if (!CommandRights.allowRoute(person.roles(), request.route())) {
        audit.command(
            client,
            person.dn(),
            ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
            words(request),
            asked(request));
        throw new HttpRefusal(403, person.dn() + " has no role for this, or can no longer sign in");
      }
      Caller caller = tickets.caller(request);
      return whileAllowed(
          audited(request, person.dn(), "", answer),
          () -> CommandRights.allowRoute(tickets.rolesHere(caller), request.route()));
    } else if (!sessions.holdsSecret(request)) {
      return answer.make();
    }
    return whileAllowed(
        isOfServer(request) ? answer.make() : withSecret(request, answer),
        () -> sessions.holdsSecret(request));
  }

  private Object withSecret(AdminRequest request, Answer answer) throws IOException {
    String client = request.client().address();
    String actor = "operator:" + ServedDirectory.operatorOf(request);
    // A change that names no command counts by itself.
    String begins = request.header(ClusterAccess.BEGINS_HEADER);
    if (!begins.isEmpty()
        || (request.header(ClusterAccess.COMMAND_HEADER).isEmpty() && changes(request))) {
      audit.secretUsed(client, actor, words(request), begins.equals(ClusterAccess.UNATTENDED));
    }
    return audited(request, actor, "; with the cluster secret", answer);
  }

  /** An answer that is streamed may take hours, so its caller is judged again as it goes. */
  private static Object whileAllowed(Object answer, BooleanSupplier allowed) {
    return answer instanceof Reply stream ? stream.onlyWhile(allowed) : answer;
  }

  /** Names the caller, and refuses any who is not an administrator now. */
  String administrator(AdminRequest request) {
    if (request.ticket().isEmpty()) {
      sessions.requireAdministrator(request);
      return sessions.holdsSecret(request) ? "" : sessions.reader(request).dn();
    }
    Person person = tickets.judge(request);
    if (!person.roles().contains(Role.ADMINISTRATOR)) {
      throw new HttpRefusal(403, "only an administrator may send so large a request");
    }
    return person.dn();
  }

  private static boolean isOfServer(AdminRequest request) {
    return request.header(ClusterAccess.OPERATOR_HEADER).isEmpty()
        && (!changes(request) || CommandRights.isOfServers(request.route()));
  }

  private Object audited(AdminRequest request, String actor, String mark, Answer answer)
      throws IOException {
    if (!changes(request)) {
      return answer.make();
    }
    boolean failed = request.path().equals("/api/command/failed");
    String client = request.client().address();
    String note = (failed ? "it failed, or was refused" : asked(request)) + mark;
    if (!failed) {
      audit.begun(client, actor, words(request), note);
    }
    ResultCode result = ResultCode.UNWILLING_TO_PERFORM;
    try {
      Object made = answer.make();
      result = failed ? result : ResultCode.SUCCESS;
      return made;
    } finally {
      audit.command(client, actor, result, words(request), note);
    }
  }

  private static boolean changes(AdminRequest request) {
    return changes(request.route());
  }

  static boolean changes(String route) {
    return route.startsWith("POST ") && !CHANGE_NOTHING.contains(route.substring("POST ".length()));
  }

  /** The command says these itself, so a line also has what was {@link #asked}. */
  private static String words(AdminRequest request) {
    String words = request.encodedHeader(ClusterAccess.COMMAND_HEADER);
    return words.isEmpty() ? "unnamed" : Wording.cut(words, LONGEST_TEXT);
  }

  /** It is never cut, or padding would hide a parameter. */
  private static String asked(AdminRequest request) {
    String readOnly = request.header(ClusterAccess.READ_ONLY_HEADER);
    return request.head().uri()
        + (readOnly.isEmpty() ? "" : " on the read-only server " + readOnly);
  }
}
