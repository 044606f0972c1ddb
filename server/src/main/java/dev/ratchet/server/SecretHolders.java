package dev.ratchet.server;

import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.peer.trust.SecretPlea;
import dev.ratchet.peer.trust.ServerKey.Kind;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.record.ServerEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who holds which cluster secret, by the replicated {@link Marks}. So no revert, readmission or
 * read-only file hides that a removed server knows one. For the replica's thread.
 */
public final class SecretHolders {
  /** The newest secret that a server may have known when it was removed. */
  private static final String KNEW = "knew ";

  /** The oldest secret that a server still accepts, by its own word. */
  private static final String ACCEPTS = "accepts ";

  /** The same for an archive, by what the cluster accepted when it last heard from it. */
  private static final String SHOWN = "shown ";

  /** When a secret was last replaced, and when last so that no old snapshot gets the new one. */
  private static final String REPLACED = "replaced";

  private static final String ENDED = "ended";

  private final Roster roster;
  private final SecretLabel inUse;
  private final int oldest;
  private final Predicate<String> entitled;
  private final boolean ofRemoval;

  /** {@code held} has this server's secrets. */
  SecretHolders(Roster roster, Keyring held) {
    this.roster = roster;
    inUse = held.inUse().label();
    oldest = held.oldest().label().number();
    entitled = held.entitled();
    ofRemoval = held.isOfRemoval();
  }

  /** Call it with a server's removal, and with its readmission. */
  public void noteKnown(String address, int atLeast, ObjLongConsumer<String> mark) {
    mark.accept(named(KNEW + address), Math.max(atLeast, lastGiven(address)));
  }

  /** Has this server say which secrets it has given up, if that is news. */
  void noteOwn(String address, ObjLongConsumer<String> mark) {
    if (oldest > Math.max(1, accepts(address))) {
      mark.accept(named(ACCEPTS + address), oldest);
    }
  }

  /** Call it before {@link #noteOwn}. The first server to give a secret up notes the time. */
  void noteReplacement(String address, long nowMillis, ObjLongConsumer<String> mark) {
    if (oldest > Math.max(1, highest(ACCEPTS))) {
      mark.accept(timeOf(REPLACED), nowMillis);
      if (!entitled.test(address)) {
        mark.accept(timeOf(ENDED), nowMillis);
      }
    }
  }

  /** A snapshot from before this needs the secret copied to it. It is 0 if none does. */
  public long revertsNeedSecretBefore() {
    return roster.marks().get(timeOf(ENDED));
  }

  /** The same for a clone of a snapshot. */
  public long clonesNeedSecretBefore() {
    return roster.marks().get(timeOf(REPLACED));
  }

  /** Apart from the marks that hold secrets' numbers. */
  private String timeOf(String event) {
    return "time " + named(event);
  }

  /** The servers that have been removed, and know a secret which this one accepts. */
  public List<String> removedWithSecret() {
    Map<String, Long> known = roster.marks().under(named(KNEW));
    // The other side of a cut may have given it a later one.
    roster.removed().forEach(address -> known.merge(address, lastGiven(address), Math::max));
    known.values().removeIf(number -> number < oldest);
    return List.copyOf(known.keySet());
  }

  /** The listed servers that have yet to say that they refuse every removed server's secret. */
  public List<String> behind() {
    long known = highest(KNEW);
    return roster.active().stream()
        .map(ServerEntry::address)
        .filter(address -> known > 0 && accepts(address) <= known)
        .toList();
  }

  /**
   * The listed servers that the last removal did not give its secret, and that have not held it
   * since. The cluster may have gone back to before they were removed.
   */
  public List<String> passedOver() {
    return roster.active().stream().map(ServerEntry::address).filter(this::isPassedOver).toList();
  }

  private boolean isPassedOver(String name) {
    long held = Math.max(lastGiven(name), roster.marks().get(named(SHOWN + name)));
    return ofRemoval && held < inUse.number();
  }

  /** The highest number that any secret is known to have had. */
  public int highest() {
    return (int) highest("");
  }

  /**
   * The public keys to seal the secret in use to, for a server that lacks it: those of every disk
   * that it has had. This roster may not know of a removal yet, so being listed is not enough.
   */
  List<String> keysEntitledAt(String address) {
    if (lastGiven(address) < inUse.number()) {
      return List.of();
    }
    return roster.detailsSinceRemoval(address).stream()
        .flatMap(
            details -> Stream.of(Kind.values()).flatMap(kind -> kind.publicIn(details).stream()))
        .distinct()
        .toList();
  }

  /** The public key of each listed server's present disk, by address. */
  public Map<String, String> diskKeys() {
    Map<String, String> keys = new TreeMap<>();
    for (ServerEntry entry : roster.active()) {
      Kind.DISK.publicIn(entry.details()).ifPresent(key -> keys.put(entry.address(), key));
    }
    return keys;
  }

  /** An archive that holds the secret has published that key. */
  public void noteArchive(String key, ObjLongConsumer<String> mark) {
    mark.accept(archiveMark(key), retirements() + 1);
    if (isPassedOver(SecretPlea.ARCHIVE + key)) {
      mark.accept(named(SHOWN + SecretPlea.ARCHIVE + key), oldest);
    }
  }

  /** Voids the keys of all archives so far, for the secrets that are yet to be made. */
  public void retireArchives(ObjLongConsumer<String> mark) {
    mark.accept(archiveMark(""), retirements() + 1);
  }

  /** The names under which archives are to get the secret that a removal makes. */
  public List<String> archives() {
    Map<String, Long> keys = roster.marks().under(archiveMark(""));
    keys.values().removeIf(number -> number <= retirements());
    return keys.keySet().stream()
        .map(key -> SecretPlea.ARCHIVE + key)
        .filter(name -> !isPassedOver(name))
        .toList();
  }

  private long retirements() {
    return roster.marks().get(archiveMark(""));
  }

  private String archiveMark(String key) {
    return "key " + named(SecretPlea.ARCHIVE + key);
  }

  private long lastGiven(String address) {
    return Math.max(accepts(address), entitled.test(address) ? inUse.number() : 0);
  }

  private long accepts(String address) {
    return roster.marks().get(named(ACCEPTS + address));
  }

  private long highest(String kind) {
    return roster.marks().under(named(kind)).values().stream().reduce(0L, Math::max);
  }

  /** A fork keeps the marks, and numbers its secrets anew. */
  private String named(String rest) {
    return "secret " + inUse.clusterId() + " " + rest;
  }
}
