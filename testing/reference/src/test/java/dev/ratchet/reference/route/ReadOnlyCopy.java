package dev.ratchet.reference.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.Change;
import dev.ratchet.readonly.link.HeldPassword;
import dev.ratchet.readonly.source.FollowerSupply;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Server;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.signin.Way;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A store that gets one server's changes as a read-only server does. It must show the same without
 * secrets, and be sent just the passwords of one group's members.
 */
public final class ReadOnlyCopy implements Route {
  private static final String SOURCE = "b";
  private static final String ENROLMENT = "g2";
  private static final Set<String> SECRETS =
      Set.of(
          "userPassword",
          "oathSecret",
          "oathTOTPTimeStepDrift",
          "pwdHistory",
          "ratchetPasswordTime");

  private final Server copy;
  private final Client reader;
  private final long enrolment;
  private final Map<Long, HeldPassword> held = new HashMap<>();
  private Directory source;
  private FollowerSupply supply;

  /** The copy holds the import, whose passwords it keeps until they are replaced. */
  public ReadOnlyCopy(Server copy) throws LDAPException {
    this.copy = copy;
    reader = Client.administrator(copy.address());
    enrolment = copy.directory().get(Dn.of(new Model().view(SOURCE).tree.dn(ENROLMENT))).id();
    copy.core().witnessed = false;
  }

  @Override
  public void check(Sight sight, Dice dice) throws LDAPException {
    if (!sight.name().equals(SOURCE)) {
      return;
    }
    follow(sight.server());
    List<Entry> entries =
        List.copyOf(reader.search(Tree.BASE_DN, sight.narrow(Client.ANY), "*", "+"));
    Mismatch.requireEqual("read-only copy", plain(sight, sight.inBase()), plain(sight, entries));
    for (String account : sight.view().all(Kind.PERSON)) {
      checkPasswords(sight, account);
      checkBars(sight, account);
    }
  }

  private void follow(Server server) {
    if (!server.directory().equals(source)) {
      source = server.directory();
      supply = new FollowerSupply(source, enrolment, server.core()::timeMillis);
      held.clear();
    }
    copy.setClock(Instant.ofEpochMilli(server.core().timeMillis()));
    int applied = (int) copy.directory().appliedUsn();
    List<Change> journal = server.core().journal();
    FollowerSupply.News news = supply.of(journal.subList(applied, journal.size()));
    if (!news.changes().isEmpty()) {
      copy.directory().apply(applied + 1L, news.changes()).join();
    }
    news.passwords().forEach(password -> held.put(password.account(), password));
  }

  private static Set<String> plain(Sight sight, List<Entry> entries) {
    return Sight.without(SECRETS, Sight.without(Sight.LOCAL, sight.uuids().lines(entries)));
  }

  private void checkBars(Sight sight, String account) {
    var entry = copy.directory().get(UUID.fromString(sight.uuids().of(account)));
    boolean barred = copy.security().isClosed(Way.ANY, entry);
    if (new SignIns(sight.view(), account).isBarred() == (barred ? Truth.NO : Truth.YES)) {
      throw new Mismatch("read-only copy", (barred ? "bars " : "does not bar ") + account);
    }
  }

  private void checkPasswords(Sight sight, String account) {
    long id = source.get(UUID.fromString(sight.uuids().of(account))).id();
    Set<String> sent =
        held.getOrDefault(id, HeldPassword.none(id)).hashes().stream()
            .map(hash -> Expected.line(account, "userPassword", new String(hash, UTF_8)))
            .collect(Collectors.toSet());
    Truth due = new SignIns(sight.view(), account).isHeldFor(ENROLMENT);
    if (due == Truth.YES || !sent.isEmpty()) {
      Set<String> stored =
          sight.uuids().lines(sight.entries()).stream()
              .filter(line -> line.startsWith(account + " userPassword:") && due != Truth.NO)
              .collect(Collectors.toSet());
      Mismatch.requireEqual("held passwords", stored, sent);
    }
  }

  @Override
  public void close() {
    reader.close();
    copy.close();
  }
}
