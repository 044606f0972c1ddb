package dev.ratchet.admin;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.console.AdminSessions;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.http.WaitingClient;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.server.Server;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.StoreClosedException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The serving run's directory, as the routes read and write it. */
record ServedDirectory(Server server, Replicas replicas, AdminSessions sessions) {
  static final String SITE_AWAY =
      "Another site is out of reach, so its latest changes may be missing.";
  private static final int EXCHANGE_TRIES = 5;

  private static final int LONGEST_OPERATOR = 128;

  interface Read {
    Object from(Directory directory) throws IOException;
  }

  /**
   * Like an LDAP read, it shows every write that the site has acknowledged, and only what the whole
   * site shows.
   */
  Object read(Read read) throws IOException {
    replicas.awaitCurrent();
    return readAsItStands(directory -> {
      ReplicaHandle run = server.handle().orElseThrow(HttpRefusal::notServing);
      Dependence all = directory.dependence(run.startRead());
      Object answer = read.from(directory);
      requireCommon(run, all);
      return answer;
    });
  }

  interface AuditedRead {
    Object from(Directory directory, ReadTrail trail) throws IOException;
  }

  /** A {@link #read} that shows entries' values. */
  Object read(AdminRequest request, AuditedRead read) throws IOException {
    return read(directory -> {
      try (ReadLines lines = readLines(request, directory)) {
        return read.from(directory, lines.trail());
      }
    });
  }

  ReadLines readLines(AdminRequest request, Directory directory) {
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    return new ReadLines(
        security.trail(sessions.reader(request), request.client().address()),
        security.audit(),
        request.text("dn").isEmpty() ? directory.base().toString() : request.text("dn"),
        request.path() + (sessions.holdsSecret(request) ? ", with the cluster secret" : ""));
  }

  private static void requireCommon(ReplicaHandle run, Dependence all) {
    all.onEverything();
    boolean shown = all.usn() <= run.commonUsn();
    if (!shown) {
      CompletableFuture<Boolean> common = new CompletableFuture<>();
      run.awaitCommon(all.usn(), common::complete);
      shown = Replicas.await(common);
    }
    if (!shown || all.restsOnPassedWrite()) {
      throw new HttpRefusal(504, "the rest of this site does not show the result yet");
    }
  }

  /** It is answered only past the gate and under an unchanged token. */
  Object readAsItStands(Read read) throws IOException {
    ReplicaHandle run = server.handle().orElseThrow(HttpRefusal::notServing);
    Object answer = read.from(server.directory().orElseThrow(HttpRefusal::notServing));
    if (!run.tokenUnchanged() || !server.handle().equals(Optional.of(run))) {
      throw HttpRefusal.notServing();
    }
    return answer;
  }

  /** Waits for what the other sites have saved. False if one of them does not answer. */
  boolean hearsEverySite() {
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    server.handle().orElseThrow(HttpRefusal::notServing).catchUp(heard::complete);
    return Replicas.await(heard);
  }

  /** The same, once they show this server's writes. It asks again while a site is only slow. */
  boolean exchangesWithEverySite() {
    for (int tries = 0; tries < EXCHANGE_TRIES; tries++) {
      CompletableFuture<Boolean> shown = new CompletableFuture<>();
      server.handle().orElseThrow(HttpRefusal::notServing).exchange(shown::complete);
      if (Replicas.await(shown)) {
        return true;
      } else if (!hearsEverySite()) {
        return false;
      }
    }
    return false;
  }

  /**
   * Waits as {@link #hearsEverySite} does, and says why changes may be missing still, or nothing.
   */
  String doubt() {
    if (isOpenedForReads()) {
      return "This server is open only for reads, so later changes may be missing.";
    }
    return hearsEverySite() ? "" : SITE_AWAY;
  }

  /** Such a server may lack any change, however long ago it was saved. */
  boolean isOpenedForReads() {
    return server.handle().orElseThrow(HttpRefusal::notServing).isOpenedForReads();
  }

  /** For a command that may take long, and checks each entry as it comes to it. */
  OperatorWrites writes(AdminRequest request) {
    if (isOpenedForReads()) {
      // The command would find nothing to write in the old data, and report success.
      throw new HttpRefusal(
          503, "this server is open only for reads, and its data may be old; use another server");
    }
    return writes(request, request.client().undated());
  }

  /** What the caller may read. */
  ReadAccess access(AdminRequest request) {
    return server
        .security()
        .orElseThrow(HttpRefusal::notServing)
        .readAccess(sessions.caller(request));
  }

  /** The same on a route that only administrators and people's commands reach. */
  ReadAccess sight(AdminRequest request) {
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    return request.ticket().isEmpty() ? security.readAccess(security.operator()) : access(request);
  }

  /** Gives a name as the caller may see it. A server that is not serving can apply no read rule. */
  UnaryOperator<String> names(AdminRequest request) {
    if (request.ticket().isEmpty()) {
      return UnaryOperator.identity();
    }
    return name -> {
      try {
        return access(request).seenName(name);
      } catch (HttpRefusal | StoreClosedException notServing) {
        return ReadAccess.HIDDEN;
      }
    };
  }

  /** For a single edit, which must not undo one that was asked for after it. */
  OperatorWrites edit(AdminRequest request) {
    return writes(request, request.client());
  }

  private OperatorWrites writes(AdminRequest request, WaitingClient client) {
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    Caller caller = sessions.caller(request);
    return new OperatorWrites(
        security,
        caller,
        client.asRequester(security.pauses()),
        caller.id() == EntryId.NONE ? operatorOf(request) : "");
  }

  static String operatorOf(AdminRequest request) {
    String name = request.encodedHeader(ClusterAccess.OPERATOR_HEADER);
    return name.isEmpty() ? "unnamed" : Wording.cut(name, LONGEST_OPERATOR);
  }
}
