package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Promise 3. No ID was ever seen on two entries, deleted ones included. No name is used twice. */
final class UniqueIdsCheck {
  private UniqueIdsCheck() {}

  static Verdict check(History history, FinalState state) {
    List<String> violations = new ArrayList<>();
    Map<String, String> owners = new HashMap<>();
    for (List<IdSighting> seen : List.of(history.identities(), state.identities())) {
      for (IdSighting identity : seen) {
        String owner = owners.putIfAbsent(identity.id(), identity.dn());
        if (owner != null && !owner.equals(identity.dn())) {
          violations.add("%s went to %s and to %s".formatted(identity.id(), owner, identity.dn()));
        }
      }
    }
    return new Verdict("Unique", "%,d IDs of new entries".formatted(owners.size()), violations);
  }
}
