package dev.ratchet.cli.operator;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.admin.api.Messages;
import dev.ratchet.admin.api.Wording;
import dev.ratchet.cli.operator.SyncSearch.News;
import dev.ratchet.ldif.LiveImport;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.Failures;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet follow}. */
@Command(
    name = "follow",
    description =
        "Keep the cluster the same as a live OpenLDAP server, until you stop this and switch over.")
public final class FollowCommand implements Callable<Integer> {
  private static final Duration QUIET = Duration.ofMillis(100);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);
  private static final int PROBLEMS_SHOWN = 20;

  @Mixin OneServer server = new OneServer();
  @Mixin OldServer old = new OldServer();

  @Option(
      names = "--once",
      description = "Stop after one comparison. Exits 0 only if nothing differs.")
  boolean once;

  private boolean hasBeenInStep;
  private long changedBefore;
  private String lastReport = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    while (true) {
      try {
        if (follow() instanceof Integer exitCode) {
          return exitCode;
        }
      } catch (IOException | LDAPException e) {
        String cause =
            e instanceof LDAPException ldap ? explain(ldap) : String.valueOf(e.getMessage());
        if (!hasBeenInStep) {
          throw new IOException(cause, e);
        }
        report("Not in step: " + Wording.safe(cause) + ". Starting again.");
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }

  private String explain(LDAPException e) {
    if (e.getResultCode().equals(ResultCode.UNAVAILABLE_CRITICAL_EXTENSION)) {
      return old.url + " offers no content synchronization; give it the syncprov overlay";
    }
    // The SDK wraps a network fault in several layers of its own text.
    Throwable cause = e;
    while (cause.getCause() instanceof Throwable deeper) {
      cause = deeper;
    }
    return old.url + ": " + Failures.describe(cause);
  }

  /** Returns the exit code, or null to compare everything once more. */
  private @Nullable Integer follow() throws IOException, LDAPException, InterruptedException {
    OneServer.Session session = server.connect();
    String base = session.entry("").dn();
    try (LDAPConnection connection = old.connect();
        SyncSearch search = new SyncSearch()) {
      requirePasswords(connection, base, session);
      var policies = connection.search(base, SearchScope.SUB, "(objectClass=pwdPolicy)", "*", "+");
      Follower follower =
          new Follower(session, new LiveImport(Dn.of(base), policies.getSearchEntries()));
      search.start(connection, base);
      boolean refreshed = false;
      for (long retryAt = System.nanoTime(); ; ) {
        switch (search.next(QUIET)) {
          case News.Stored stored -> follower.store(stored.uuid(), stored.entry());
          case News.Removed removed -> follower.remove(removed.uuid());
          case News.Ended ended -> throw ended.cause();
          case News.Refreshed _ -> {
            if (!follower.endRefresh()) {
              changedBefore += follower.changed();
              return null;
            }
            report(follower);
            if (once) {
              return follower.problems().isEmpty() ? 0 : 1;
            }
            refreshed = true;
            hasBeenInStep = true;
          }
          case null -> follower.flush();
        }
        if (refreshed && System.nanoTime() - retryAt > 0) {
          follower.flush();
          follower.retry();
          report(follower);
          retryAt =
              System.nanoTime()
                  + (follower.problems().isEmpty() ? QUIET.multipliedBy(10) : RETRY_PAUSE)
                      .toNanos();
        }
      }
    }
  }

  /** To an account that may not read them, passwords look deleted. */
  private void requirePasswords(LDAPConnection connection, String base, OneServer.Session session)
      throws IOException, LDAPException {
    Filter withPassword = Filter.createPresenceFilter("userPassword");
    SearchRequest request = new SearchRequest(base, SearchScope.SUB, withPassword, "userPassword");
    request.setSizeLimit(2);
    List<SearchResultEntry> found;
    try {
      found = connection.search(request).getSearchEntries();
    } catch (LDAPSearchException e) {
      if (!e.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)) {
        throw e;
      }
      found = e.getSearchEntries();
    }
    // Its own password proves nothing.
    Dn own = Dn.parseOrNull(old.bindDn);
    Predicate<String> other = dn -> !Objects.equals(Dn.of(dn), own);
    if (found.stream()
            .noneMatch(entry -> entry.hasAttribute("userPassword") && other.test(entry.getDN()))
        && session.get("password-holders", Messages.Children.class).dns().stream()
            .anyMatch(other)) {
      throw new IOException(
          old.bindDn
              + " cannot read userPassword on "
              + old.url
              + ", so following would erase every password");
    }
  }

  private void report(Follower follower) {
    List<String> problems = follower.problems();
    String changed =
        "Changed "
            + Wording.count(changedBefore + follower.changed(), "entry", "entries")
            + " so far.";
    report(
        problems.isEmpty()
            ? "In step. " + changed
            : "Not in step for %s. %s\n  %s"
                .formatted(
                    Wording.count(problems.size(), "entry", "entries"),
                    changed,
                    String.join(
                        "\n  ", problems.subList(0, Math.min(PROBLEMS_SHOWN, problems.size())))));
  }

  private void report(String text) {
    if (!text.equals(lastReport)) {
      System.out.println(Wording.time(Instant.now()) + " " + text);
      lastReport = text;
    }
  }
}
