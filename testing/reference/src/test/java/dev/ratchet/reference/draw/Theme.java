package dev.ratchet.reference.draw;

import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.SignIns;
import java.util.List;
import java.util.stream.Stream;

/** What a history is about. A seed mixes a few, so that features meet and writes still collide. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
enum Theme {
  VALUES(
      "modify modify modify modify modify undo",
      "description mail displayName shadowMax sshPublicKey memberUid"),
  NAMES("add rename rename delete undelete modify", "uid ou cn"),
  UNITS("add-unit add rename-unit delete-unit undelete", "seeAlso"),
  REFERENCES("modify modify add rename delete undelete", "manager seeAlso member uniqueMember"),
  ENDS("modify modify modify modify modify modify wait delete undelete", "member ratchetMemberEnd"),
  MEMBERS("modify", "member uniqueMember ratchetMemberEnd groupType"),
  URLS("modify-url modify-url modify-url rename-unit modify", "memberURL description manager"),
  BARS(
      "modify modify bind",
      "userPassword nsAccountLock pwdAccountLockedTime pwdStartTime pwdEndTime"),
  CODES("modify code", "oathSecret oathTOTPTimeStepDrift", "y +member=g2 +ratchetNeedsCode=TRUE"),
  POLICIES(
      "modify modify modify-rule modify-rule bind wait",
      "userPassword member ratchetMaxIdle",
      "y MEMBER +pwdMaxAge=" + 3600 * SignIns.MAX_AGE_HOURS),
  ROLES(
      "modify modify rename delete",
      "member owner userPassword nsAccountLock description",
      "r MEMBER +ratchetRole=administrator",
      "r MEMBER SCOPE +ratchetRole=administrator",
      "r MEMBER SCOPE +ratchetRole=help-desk",
      "r MEMBER SCOPE +ratchetRole=personnel",
      "r MEMBER +ratchetRole=password-reader",
      "r MEMBER +ratchetRole=auditor",
      "r MEMBER +ratchetRole=operator",
      "r MEMBER +ratchetRole=monitor",
      "r +ratchetRole=group-owner",
      "r +ratchetRole=group-owner"),
  READ_RULES(
      "modify modify rename",
      "member manager description",
      "w SCOPE +ratchetAttribute=description",
      "h MEMBER SCOPE",
      "h MEMBER SCOPE +ratchetAttribute=description",
      "h MEMBER SCOPE +ratchetAttribute=manager"),
  UNIQUE_VALUES(
      "modify modify add rename delete undelete",
      "uid mail displayName",
      "q +ratchetAttribute=uid|mail",
      "q +ratchetAttribute=displayName"),
  SCHEMA("modify modify modify modify modify define", "ward"),
  HOURS("modify modify modify define bind wait", "logonHours"),
  IDLE_LIMITS("modify-rule modify-rule undo wait-long", "ratchetMaxIdle", "y MEMBER"),
  TICKETS(
      "modify modify add rename delete undelete keytab",
      "uid sAMAccountName userPrincipalName",
      "r MEMBER +ratchetRole=help-desk"),
  HIDDEN_UNITS(
      "modify modify modify modify delete-unit undelete",
      "member manager seeAlso",
      "h MEMBER SCOPE"),
  CROWDS("crowd add-unit rename-unit delete-unit add rename undelete", "member manager"),
  REMOVALS(
      "churn heal modify modify modify modify modify modify modify modify",
      "description displayName");

  final List<String> verbs;
  final List<Attribute> attributes;

  /** Each is a handle's letter and the edits of an add. */
  final List<String> rules;

  Theme(String verbs, String attributes, String... rules) {
    this.verbs = List.of(verbs.split(" ", -1));
    this.attributes = Stream.of(attributes.split(" ", -1)).map(Attribute::named).toList();
    this.rules = List.of(rules);
  }

  /** Only these are mixed into other themes' seeds. */
  boolean isQuick() {
    return this != CROWDS && this != REMOVALS;
  }
}
