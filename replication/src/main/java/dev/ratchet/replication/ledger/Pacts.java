package dev.ratchet.replication.ledger;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Control.PartnerList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows the partner lists as they arrive, to tell a pact that has never been broken. */
public final class Pacts {
  /** One unbroken time in which a run has named a server. */
  public record Term(RunId run, long number) {}

  public record Pact(Term mine, Term theirs) {}

  private final Map<String, Map<String, Term>> terms = new HashMap<>();
  private long begun;

  public @Nullable Pact between(String me, String other) {
    Term mine = termsOf(me).get(other);
    Term theirs = termsOf(other).get(me);
    return mine == null || theirs == null ? null : new Pact(mine, theirs);
  }

  public Set<String> namedBy(String address, RunId run) {
    return termsOf(address).entrySet().stream()
        .filter(named -> named.getValue().run.equals(run))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private Map<String, Term> termsOf(String address) {
    return terms.getOrDefault(address, Map.of());
  }

  void put(PartnerList list, RunId run) {
    Map<String, Term> named = new HashMap<>();
    for (String server : list.servers()) {
      Term last = termsOf(list.address()).get(server);
      named.put(server, last != null && last.run.equals(run) ? last : new Term(run, ++begun));
    }
    terms.put(list.address(), named);
  }

  void clear() {
    terms.clear();
  }
}
