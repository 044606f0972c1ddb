package dev.ratchet.replication.link;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Trust;
import dev.ratchet.replication.wire.Message.Proof;
import dev.ratchet.replication.wire.Message.Reply;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Puts one question to several servers: "do you hold, or show, my journal up to this USN?". A reply
 * becomes an answer only when this server has pulled all that the other one held as it replied. So
 * whatever an answering server knew, such as a rival claim or a later proposal, is known here.
 */
public final class Poll {
  /** One server's completed answer, and whether it was serving and vouched when it was asked. */
  public record Answer(RunId run, Trust trust, boolean serving, boolean vouched) {
    public boolean suspect() {
      return trust.isSuspect();
    }
  }

  private record Asked(Peer peer, Questions.Open open, boolean serving, boolean vouched) {}

  private final Peers peers;
  private final long usn;
  private final Proof proof;
  private final Map<String, Asked> asked = new HashMap<>();
  private final Map<String, Answer> answers = new LinkedHashMap<>();

  private final Set<String> renewing = new HashSet<>();

  private final long beganAt;
  private BooleanSupplier patient = () -> false;

  public Poll(Peers peers, long usn, Proof proof) {
    beganAt = peers.clock().awake();
    this.peers = peers;
    this.usn = usn;
    this.proof = proof;
  }

  /**
   * Says when nobody waits for the answers. A pull across the WAN repeats all the changes that are
   * in flight in the tree, so the poll then waits for those instead.
   */
  public Poll patientWhile(BooleanSupplier nobodyWaits) {
    patient = nobodyWaits;
    return this;
  }

  /** Dials, asks and pulls as far as it can now. Returns all answers so far, by address. */
  public Map<String, Answer> ask(Collection<String> addresses) {
    for (String address : addresses) {
      if (!answers.containsKey(address) || renewing.contains(address)) {
        ask(address);
      }
    }
    return answers;
  }

  /** Whether that server has replied, even if this one has yet to pull what it held. */
  public boolean hasReplied(String address) {
    return asked.get(address) instanceof Asked question && question.open.reply != null;
  }

  /** Asks again of those that have answered. An old answer stands until a new one replaces it. */
  public void renew() {
    answers.keySet().forEach(this::renew);
  }

  /** Asks again of those that have opened, or become vouched, since they answered. */
  public void renewOpened() {
    answers.forEach((address, answer) -> {
      if (peers.find(address) instanceof Peer peer
          && ((!answer.serving() && peer.isServing()) || (!answer.vouched() && peer.isVouched()))) {
        renew(address);
      }
    });
  }

  private void renew(String address) {
    if (renewing.add(address)) {
      asked.remove(address);
    }
  }

  private void ask(String address) {
    // Safety rule: answer-is-a-pull.
    Peer peer = peers.reach(address);
    if (peer == null || peer.isEmpty()) {
      return;
    }
    long age = peers.clock().awake() - beganAt;
    boolean waits =
        !peer.isLocal()
            && !peer.isFollowed()
            && age < peers.timing().voters().treeRoundTrip()
            && peers.isBusy()
            && patient.getAsBoolean();
    if (waits && age < peers.timing().voters().treeOutward()) {
      return;
    }
    Asked question = asked.get(address);
    if (question == null || question.peer.isClosed()) {
      asked.put(
          address,
          new Asked(peer, peer.questions().ask(usn, proof), peer.isServing(), peer.isVouched()));
      if (!waits) {
        // If the reply is prompt, a pull right behind the question saves a round trip.
        peer.inbound().refresh();
      }
      return;
    }
    Reply reply = question.open.reply;
    if (reply != null
        && (waits
            ? peer.inbound().heldUsn() >= reply.lastUsn()
            : peer.inbound().need(reply.lastUsn()))) {
      answers.put(
          address, new Answer(peer.run(), reply.trust(), question.serving, question.vouched));
      renewing.remove(address);
    }
  }
}
