package dev.ratchet.bench.speed;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.load.LoadTarget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Reads flat out as most Java applications would: the UnboundID SDK with its default options, and a
 * thread that waits for each answer. It costs the client several times what the other loads do.
 */
final class PlainClients {
  private static final String[] ATTRIBUTES = {"uid", "cn", "mail", "description"};

  private final LoadTarget target;
  private final boolean signIn;
  private final long fromNanos;
  private final long untilNanos;

  private PlainClients(LoadTarget target, boolean signIn, Speed.Settings settings) {
    this.target = target;
    this.signIn = signIn;
    fromNanos = System.nanoTime() + Duration.ofSeconds(settings.warmUp()).toNanos();
    untilNanos = fromNanos + Duration.ofSeconds(settings.seconds()).toNanos();
  }

  /** Searches by uid, each followed by a bind if {@code signIn}. It throws at a wrong answer. */
  static double perSecond(LoadTarget target, boolean signIn, Speed.Settings settings) {
    PlainClients clients = new PlainClients(target, signIn, settings);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Long>> counts =
          Stream.generate(() -> CompletableFuture.supplyAsync(clients::count, threads))
              .limit(settings.sessions())
              .toList();
      return counts.stream().mapToDouble(CompletableFuture::join).sum() / settings.seconds();
    }
  }

  private long count() {
    Entries entries = new Entries(target.hospital());
    LDAPURL url = target.servers().all().getFirst();
    try (LDAPConnection searches = target.dialer().connect(url);
        LDAPConnection binds = target.dialer().connect(url)) {
      long count = 0;
      for (long now; (now = System.nanoTime()) - untilNanos < 0; ) {
        int user = ThreadLocalRandom.current().nextInt(target.hospital().users());
        SearchResultEntry found = find(searches, entries, user);
        if (signIn) {
          long version = Entries.numberIn(found.getAttributeValue("description"));
          binds.bind(found.getDN(), entries.password(user, version).toString());
        }
        count += now - fromNanos >= 0 ? 1 : 0;
      }
      return count;
    } catch (LDAPException e) {
      throw new CompletionException(e);
    }
  }

  private static SearchResultEntry find(LDAPConnection connection, Entries entries, int user)
      throws LDAPException {
    Filter filter = Filter.equals("uid", entries.uid(user).toString());
    SearchResultEntry found =
        connection.searchForEntry(Hospital.BASE, SearchScope.SUB, filter, ATTRIBUTES);
    if (found == null
        || !found.getDN().equals(entries.userDn(user).toString())
        || !entries.mail(user).toString().equals(found.getAttributeValue("mail"))) {
      throw new LDAPException(ResultCode.OTHER, "a wrong answer to " + filter);
    }
    return found;
  }
}
