package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.reference.model.Deed;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Crowds;
import dev.ratchet.reference.server.Server;
import dev.ratchet.reference.server.Uuids;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One server between two steps.
 *
 * @param name the server's, in the history
 * @param entries what a search of everything gave, which the model has accepted
 */
public record Sight(
    String name, Server server, Client client, Model model, Uuids uuids, List<Entry> entries) {
  /** They differ from server to server, or change with sign-ins. */
  public static final Set<String> LOCAL =
      Set.of("uSNChanged", "modifyTimestamp", "whenChanged", "ratchetLastSignIn", "ratchetCodeUse");

  View view() {
    return model.view(name);
  }

  Filter narrow(Filter filter) {
    return Crowds.leftOut(model, filter);
  }

  List<Deed> deeds() {
    return model.deeds(name);
  }

  /** Without cn=config. */
  List<Entry> inBase() {
    return entries.stream().filter(entry -> entry.getDN().endsWith(Tree.BASE_DN)).toList();
  }

  /** As copies have them, without the members that URLs find. */
  Set<String> storedLines(Collection<? extends Entry> some) {
    Set<String> lines = uuids.lines(some);
    lines.removeIf(line ->
        Kind.DYNAMIC_GROUP.has(Expected.entryOf(line))
            && Expected.attributeOf(line).equals("member"));
    return lines;
  }

  public static Set<String> without(Set<String> attributes, Set<String> lines) {
    return lines.stream()
        .filter(line -> !attributes.contains(Expected.attributeOf(line)))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
