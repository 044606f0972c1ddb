package dev.ratchet.cli.reconcile;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.Messages;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.follow.DeleteLimit;
import dev.ratchet.reconcile.follow.Follower;
import dev.ratchet.reconcile.follow.OldEntries;
import dev.ratchet.reconcile.follow.Product;
import dev.ratchet.reconcile.follow.SyncSearch;
import dev.ratchet.reconcile.follow.SyncSearch.News;
import dev.ratchet.schema.Dn;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code ratchet follow}. */
@Command(
    name = "follow",
    description =
        "Keep the cluster the same as a live OpenLDAP, Active Directory or 389-ds, until you switch over.")
public final class FollowCommand implements Callable<Integer> {
  private static final Duration QUIET = Duration.ofMillis(100);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);

  /** How long to wait, after a listing, for the news of what changed during it. */
  private static final Duration AFTERMATH = Duration.ofSeconds(1);

  @Mixin OneServer server = new OneServer();
  @Mixin OldServer old = new OldServer();

  @Option(
      names = "--once",
      description = "Stop after one comparison. Exits 0 only if nothing differs.")
  boolean once;

  @Option(
      names = "--max-deletes",
      paramLabel = "N",
      description = "The most entries to delete in a day. Default: a fifth, from 20 to 10,000.")
  @Nullable Long maxDeletes;

  @Option(
      names = "--accept-open-access",
      description = "Be in step although an aci denies reading in a way that is not carried over.")
  boolean acceptOpenAccess;

  private boolean hasCompared;

  /** Here {@code --password-file} is the old server's, so a person's goes by another name. */
  public static CommandSpec spec() {
    CommandSpec spec = CommandSpec.forAnnotatedObject(new FollowCommand());
    rename(spec, "--password-file", "--as-password-file");
    rename(spec, OldServer.OWN_PASSWORD, "--password-file");
    return spec;
  }

  private static void rename(CommandSpec spec, String from, String to) {
    OptionSpec option = spec.findOption(from);
    spec.remove(option).addOption(option.toBuilder().names(to).build());
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterCopy cluster = new ClusterCopy(server.connect());
    DeleteLimit deletes = new DeleteLimit(maxDeletes);
    try (FollowReport report = new FollowReport()) {
      while (true) {
        try {
          if (follow(cluster, deletes, report) instanceof Integer exitCode) {
            return exitCode;
          }
        } catch (IOException | LDAPException e) {
          String cause =
              e instanceof LDAPException ldap ? explain(ldap) : String.valueOf(e.getMessage());
          if (!hasCompared) {
            throw new IOException(cause, e);
          }
          report.notInStep(Wording.safe(cause) + ". Starting again.");
          Thread.sleep(RETRY_PAUSE);
        }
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
  private @Nullable Integer follow(ClusterCopy cluster, DeleteLimit deletes, FollowReport report)
      throws IOException, LDAPException, InterruptedException {
    OneServer.Session session = server.connect();
    cluster.goOnWith(session);
    String base = session.entry("").dn();
    try (LDAPConnection reading = old.connect();
        LDAPConnection listening = old.connect();
        SyncSearch search = new SyncSearch(listening, base)) {
      OldEntries entries = new OldEntries(reading, base);
      if (Product.of(reading) != Product.ACTIVE_DIRECTORY) {
        requirePasswords(entries, session);
      }
      Follower follower =
          new Follower(cluster, entries, deletes, Dn.of(base), hasCompared, acceptOpenAccess);
      search.start();
      boolean whole = compare(search, follower);
      while (whole) {
        follower.settle();
        cluster.confirm();
        if (follower.isOutdated()) {
          break;
        }
        report.state(
            follower,
            cluster.changed(),
            once ? System.nanoTime() : follower.settledAtNanos(search.heardAtNanos()));
        hasCompared = true;
        if (once) {
          return follower.problems().isEmpty() && follower.heldBack().isEmpty() ? 0 : 1;
        }
        takeNews(search, follower);
      }
    }
    if (hasCompared) {
      report.notInStep("comparing everything again.");
    }
    return null;
  }

  /** Returns false if the listing may have skipped entries, as it does those of a renamed unit. */
  private boolean compare(SyncSearch search, Follower follower)
      throws IOException, LDAPException, InterruptedException {
    for (News news = null; !(news instanceof News.Refreshed); news = search.next(QUIET)) {
      if (news instanceof News.Stored stored) {
        follower.listed(stored.uuid(), stored.entry());
      } else if (news != null) {
        note(news, follower);
      }
    }
    boolean whole = true;
    for (long end = System.nanoTime() + AFTERMATH.toNanos(); end - System.nanoTime() > 0; ) {
      whole &= !takeNews(search, follower);
    }
    follower.endListing();
    return whole;
  }

  private static void note(News news, Follower follower) {
    switch (news) {
      case News.Stored stored -> follower.changed(stored.uuid(), stored.entry().getDN());
      case News.Changed changed -> follower.changed(changed.uuid(), "");
      case News.Deleted deleted -> follower.deleted(deleted.uuid());
      case News.Cookie _, News.Refreshed _, News.Ended _, News.Alive _, News.Relisted _ -> {}
    }
  }

  /** Takes news until a pause, for up to a second. Returns whether any was of a parent. */
  private static boolean takeNews(SyncSearch search, Follower follower)
      throws LDAPException, InterruptedException {
    boolean parent = false;
    long end = System.nanoTime() + AFTERMATH.toNanos();
    while (end - System.nanoTime() > 0 && search.next(QUIET) instanceof News news) {
      note(news, follower);
      parent |=
          news instanceof News.Stored stored
              && "TRUE".equals(stored.entry().getAttributeValue("hasSubordinates"));
    }
    return parent;
  }

  /** To an account that may not read them, passwords look deleted. */
  private void requirePasswords(OldEntries entries, OneServer.Session session)
      throws IOException, LDAPException {
    // Its own password proves nothing.
    Dn own = Dn.parseOrNull(old.bindDn);
    Predicate<String> other = dn -> !Objects.equals(Dn.of(dn), own);
    if (!entries.findPassword(other)
        && session.get("password-holders", Messages.Children.class).dns().stream()
            .anyMatch(other)) {
      throw new IOException(
          old.bindDn
              + " cannot read userPassword on "
              + old.url
              + ", so following would erase every password");
    }
  }
}
