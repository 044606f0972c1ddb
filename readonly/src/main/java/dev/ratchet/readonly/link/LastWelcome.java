package dev.ratchet.readonly.link;

import static java.util.Comparator.reverseOrder;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Sha256;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.record.Reopenings;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Follows the label of a server that has been welcomed. A whole restore or a reopen can take its
 * enrolment away, and with it the key by which a source could say so. So each welcome has the
 * digest of a proof, which only the cluster secret can make. A source gives the proof away once it
 * lacks that enrolment, in a history that is neither the welcome's nor an earlier one.
 *
 * @param epochs with the rounds of the reopenings among those that it supersedes
 * @param certificate the follower's, as PEM
 */
public record LastWelcome(Credential.Label label, Epochs epochs, String certificate) {
  static final int PROOF_BYTES = 32;

  /** A knock has at most 64 KiB. */
  private static final int MOST_ROUNDS = 1000;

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

  /** What a source puts into its welcome. A follower only repeats it. */
  public static Epochs historyOf(Epochs epochs, Marks marks) {
    Stream<Long> rounds =
        Stream.concat(
                marks.reopenings().rounds().values().stream(),
                marks.under(Reopenings.UNHEARD).values().stream())
            .distinct()
            .sorted(reverseOrder())
            .limit(MOST_ROUNDS);
    return new Epochs(
        epochs.number(), Stream.concat(epochs.superseded().stream(), rounds).toList());
  }

  public boolean mayPrecede(long epoch, Marks marks) {
    return mayPrecede(new Timeline(epoch, marks.reopenings().lastRound()))
        || mayPrecede(new Timeline(epoch, marks.get(Reopenings.UNHEARD)));
  }

  /** A rival counts, since the cluster may have gone back twice to one backup or snapshot. */
  boolean mayPrecede(Timeline source) {
    return source.epoch() == epochs.number()
        ? source.reopenings() != 0 && !epochs.supersedes(source.reopenings())
        : !epochs.supersedes(source.epoch());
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
