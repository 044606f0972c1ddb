package dev.ratchet.replication.join;

import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The witnesses of a damaged disk. Its journal does not say which of its last changes were saved.
 * But a witness holds each that was, and the gate will fetch it, unless that witness is lost too.
 */
final class RepairWitnesses {
  private final String address;
  private final Peers peers;
  private final Set<String> listed;
  private final Set<String> wanted;
  private final Set<String> excused = new HashSet<>();
  private boolean needed;

  RepairWitnesses(String address, Peers peers, Salvage salvage) {
    this.address = address;
    this.peers = peers;
    listed = new LinkedHashSet<>(salvage.witnessesOf(address));
    wanted = new LinkedHashSet<>(listed);
  }

  /** Keeps a link to each, so that a copy need not wait for one. */
  void reach() {
    wanted.forEach(peers::reach);
  }

  /** A witness that was lost stays suspect until it has heard this server's data. */
  boolean holdWhatTheyConfirmed(Ledger copy) {
    wanted.clear();
    wanted.addAll(copy.roster().present(List.copyOf(listed)));
    wanted.addAll(copy.serverLists().witnessLists().witnessesOf(address));
    needed = true;
    return awaited().isEmpty();
  }

  /** Those for whose sake a copy is refused. */
  List<String> awaited() {
    return wanted.stream().filter(witness -> needed && !isSound(witness)).toList();
  }

  /** Whether only suspects are awaited. They wait for this server in turn, so no time will help. */
  boolean needAnOperator() {
    return !awaited().isEmpty()
        && awaited().stream().allMatch(witness -> answering(witness) != null);
  }

  /** The operator gives up what those may have lost. Returns whether that was being asked. */
  boolean acceptLoss() {
    return needAnOperator() && excused.addAll(awaited());
  }

  private boolean isSound(String witness) {
    return answering(witness) instanceof Peer peer
        && (excused.contains(witness) || !peer.hasGoneBack());
  }

  private @Nullable Peer answering(String witness) {
    return peers.find(witness) instanceof Peer peer && peer.isInReach() && !peer.isEmpty()
        ? peer
        : null;
  }
}
