package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.Rights;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Requests;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** People sign in, and see by search, filters and the feed just what the rules show them. */
public final class Readers implements Route {
  private final Filters filters = new Filters(false);
  private final Map<String, Feeds> feeds = new HashMap<>();

  @Override
  public void check(Sight sight, Dice dice) throws LDAPException, IOException {
    Audits.check(sight);
    View view = sight.view();
    List<String> people =
        view.all(Kind.PERSON).stream()
            .filter(person -> new SignIns(view, person).password().isPresent())
            .toList();
    if (people.isEmpty()
        || (view.all(Kind.READ_RULE).isEmpty()
            && view.all(Kind.ACCESS_RULE).isEmpty()
            && !dice.oneIn(8))) {
      return;
    }
    String reader = dice.pick(people);
    try (Client client = Client.as(reader, view, sight.uuids(), sight.server())) {
      List<Entry> entries =
          List.copyOf(client.search(Tree.BASE_DN, sight.narrow(Client.ANY), "*", "+"));
      List<Entry> all = Stream.concat(entries.stream(), configuration(client).stream()).toList();
      Mismatch.requireNone(
          "reader " + reader, new Expected(view, reader).faultsOf(sight.uuids().lines(all)));
      Sight own =
          new Sight(sight.name(), sight.server(), client, sight.model(), sight.uuids(), entries);
      filters.learn(sight.inBase());
      filters.check(own, dice);
      if (!view.all(Kind.ACCESS_RULE).isEmpty()) {
        view.all(Kind.GROUP).forEach(group -> probe(own, reader, group + " -member=base"));
        probe(own, reader, dice.pick(view.all(Kind.PERSON)) + " -description=none");
      }
      boolean delegate = new Rights(view, reader).isAdministrator() == Truth.NO;
      feeds.computeIfAbsent(reader, _ -> new Feeds()).check(own, dice, delegate);
    }
  }

  /** Deletes a value that is not there, and so learns of a right without changing anything. */
  private static void probe(Sight own, String account, String words) {
    Step step = Step.parse("%s/%s modify %s".formatted(own.name(), account, words));
    Truth allowed = new Rights(own.view(), account).allows(step);
    LDAPResult result = own.client().send(new Requests(own.view().tree, own.uuids()).update(step));
    boolean refused = result.getResultCode().equals(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    if (allowed == (refused ? Truth.YES : Truth.NO)) {
      throw new Mismatch("rights", step + " got " + result);
    }
  }

  private static List<Entry> configuration(Client client) throws LDAPException {
    try {
      return List.copyOf(client.search("cn=config", Client.ANY, "*", "+"));
    } catch (LDAPException e) {
      if (e.getResultCode().equals(ResultCode.NO_SUCH_OBJECT)) {
        return List.of();
      }
      throw e;
    }
  }
}
