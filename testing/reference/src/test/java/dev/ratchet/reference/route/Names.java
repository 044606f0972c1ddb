package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.AccountNames;
import dev.ratchet.reference.model.AccountNames.Form;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.security.signin.AccountName;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Whom a sign-in finds by each form of a name. No KDC runs, so a ticket is only its principal. */
public final class Names implements Route {
  @Override
  public void check(Sight sight, Dice dice) throws LDAPException {
    AccountNames names = new AccountNames(sight.view());
    for (String name : List.of("ann", "bob", "dan", "eve")) {
      for (Form form : Form.values()) {
        names.holders(form, name).ifPresent(holders -> check(sight, form, name, holders));
      }
    }
    boolean offered = sight.server().security().sasl().mechanisms().contains("GSSAPI");
    if (offered != sight.view().takesTickets()) {
      throw new Mismatch("tickets", offered ? "are offered" : "are not offered");
    }
  }

  private static void check(Sight sight, Form form, String name, List<String> holders) {
    String prefix = form + " " + name + " means ";
    Entry found = find(form, name, sight.server().directory());
    Mismatch.requireEqual(
        "name",
        holders.size() == 1 ? Set.of(prefix + Handles.uuid(holders.getFirst())) : Set.of(),
        found == null ? Set.of() : Set.of(prefix + sight.uuids().toModel(found.uuid().toString())));
  }

  private static Entry find(Form form, String name, Directory directory) {
    String domain = AccountNames.DOMAIN.toUpperCase(Locale.ROOT);
    String text =
        switch (form) {
          case UID -> "u:" + name;
          case LOGON -> domain + "\\" + name;
          case PRINCIPAL, TICKET -> name + "@" + domain;
        };
    return form == Form.TICKET
        ? AccountName.ofPrincipal(text, directory)
        : AccountName.parse(text, directory.base()).find(directory, () -> {});
  }
}
