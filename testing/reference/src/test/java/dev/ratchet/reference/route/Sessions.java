package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Mismatch;
import java.util.HashMap;
import java.util.Map;

/** A connection that stays open works until its account is shut out, and then never again. */
public final class Sessions implements Route {
  private record Session(Client client, View began, String password, Object run) {}

  /** By server and account. */
  private final Map<String, Map<String, Session>> open = new HashMap<>();

  @Override
  public void check(Sight sight, Dice dice) throws LDAPException {
    View view = sight.view();
    Map<String, Session> sessions = open.computeIfAbsent(sight.name(), _ -> new HashMap<>());
    sessions.entrySet().removeIf(it -> dice.oneIn(2) && !goesOn(sight, it.getKey(), it.getValue()));
    for (String account : view.all(Kind.PERSON).stream().limit(4).toList()) {
      String password = new SignIns(view, account).password().orElse(null);
      if (password != null && !sessions.containsKey(account)) {
        Client client = Client.as(account, view, sight.uuids(), sight.server());
        sessions.put(account, new Session(client, view, password, sight.server().core()));
      }
    }
  }

  private static boolean goesOn(Sight sight, String account, Session session) {
    var request = new SearchRequest(Tree.BASE_DN, SearchScope.BASE, Client.ANY, "1.1");
    boolean works = session.client.send(request).getResultCode().equals(ResultCode.SUCCESS);
    Truth expected = new SignIns(sight.view(), account).lasts(session.began, session.password);
    boolean restarted = !session.run.equals(sight.server().core());
    if (!restarted && expected == (works ? Truth.NO : Truth.YES)) {
      throw new Mismatch("session", "that of " + account + (works ? " goes on" : " has ended"));
    }
    if (!works) {
      session.client.close();
    }
    return works;
  }

  @Override
  public void close() {
    open.values().forEach(sessions -> sessions.values().forEach(it -> it.client.close()));
  }
}
