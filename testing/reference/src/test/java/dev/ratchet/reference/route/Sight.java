package dev.ratchet.reference.route;

import dev.ratchet.reference.model.Expected;
import com.unboundid.ldap.sdk.Entry;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Server;
import dev.ratchet.reference.server.Uuids;
import java.util.List;
import java.util.Set;
import java.util.LinkedHashSet;
import java.util.stream.Collectors;

/**
 * One server between two steps.
 *
 * @param name the server's, in the history
 * @param entries what a search of everything gave, which the model has accepted
 */
public record Sight(
    String name, Server server, Client admin, View view, Uuids uuids, List<Entry> entries) {

  /** Without cn=config. */
  List<Entry> inBase() {
    return entries.stream().filter(entry -> entry.getDN().endsWith(Tree.BASE_DN)).toList();
  }

  public static Set<String> without(Set<String> attributes, Set<String> lines) {
    return lines.stream()
        .filter(line -> !attributes.contains(Expected.attributeOf(line)))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
