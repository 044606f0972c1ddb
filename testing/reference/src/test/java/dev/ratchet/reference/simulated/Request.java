package dev.ratchet.reference.simulated;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldif.LDIFException;
import com.unboundid.ldif.LDIFReader;
import dev.ratchet.directory.Directory;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Set;

/** One write, and what its client heard. Each writes a value of its own. */
final class Request {
  static final String PERSON = "uid=ann,ou=icu,dc=h";
  static final String GROUP = "cn=nurses,dc=h";

  private static final Set<ResultCode> UNWRITTEN =
      Set.of(
          ResultCode.BUSY,
          ResultCode.UNAVAILABLE,
          ResultCode.ASSERTION_FAILED,
          ResultCode.NO_SUCH_ATTRIBUTE,
          ResultCode.ATTRIBUTE_OR_VALUE_EXISTS);

  enum Kind {
    INCREMENT("shadowMax"),
    /** It adds the next number, and then deletes the one that its server showed. */
    COUNT_UP("shadowMax"),
    /** It replaces the value that its server showed, on that condition. */
    SWAP("sn"),
    ADD_VALUE("description"),
    ADD_MEMBER("memberUid"),
    ADD_ENTRY("uidNumber"),
    /** These two write one attribute, plainly and on a condition that always holds. */
    REPLACE("cn"),
    REPLACE_AT_OWNER("cn"),
    /** Like a plain replace, with an add of a value beside it. It has waited in its server. */
    LATE_REPLACE("cn"),
    LOCK("pwdAccountLockedTime"),
    UNLOCK("pwdAccountLockedTime");

    final String attribute;

    Kind(String attribute) {
      this.attribute = attribute;
    }
  }

  final Kind kind;
  final String value;
  final long sentAt;

  /** What a swap expects. */
  String found = "";

  /** With no answer, the outcome is unknown. */
  ResultCode code = ResultCode.TIME_LIMIT_EXCEEDED;

  long answeredAt = Long.MAX_VALUE;

  Request(Kind kind, int number, long sentAt) {
    this.kind = kind;
    this.value = "v" + number;
    this.sentAt = sentAt;
  }

  static List<String> values(Directory directory, String dn, String attribute) {
    return directory.get(Dn.of(dn)).values(directory.schema().attr(attribute)).stream()
        .map(value -> new String(value, UTF_8))
        .toList();
  }

  String newEntry() {
    return "uid=" + value + ",dc=h";
  }

  ServerWrite write(Directory directory, Requester client) {
    found =
        values(directory, PERSON, (kind == Kind.COUNT_UP ? kind : Kind.SWAP).attribute).getFirst();
    String condition =
        switch (kind) {
          case SWAP -> "(sn=" + found + ")";
          case REPLACE_AT_OWNER -> "(cn=*)";
          default -> null;
        };
    try {
      Filter assertion = condition == null ? null : Filter.create(condition);
      return new ServerWrite.Command(
          ParsedWrite.of(
              LDIFReader.decodeChangeRecord(ldif().split("\\|", -1)), directory.schema()),
          new WriteOptions(assertion, false, false, false, false).forRequester(client));
    } catch (LDAPException | LDIFException e) {
      throw new IllegalStateException(e);
    }
  }

  private String ldif() {
    String modify = "dn: %s|changetype: modify|%s: %3$s|%3$s: %4$s";
    return switch (kind) {
      case INCREMENT -> modify.formatted(PERSON, "increment", kind.attribute, 1);
      case SWAP, REPLACE, REPLACE_AT_OWNER ->
          modify.formatted(PERSON, "replace", kind.attribute, value);
      case COUNT_UP ->
          modify.formatted(PERSON, "add", kind.attribute, Long.parseLong(found) + 1)
              + "|-|delete: shadowMax|shadowMax: "
              + found;
      case LATE_REPLACE ->
          modify.formatted(PERSON, "replace", kind.attribute, value)
              + "|-|add: description|description: "
              + value;
      case LOCK -> modify.formatted(PERSON, "replace", kind.attribute, "000001010000Z");
      case UNLOCK -> "dn: %s|changetype: modify|replace: %s".formatted(PERSON, kind.attribute);
      case ADD_VALUE -> modify.formatted(PERSON, "add", kind.attribute, value);
      case ADD_MEMBER -> modify.formatted(GROUP, "add", kind.attribute, value);
      case ADD_ENTRY ->
          "dn: %s|changetype: add|objectClass: account|objectClass: posixAccount|cn: x|gidNumber: 1|homeDirectory: /"
              .formatted(newEntry());
    };
  }

  void answered(ResultCode answer, long now) {
    code = answer;
    answeredAt = now;
  }

  boolean isSaved() {
    return code.equals(ResultCode.SUCCESS);
  }

  boolean mayBeWritten() {
    return !UNWRITTEN.contains(code);
  }

  @Override
  public String toString() {
    return "%s %s after %s, sent %.3f, %s at %.3f"
        .formatted(kind, value, found, sentAt / 1e6, code, Math.min(answeredAt / 1e6, 9999));
  }
}
