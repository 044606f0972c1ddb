package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Handles.Kind;

/** Which reads leave a line in the audit log, as docs/audit-log.md has it. */
public record Auditing(View view) {
  /** For a search of the entry alone, whose filter is on that attribute. */
  public Truth ofTest(String entry, Attribute attribute) {
    Visibility scopes = new Visibility(view, Handles.ADMIN);
    return attribute.isSecret()
        ? Truth.YES
        : view.all(Kind.AUDIT_RULE).stream()
            .filter(rule ->
                view.sureValues(rule, Attribute.RULE_ATTRIBUTE).contains(attribute.ldapName))
            .map(rule -> scopes.covers(rule, entry))
            .reduce(Truth.NO, Truth::or);
  }
}
