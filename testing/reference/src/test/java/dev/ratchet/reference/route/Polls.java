package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Texts;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Mismatch;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A poll by number or by time must find each entry that shows otherwise than at the last one. A new
 * equality rule changes no entry, though it may join two values.
 */
public final class Polls implements Route {
  private record Visit(long usn, Instant time, View view, Map<String, Set<String>> entries) {}

  private final Map<String, Visit> visits = new HashMap<>();

  @Override
  public void check(Sight sight, Dice dice) throws LDAPException {
    Entry root = sight.client().connection.getEntry("", "highestCommittedUSN");
    Map<String, Set<String>> entries = new HashMap<>();
    for (Entry entry : sight.inBase()) {
      Set<String> lines = sight.uuids().lines(List.of(entry));
      entries.put(sight.uuids().handle(entry), Sight.without(Feeds.UNTRACKED, lines));
    }
    Instant now = Instant.ofEpochMilli(sight.server().core().timeMillis());
    Visit visit =
        new Visit(root.getAttributeValueAsLong("highestCommittedUSN"), now, sight.view(), entries);
    if (visits.put(sight.name(), visit) instanceof Visit last
        && last.view.keepsCase() == visit.view.keepsCase()) {
      poll(sight, last, visit, "uSNChanged", String.valueOf(last.usn + 1));
      poll(sight, last, visit, "modifyTimestamp", Texts.time(last.time));
    }
  }

  private static void poll(Sight sight, Visit last, Visit now, String attribute, String from)
      throws LDAPException {
    Filter filter = sight.narrow(Filter.createGreaterOrEqualFilter(attribute, from));
    Set<String> found =
        sight.client().search(Tree.BASE_DN, filter, "entryUUID").stream()
            .map(sight.uuids()::handle)
            .collect(Collectors.toSet());
    now.entries.forEach((handle, lines) -> {
      if (!found.contains(handle)) {
        Mismatch.requireEqual(
            "poll by " + attribute, lines, last.entries.getOrDefault(handle, Set.of()));
      }
    });
  }
}
