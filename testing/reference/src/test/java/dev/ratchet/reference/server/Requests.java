package dev.ratchet.reference.server;

import com.unboundid.ldap.sdk.AddRequest;
import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyDNRequest;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.UpdatableLDAPRequest;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PermissiveModifyRequestControl;
import com.unboundid.ldap.sdk.controls.SubtreeDeleteRequestControl;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Edit;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.Name;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.model.Texts;
import dev.ratchet.reference.model.Tree;
import java.util.List;

/** Turns steps into LDAP requests, with the names that the model expects their server to show. */
public record Requests(Tree tree, Uuids uuids) {
  public String dn(String entry) {
    return uuids.toProduct(tree.dn(entry));
  }

  public String newDn(Step step) {
    return uuids.toProduct(tree.dn(Name.parse(step.words().get(1))));
  }

  public UpdatableLDAPRequest update(Step step) {
    UpdatableLDAPRequest request =
        switch (step.verb()) {
          case "add" -> new AddRequest(entry(step));
          case "modify" -> new ModifyRequest(dn(step.subject()), modifications(step));
          case "delete" -> new DeleteRequest(dn(step.subject()));
          case "define" -> new ModifyRequest("cn=schema", definition(step));
          case "keytab" ->
              new ModifyRequest(
                  "cn=password-policy,cn=config",
                  new Modification(
                      ModificationType.REPLACE, "ratchetKeytab", Keytabs.of(step.words())));
          case "index" ->
              new ModifyRequest(
                  "cn=indexes,cn=config",
                  new Modification(
                      ModificationType.REPLACE, "ratchetIndex", step.subject() + " eq"));
          default -> {
            Name to = Name.parse(step.words().get(1));
            yield new ModifyDNRequest(
                dn(step.subject()), to.rdn(), !step.says("keep"), dn(to.parent()));
          }
        };
    if (step.says("permissive")) {
      request.addControl(new PermissiveModifyRequestControl());
    }
    if (step.says("tree")) {
      request.addControl(new SubtreeDeleteRequestControl());
    }
    List<Filter> terms =
        step.edits().stream()
            .filter(edit -> edit.kind() == Edit.Kind.ASSERT)
            .map(edit -> term(edit))
            .toList();
    if (!terms.isEmpty()) {
      request.addControl(new AssertionRequestControl(Filter.createANDFilter(terms)));
    }
    return request;
  }

  private Filter term(Edit condition) {
    String name = condition.attribute().ldapName;
    return condition.values().isEmpty()
        ? Filter.createNOTFilter(Filter.createPresenceFilter(name))
        : Filter.createEqualityFilter(name, texts(condition)[0]);
  }

  private static Modification definition(Step step) {
    String ward =
        "( 1.3.6.1.4.1.32473.1 NAME ( '%s' ) SUP name %s)"
            .formatted(
                step.subject().replace("|", "' '"),
                step.says("exact") ? "EQUALITY caseExactMatch " : "");
    String[] types =
        step.says("no-hours")
            ? new String[] {Founding.DRIFT_TYPE, ward}
            : new String[] {Founding.DRIFT_TYPE, Founding.HOURS_TYPE, ward};
    return new Modification(ModificationType.REPLACE, "attributeTypes", types);
  }

  Entry entry(Step add) {
    Name name = Name.parse(add.words().get(1));
    Entry entry = new Entry(newDn(add));
    entry.addAttribute("objectClass", Handles.Kind.of(add.subject()).classes);
    entry.addAttribute(name.attribute().ldapName, name.value());
    add.edits().forEach(edit -> entry.addAttribute(edit.attribute().ldapName, texts(edit)));
    return entry;
  }

  private List<Modification> modifications(Step step) {
    return step.edits().stream()
        .filter(edit -> edit.kind() != Edit.Kind.ASSERT)
        .map(edit -> new Modification(type(edit), edit.attribute().ldapName, texts(edit)))
        .toList();
  }

  private static ModificationType type(Edit edit) {
    return switch (edit.kind()) {
      case ADD -> ModificationType.ADD;
      case DELETE -> ModificationType.DELETE;
      case REPLACE -> ModificationType.REPLACE;
      case INCREMENT -> ModificationType.INCREMENT;
      case ASSERT -> throw new IllegalArgumentException("a condition is a control");
    };
  }

  private String[] texts(Edit edit) {
    Attribute attribute = edit.attribute();
    return edit.values().stream()
        .map(value -> uuids.toProduct(Texts.shown(tree, attribute, value)))
        .toArray(String[]::new);
  }
}
