package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Sha256;
import dev.ratchet.model.Stamp;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The two highest claims to be the owner. Lower ones decide nothing any more. */
public final class OwnerClaims {
  private static final int KEPT = 2;

  /**
   * One run's claim, named by its change's stamp.
   *
   * @param resigned that run has outwaited all lower claims, and will never act on this one again
   */
  public record Claim(Stamp stamp, String address, boolean resigned) {}

  private final TreeMap<Stamp, Claim> claims = new TreeMap<>();

  /** The highest claim, unless it is resigned. */
  public @Nullable Claim standing() {
    return claims.isEmpty() || claims.lastEntry().getValue().resigned
        ? null
        : claims.lastEntry().getValue();
  }

  /** Whether a run may still hold a lease under a claim below the highest. */
  public boolean hasUnresignedRival() {
    return claims.size() == KEPT && !claims.firstEntry().getValue().resigned;
  }

  /** That of the changes which are made under a claim. No server runs under it. */
  public static RunId originOf(Stamp claim) {
    ByteWriter name = new ByteWriter();
    claim.write(name);
    return RunId.read(new ByteReader(Sha256.newDigest().digest(name.toArray())));
  }

  public long nextVersion() {
    return claims.isEmpty() ? 1 : claims.lastKey().version() + 1;
  }

  void add(Claim claim) {
    claims.put(claim.stamp, claim);
    if (claims.size() > KEPT) {
      claims.pollFirstEntry();
    }
  }

  void resign(Stamp stamp) {
    claims.computeIfPresent(stamp, (_, claim) -> new Claim(stamp, claim.address, true));
  }

  void clear() {
    claims.clear();
  }

  void write(ByteWriter out) {
    out.list(
        claims.values(),
        (claim, to) -> claim.stamp.write(to.text(claim.address).flag(claim.resigned)));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      String address = in.text();
      boolean resigned = in.flag();
      add(new Claim(Stamp.read(in), address, resigned));
    }
  }
}
