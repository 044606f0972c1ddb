package dev.ratchet.reference.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Auditing;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Mismatch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;

/** A search leaves a line just if it tests or returns what is audited. */
final class Audits {
  private static final List<Attribute> TRIED = List.of(Attribute.DESCRIPTION, Attribute.PASSWORD);

  private Audits() {}

  static void check(Sight sight) throws LDAPException, IOException {
    View view = sight.view();
    if (view.all(Kind.AUDIT_RULE).isEmpty()) {
      return;
    }
    for (String person : view.all(Kind.PERSON)) {
      for (Attribute attribute : TRIED) {
        Truth audited = new Auditing(view).ofTest(person, attribute);
        Filter has = Filter.createPresenceFilter(attribute.ldapName);
        boolean found = search(sight, person, has, "1.1", audited);
        search(sight, person, Client.ANY, attribute.ldapName, found ? audited : Truth.NO);
      }
    }
  }

  private static boolean search(
      Sight sight, String person, Filter filter, String attribute, Truth audited)
      throws LDAPException, IOException {
    String dn = sight.uuids().toProduct(sight.view().tree.dn(person));
    sight.server().security().audit().awaitLines();
    try (InputStream log = Files.newInputStream(sight.server().auditLog())) {
      log.skipNBytes(Files.size(sight.server().auditLog()));
      int found =
          sight.client().connection.search(dn, SearchScope.BASE, filter, attribute).getEntryCount();
      sight.server().security().audit().awaitLines();
      boolean line = new String(log.readAllBytes(), UTF_8).contains("\"operation\":\"search\"");
      if (audited == (line ? Truth.NO : Truth.YES)) {
        throw new Mismatch(
            "audit",
            "%s %s %s left %s line".formatted(person, filter, attribute, line ? "a" : "no"));
      }
      return found > 0;
    }
  }
}
