package dev.ratchet.admin;

import dev.ratchet.admin.api.Messages;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.Reply;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.RunId;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.reconcile.api.Recovering.Tasks;
import dev.ratchet.reconcile.follow.ClusterChanges;
import dev.ratchet.reconcile.follow.FollowedMoves;
import dev.ratchet.reconcile.follow.Mirror;
import dev.ratchet.reconcile.follow.MirroredPolicies;
import dev.ratchet.reconcile.follow.MirroredReadRules;
import dev.ratchet.reconcile.recover.Recoveries;
import dev.ratchet.schema.Types;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The paths of {@code ratchet recover} and {@code ratchet follow}, for holders of the secret. */
record ReconcileRoutes(ServedDirectory served) {
  /** Null for any other path. */
  @Nullable Object answer(AdminRequest request) throws IOException {
    return switch (request.route()) {
      case "POST /api/recover/survey" -> recover(request, Tasks.class, Recoveries::survey);
      case "POST /api/recover/exchange" -> recover(request, Tasks.class, Recoveries::exchange);
      case "POST /api/recover/renumber" ->
          recover(request, Renumbering.class, Recoveries::renumber);
      case "POST /api/recover/bring-back" -> recover(request, Tasks.class, Recoveries::bringBack);
      case "POST /api/recover/amend" -> recover(request, Tasks.class, Recoveries::amend);
      case "POST /api/follow" -> {
        Following.Copies copies = request.body(Following.Copies.class);
        yield follow(
            copies.session(),
            directory -> new Mirror(directory, served.writes(request)).apply(copies));
      }
      case "POST /api/follow/plan" ->
          served.read(
              directory -> new FollowedMoves(directory).plan(request.body(Following.Places.class)));
      case "POST /api/follow/policies" -> {
        Following.PasswordPolicies policies = request.body(Following.PasswordPolicies.class);
        yield follow(
            policies.session(),
            directory -> new MirroredPolicies(directory, served.writes(request)).apply(policies));
      }
      case "POST /api/follow/read-rules" -> {
        Following.ReadRules body = request.body(Following.ReadRules.class);
        yield follow(
            body.session(),
            directory ->
                new MirroredReadRules(directory, served.writes(request)).apply(body.rules()));
      }
      case "POST /api/follow/changes" -> {
        Following.Position from = request.body(Following.Position.class);
        yield served.read(directory -> {
          RunId run = served.replicas().awaitSession("").sessionToken(directory.seenUsn()).run();
          return ClusterChanges.since(from, directory, run.toString());
        });
      }
      case "GET /api/password-holders" ->
          served.read(
              request,
              (directory, trail) -> {
                List<String> holders =
                    new Mirror(directory, served.writes(request)).somePasswordHolders();
                trail.tests(Types.USER_PASSWORD, null, true);
                holders.forEach(_ -> trail.sends(null));
                return new Messages.Children(holders, List.of(), false, false);
              });
      case "GET /api/foreign-uuids" ->
          served.read(directory ->
              new Reply(
                  200,
                  Reply.BINARY,
                  sink -> Mirror.writeForeignUuids(directory, sink.open(Reply.UNKNOWN_LENGTH))));
      default -> null;
    };
  }

  private <T> Object recover(
      AdminRequest request, Class<T> body, BiFunction<Recoveries, T, Object> step)
      throws IOException {
    return served.read(
        request,
        (directory, trail) -> {
          Recoveries recoveries =
              new Recoveries(directory, served.writes(request), served::hearsEverySite);
          RecoverReads reads = new RecoverReads(trail, directory.schema());
          T asked = request.body(body);
          reads.asked(asked);
          Object answer = step.apply(recoveries, asked);
          reads.answered(answer);
          return answer;
        });
  }

  private Object follow(String session, Function<Directory, List<Following.Result>> step)
      throws IOException {
    return served.read(directory -> {
      ReplicaHandle run = served.replicas().awaitSession(session);
      List<Following.Result> results = step.apply(directory);
      String token = run.sessionToken(directory.seenUsn()).text();
      return new Following.Results(token, results);
    });
  }
}
