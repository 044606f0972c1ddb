package dev.ratchet.interop.foreign;

import dev.ratchet.interop.foreign.ImportedReadRules.ReadRule;
import java.util.Collection;
import java.util.List;

/** A {@link ReadRule} as text, in which {@code ratchet follow} sends it. */
public record CarriedReadRule(
    String name,
    String description,
    List<String> attributes,
    List<String> scopes,
    List<String> readers,
    List<String> audience) {
  public static CarriedReadRule of(ReadRule rule) {
    return new CarriedReadRule(
        rule.name(),
        rule.description(),
        texts(rule.attributes()),
        texts(rule.scopes()),
        texts(rule.readers()),
        texts(rule.audience()));
  }

  private static List<String> texts(Collection<?> values) {
    return values.stream().map(Object::toString).toList();
  }
}
