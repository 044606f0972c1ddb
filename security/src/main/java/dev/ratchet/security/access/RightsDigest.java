package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.security.policy.ReadRule;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Rule;
import dev.ratchet.security.policy.Scopes;
import dev.ratchet.state.change.Removals;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A hash of all that decides what a caller may read, which is the same on every server. */
final class RightsDigest {
  private RightsDigest() {}

  /** {@code guards} stands for the rules and policies that keep some secrets from the caller. */
  static int of(Rights rights, Stream<String> guards) {
    List<?> facts =
        List.of(
            rights.caller().id(),
            sorted(rights.grants().rules().stream().map(RightsDigest::text)),
            sorted(rights.readRules().all().stream().map(rule -> text(rule, rights))),
            sorted(rights.readRules().strays().stream()),
            sorted(guards));
    return Long.hashCode(Removals.hash(facts.toString().getBytes(UTF_8)));
  }

  private static String text(Rule rule) {
    return rule.role().name() + text(rule.scopes());
  }

  private static String text(ReadRule rule, Rights rights) {
    return List.of(
            sorted(Stream.concat(rule.attributes().stream(), rule.heirs().stream())),
            text(rule.scopes()),
            sorted(rule.audience().stream()),
            rule.opens(),
            rule.admits(rights))
        .toString();
  }

  private static String text(Scopes scopes) {
    return scopes.everywhere() + sorted(scopes.terms());
  }

  private static String sorted(Stream<?> parts) {
    return new TreeSet<>(parts.map(Object::toString).toList()).toString();
  }
}
