package dev.ratchet.admin;

import dev.ratchet.reconcile.api.Plans;
import dev.ratchet.reconcile.api.Recovering;
import dev.ratchet.reconcile.api.Undo;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadTrail;
import java.util.stream.Stream;

/**
 * What {@code recover} learns from a server. It says where an entry differs from the caller's copy,
 * and who else holds a value, so each attribute counts as tested on any entry.
 */
record RecoverReads(ReadTrail trail, Schema schema) {
  /** Comes before the step, whose refusal may tell something too. */
  void asked(Object request) {
    if (request instanceof Recovering.Tasks(Recovering.Terms terms, var tasks)) {
      tasks.forEach(_ -> trail.sends(null));
      tests(
          terms.attributes().isEmpty()
              ? tasks.stream()
                  .flatMap(task -> task.copy().attributes().stream())
                  .map(Undo.CopiedValues::name)
              : terms.attributes().stream());
    } else if (request instanceof Plans.Renumbering(var moves)) {
      moves.forEach(_ -> trail.sends(null));
      tests(moves.stream().map(move -> move.number().type().name()));
    }
  }

  /** The answer also names attributes that only the directory's entries have. */
  void answered(Object answer) {
    if (answer instanceof Recovering.Results(var results)) {
      tests(results.stream().flatMap(result -> result.set().stream()));
    } else if (answer instanceof Plans.Standings(var standings, _)) {
      for (Plans.Standing standing : standings) {
        tests(standing.claims().stream().map(claim -> claim.number().type().name()));
        tests(standing.references().stream().map(Plans.Reference::attribute));
        tests(standing.uniques().stream().map(Plans.UniqueValue::attribute));
      }
    }
  }

  private void tests(Stream<String> attributes) {
    attributes.distinct().forEach(name -> trail.tests(schema.attr(name).type(), null, false));
  }
}
