package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.Value;
import dev.ratchet.reference.model.Handles.Kind;
import java.util.List;

/** The subtrees whose names read rules keep from one account, also while they are deleted. */
public record HiddenScopes(View view, String account) {
  /** Those that are surely hidden. */
  public List<String> dns() {
    List<String> rules =
        view.all(Kind.READ_RULE).stream()
            .filter(it -> !view.hasHad(it, Attribute.RULE_ATTRIBUTE))
            .toList();
    if (new Rights(view, account).isAdministrator() != Truth.NO
        || rules.stream().anyMatch(rule -> view.admits(rule, account) != Truth.NO)) {
      return List.of();
    }
    return rules.stream()
        .flatMap(rule -> view.factsOf(rule).stream())
        .<String>mapMulti((said, scopes) -> {
          if (said.fact() instanceof Value value && value.attribute() == Attribute.SCOPE) {
            scopes.accept(value.value());
          }
        })
        .filter(scope ->
            view.tree.isInPlace(view.tree.name(scope).parent()) && !view.tree.wasContested(scope))
        .map(view.tree::dn)
        .toList();
  }
}
