package dev.ratchet.system.clients;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPRequest;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import com.unboundid.ldap.sdk.controls.PreReadResponseControl;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** What a server said, without what LDAP leaves open: order and the spelling of names. */
record Answer(int code, String matchedDn, Set<String> content, String message) {
  static Answer of(LDAPConnection server, LDAPRequest request) throws LDAPException {
    LDAPResult result;
    try {
      result = server.processOperation(request);
    } catch (LDAPException e) {
      result = e.toLDAPResult();
    }
    Set<String> content = new TreeSet<>();
    if (result instanceof SearchResult search) {
      search.getSearchEntries().forEach(entry -> content.addAll(lines("", entry)));
    }
    // slapd also attaches these controls to some failures, where RFC 4527 gives them no meaning.
    if (result.getResultCode().intValue() == 0) {
      PreReadResponseControl before = PreReadResponseControl.get(result);
      PostReadResponseControl after = PostReadResponseControl.get(result);
      content.addAll(before == null ? List.of() : lines("before ", before.getEntry()));
      content.addAll(after == null ? List.of() : lines("after ", after.getEntry()));
    }
    return new Answer(
        result.getResultCode().intValue(),
        fold(Objects.requireNonNullElse(result.getMatchedDN(), "")),
        content,
        String.valueOf(result.getDiagnosticMessage()));
  }

  private static List<String> lines(String prefix, Entry entry) {
    String dn = prefix + fold(entry.getDN());
    List<String> lines = new ArrayList<>(List.of(dn));
    for (Attribute attribute : entry.getAttributes()) {
      boolean names =
          List.of("member", "uniqueMember", "seeAlso", "entryDN", "objectClass")
              .contains(attribute.getName());
      lines.add(dn + " " + attribute.getName());
      for (String value : attribute.getValues()) {
        lines.add(
            dn
                + " "
                + attribute.getName()
                + ": "
                + (names ? fold(value).replace(", ", ",") : value));
      }
    }
    return lines;
  }

  private static String fold(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  boolean agreesWith(Answer other) {
    return code == other.code && matchedDn.equals(other.matchedDn) && content.equals(other.content);
  }

  /** What this answer has and the other lacks. */
  String apartFrom(Answer other) {
    return code
        + " "
        + matchedDn
        + " "
        + content.stream().filter(line -> !other.content.contains(line)).limit(4).toList()
        + " "
        + message;
  }
}
