package dev.ratchet.replication.topology;

import dev.ratchet.replication.ledger.Layout;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What is unsafe or mistaken in what operators have said of a site, as sentences. */
public final class LayoutWarnings {

  private final Ledger ledger;
  private final Layout layout;
  private final String site;
  private final List<String> warnings = new ArrayList<>();

  private LayoutWarnings(Ledger ledger, String site) {
    this.ledger = ledger;
    this.site = site;
    layout = ledger.roster().layout();
  }

  /** Those that one server's own settings have a part in. */
  public static List<String> of(Settings settings, Ledger ledger) {
    Placement placement = settings.placement();
    if (placement.equals(Placement.NONE) || ledger.roster().entry(settings.address()) == null) {
      return List.of();
    }
    LayoutWarnings found = new LayoutWarnings(ledger, settings.site());
    found.checkRoom(placement.room());
    found.checkStorage(placement.storage());
    found.checkLinks(placement);
    return List.copyOf(found.warnings);
  }

  private void checkRoom(String room) {
    if (room.isEmpty() || ledger.siteLists().of(site).members().size() < 2) {
      return;
    }
    Set<String> left =
        ledger.roster().active().stream()
            .filter(entry -> !(entry.site().equals(site) && entry.placement().room().equals(room)))
            .map(ServerEntry::address)
            .collect(Collectors.toSet());
    if (!ledger.siteLists().isGroup(site, left)) {
      warnings.add(
          "Losing the room "
              + room
              + " would stop the site "
              + site
              + ". Put at most a third of the site's servers in one room.");
    }
  }

  private void checkStorage(String storage) {
    if (!storage.isEmpty() && layout.hasOneStorage()) {
      warnings.add(
          "All sites share storage, so its revert would lose saved writes. Add a site on other storage.");
    }
  }

  private void checkLinks(Placement placement) {
    for (String other : placement.linkCosts().keySet()) {
      if (!other.equals(Placement.OTHER_SITES) && !layout.sites().containsKey(other)) {
        warnings.add(
            "The setting site-links names " + other + ", but no server is in such a site.");
      }
    }
    for (String other : layout.sites().keySet()) {
      if (!other.equals(site)
          && placement.costTo(other) == Placement.FORBIDDEN
          && ledger.siteMap().allows(site, other)) {
        warnings.add(
            "The forbidden link from "
                + site
                + " to "
                + other
                + " is in use, because no allowed links join them. Allow another in site-links.");
      }
    }
    if (layout.sites().size() > 1 && ledger.siteMap().secondSitesOf(site).isEmpty()) {
      warnings.add(
          "The site "
              + site
              + " may link only to sites that share its storage, so it counts as cut off. Allow another link in site-links.");
    }
  }
}
