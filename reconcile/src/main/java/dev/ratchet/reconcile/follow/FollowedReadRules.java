package dev.ratchet.reconcile.follow;

import com.unboundid.ldap.sdk.SearchResultEntry;
import dev.ratchet.interop.foreign.CarriedReadRule;
import dev.ratchet.interop.importing.LiveImport;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Undo.EntryOutcome;
import dev.ratchet.schema.Dn;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Keeps hidden what the old server's acis hide. A rule is sent before the entry that it covers. */
final class FollowedReadRules {
  private final Destination cluster;
  private final boolean acceptOpenAccess;
  private final Map<UUID, List<CarriedReadRule>> byHolder = new HashMap<>();
  private final Map<UUID, EntryOutcome> untranslated = new LinkedHashMap<>();

  /** A rule can list only an entry that the cluster has, and these may come later. */
  private final Set<Dn> readers = new HashSet<>();

  private List<EntryOutcome> refusals = List.of();
  private boolean unsent;

  FollowedReadRules(Destination cluster, boolean acceptOpenAccess) {
    this.cluster = cluster;
    this.acceptOpenAccess = acceptOpenAccess;
  }

  void note(UUID uuid, SearchResultEntry entry) throws IOException {
    unsent |= !readers.isEmpty() && readers.contains(Dn.parseOrNull(entry.getDN()));
    List<CarriedReadRule> before = byHolder.get(uuid);
    forget(uuid);
    if (!entry.hasAttribute("aci")) {
      return;
    }
    LiveImport.Hiding hiding = LiveImport.hidingOf(entry);
    if (hiding.untranslated() && !acceptOpenAccess) {
      untranslated.put(
          uuid,
          new EntryOutcome(
              entry.getDN(),
              "",
              "an aci denies reading in a way that no read rule can. Add read rules in its place, and pass --accept-open-access"));
    }
    byHolder.put(uuid, hiding.rules());
    if (!hiding.rules().isEmpty() && !hiding.rules().equals(before)) {
      hiding.rules().forEach(rule -> rule.readers().forEach(dn -> readers.add(Dn.of(dn))));
      var _ = cluster.addReadRules(hiding.rules());
      unsent = true;
    }
  }

  void forget(UUID uuid) {
    byHolder.remove(uuid);
    untranslated.remove(uuid);
  }

  /** Call it once the entries have arrived. */
  void sendIfChanged(boolean retries) throws IOException {
    if (unsent || (retries && !refusals.isEmpty())) {
      refusals =
          cluster.addReadRules(byHolder.values().stream().flatMap(List::stream).toList()).stream()
              .map(Following.Result::outcome)
              .filter(outcome -> !outcome.problem().isEmpty())
              .toList();
      unsent = false;
    }
  }

  List<EntryOutcome> problems() {
    return Stream.concat(untranslated.values().stream(), refusals.stream()).toList();
  }
}
