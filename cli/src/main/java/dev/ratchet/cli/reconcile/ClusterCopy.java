package dev.ratchet.cli.reconcile;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.interop.foreign.CarriedPolicy;
import dev.ratchet.interop.foreign.CarriedReadRule;
import dev.ratchet.reconcile.api.CopyBatch;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Following.Copies;
import dev.ratchet.reconcile.api.Following.Handling;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.reconcile.api.Following.Results;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.follow.Destination;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster as {@code ratchet follow} writes to it, through one server after another. */
final class ClusterCopy implements Destination {
  private static final Duration CONFIRM_PAUSE = Duration.ofSeconds(2);

  private final CopyBatch batch = new CopyBatch();
  private final List<String> aside = new ArrayList<>();
  private final List<String> rechecked = new ArrayList<>();
  private final List<String> passwordUnseen = new ArrayList<>();
  private final List<Consumer<Result>> waiting = new ArrayList<>();
  private final UnsureWrites unsure = new UnsureWrites();
  private OneServer.Session server;

  /** Keeps a server that lacks the earlier writes from being compared, or from missing a delete. */
  private String session = "";

  private long changed;
  private long postedAt;

  ClusterCopy(OneServer.Session server) throws IOException {
    this.server = server;
    unsure.callRoll(server);
  }

  /** Drops what is unsent, and fails unless that server has all that the earlier ones had. */
  void goOnWith(OneServer.Session next) throws IOException {
    server = next;
    batch.take();
    forgetBatch();
    post(List.of());
  }

  @Override
  public void send(EntryCopy copy, Handling handling, Consumer<Result> result) throws IOException {
    waiting.add(result);
    if (handling.rechecked()) {
      rechecked.add(copy.uuid());
    }
    if (handling.passwordUnseen()) {
      passwordUnseen.add(copy.uuid());
    }
    if (handling.aside()) {
      aside.add(copy.uuid());
    }
    if (batch.add(copy)) {
      flush();
    }
  }

  @Override
  public void flush() throws IOException {
    if (!waiting.isEmpty()) {
      List<Result> results = post(batch.take());
      for (int i = 0; i < results.size(); i++) {

        waiting.get(i).accept(results.get(i));
      }
      forgetBatch();
    }
  }

  private void forgetBatch() {
    List.of(waiting, aside, rechecked, passwordUnseen).forEach(List::clear);
  }

  @Override
  public List<Result> addReadRules(List<CarriedReadRule> rules) throws IOException {
    return post("follow/read-rules", new Following.ReadRules(session, rules), true);
  }

  @Override
  public Following.Changes changesSince(Following.Position from) throws IOException {
    return server.post("follow/changes", from, Following.Changes.class);
  }

  @Override
  public Following.Steps plan(Following.Places places) throws IOException {
    return server.post("follow/plan", places, Following.Steps.class);
  }

  /** Fails if the server no longer answers, or no longer has what it was given. */
  void confirm() throws IOException {
    if (System.nanoTime() - postedAt > CONFIRM_PAUSE.toNanos()) {
      post(List.of());
    }
  }

  @Override
  public List<Result> setPolicies(List<CarriedPolicy> policies, List<Following.Accounts> accounts)
      throws IOException {
    flush();
    return post(
        "follow/policies", new Following.PasswordPolicies(session, policies, accounts), true);
  }

  private List<Result> post(List<EntryCopy> copies) throws IOException {
    return post(
        "follow", new Copies(session, aside, copies, rechecked, passwordUnseen), !copies.isEmpty());
  }

  private List<Result> post(String path, Object body, boolean mayWrite) throws IOException {
    Results answer;
    try {
      answer = server.post(path, body, Results.class);
    } catch (IOException unanswered) {
      if (!(unanswered.getCause() instanceof ConnectException) && mayWrite) {
        unsure.add(server.server());
      }
      throw unanswered;
    }
    if (answer.results().stream().anyMatch(Result::mayLand)) {
      unsure.add(server.server());
    }
    session = answer.session();
    changed += answer.results().stream().filter(each -> !each.outcome().done().isEmpty()).count();
    postedAt = System.nanoTime();
    return answer.results();
  }

  @Override
  public boolean unsureWritesHaveLanded() throws IOException {
    return unsure.haveLanded(server);
  }

  @Override
  public String doubt() {
    return unsure.describe();
  }

  @Override
  public InputStream foreignUuids() throws IOException {
    return server.download("foreign-uuids").body();
  }

  @Override
  public @Nullable String nameOf(UUID uuid) throws IOException {
    return server.find(Filter.equals("entryUUID", uuid.toString())).stream().findAny().orElse(null);
  }

  /** How many times an entry has been written. */
  long changed() {
    return changed;
  }
}
