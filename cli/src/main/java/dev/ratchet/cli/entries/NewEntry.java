package dev.ratchet.cli.entries;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldif.LDIFAddChangeRecord;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What adding a user and adding a group have in common. */
final class NewEntry {
  @Option(
      names = "--under",
      paramLabel = "DN",
      description = "The parent. Default: ou=people or ou=groups under the base, made if need be.")
  @Nullable String parent;

  @Option(names = "--set", paramLabel = "ATTRIBUTE=VALUE", description = "One more value.")
  List<String> values = List.of();

  /** Adds the entry, whose values give way to those set with options, and prints its DN. */
  void add(OneServer.Session session, RDN name, String defaultUnit, Entry entry)
      throws IOException {
    Entry given = new Entry("");
    for (String value : values) {
      String[] pair = value.split("=", 2);
      if (pair.length != 2) {
        throw new IllegalArgumentException("--set needs ATTRIBUTE=VALUE, not '" + value + "'");
      }
      given.addAttribute(pair[0], pair[1]);
    }
    for (var attribute : given.getAttributes()) {
      if (attribute.getName().equalsIgnoreCase("objectClass")) {
        entry.addAttribute(attribute);
      } else {
        entry.setAttribute(attribute);
      }
    }
    entry.addAttribute(name.getAttributes()[0]);
    entry.setDN(name + "," + (parent != null ? parent : unit(session, defaultUnit)));
    session.save(new LDIFAddChangeRecord(entry));
    System.out.println(Wording.safe(entry.getDN()));
  }

  private static String unit(OneServer.Session session, String unit) throws IOException {
    String dn = "ou=" + unit + "," + session.entry("").dn();
    if (session.find(Filter.createEqualityFilter("entryDN", dn)).isEmpty()) {
      Entry entry = new Entry(dn);
      entry.addAttribute("objectClass", "top", "organizationalUnit");
      entry.addAttribute("ou", unit);
      session.saveOnFirstUse(new LDIFAddChangeRecord(entry));
    }
    return dn;
  }
}
