package dev.ratchet.readonly.link;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Sha256;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.replication.record.Epochs;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Follows the label of a server that has been welcomed at format 5. A whole restore can take its
 * enrolment away, and with it the key by which a source could say so. So each welcome has the
 * digest of a proof, which only the cluster secret can make. A source gives the proof away once it
 * is in an epoch that is neither the welcome's nor given up for it, and lacks that enrolment.
 *
 * @param certificate the follower's, as PEM
 */
public record LastWelcome(Credential.Label label, Epochs epochs, String certificate) {
  static final int PROOF_BYTES = 32;

  /** A source's answer to a label, in place of the go-ahead. The proof follows it. */
  static final int RESTORED_WITHOUT = 3;

  public static Optional<LastWelcome> in(byte[] knock) {
    ByteReader in = new ByteReader(knock);
    Credential.Label label = Credential.Label.read(in);
    return in.hasMore()
        ? Optional.of(new LastWelcome(label, readEpochs(in), in.text()))
        : Optional.empty();
  }

  static Epochs readEpochs(ByteReader in) {
    return new Epochs(in.varLong(), in.list(ByteReader::varLong));
  }

  static ByteWriter write(Epochs epochs, ByteWriter out) {
    return out.varLong(epochs.number()).list(epochs.superseded(), (each, to) -> to.varLong(each));
  }

  /** A rival epoch counts, since a second restore may be of a backup from before the first. */
  public boolean mayPrecede(long epoch) {
    return epoch != epochs.number() && !epochs.supersedes(epoch);
  }

  byte[] encode() {
    return write(epochs, new ByteWriter().raw(label.encode())).text(certificate).toArray();
  }

  public String digestOfProof(ClusterSecret secret) {
    return digestOf(proof(secret));
  }

  public byte[] answerWithProof(ClusterSecret secret) {
    return new ByteWriter().unsignedByte(RESTORED_WITHOUT).raw(proof(secret)).toArray();
  }

  static String digestOf(byte[] proof) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(proof));
  }

  private byte[] proof(ClusterSecret secret) {
    return secret.sign("ratchet-restored-without/1 " + HexFormat.of().formatHex(encode()));
  }
}
