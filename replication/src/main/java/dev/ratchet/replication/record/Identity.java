package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * What a server stores about itself alone. It is never copied by a re-seed.
 *
 * @param address empty until the founder first starts
 * @param trust lowered with every new invocation ID, and also while a new witness list is not yet
 *     synced
 * @param reason why the invocation ID last changed
 * @param founder whether this server may write the first voter set
 * @param cloned whether this server began as a copy of another one
 * @param countedVersion the newest version of its witness list that this disk knows to count, or 0
 * @param countedWitnesses that list
 * @param dismissal stored in the trailer
 * @param savedAlone whether the journal may have writes that were shown while its site was alone,
 *     and that no other site holds; stored in the trailer
 */
public record Identity(
    UUID invocationId,
    String address,
    byte[] token,
    Trust trust,
    String reason,
    long changedMillis,
    boolean founder,
    boolean cloned,
    long countedVersion,
    List<String> countedWitnesses,
    Dismissal dismissal,
    boolean savedAlone) {

  /** Stands in from the moment that an invocation ID is given up until the next one is drawn. */
  public static final UUID NO_INVOCATION_ID = new UUID(0, 0);

  /** What a new directory's first data directory holds until its server first starts. */
  public static Identity founding() {
    return blank(true, false);
  }

  /** Stands in on a disk that has no identity, because it is empty or damaged. */
  public static Identity missing(boolean cloned) {
    return blank(false, cloned);
  }

  private static Identity blank(boolean founder, boolean cloned) {
    return new Identity(
        NO_INVOCATION_ID,
        "",
        new byte[0],
        Trust.SOUND,
        "",
        0,
        founder,
        cloned,
        0,
        List.of(),
        Dismissal.NONE,
        false);
  }

  public static Identity read(ByteReader in) {
    return new Identity(
        Uuids.read(in),
        in.text(),
        in.bytes(),
        Trust.ofFlag(in.flag()),
        in.text(),
        in.varLong(),
        in.flag(),
        in.flag(),
        in.varLong(),
        in.texts(),
        Dismissal.NONE,
        false);
  }

  public void write(ByteWriter out) {
    Uuids.write(invocationId, out);
    out.text(address).bytes(token).flag(suspect()).text(reason).varLong(changedMillis);
    out.flag(founder).flag(cloned).varLong(countedVersion).texts(countedWitnesses);
  }

  /** The fields that later formats added. They go last in the file, and may be absent. */
  public void writeTrailer(ByteWriter out) {
    dismissal.write(out);
    trust.write(out);
    out.flag(savedAlone).varLong(dismissal.rivalEpoch());
  }

  public Identity withTrailer(ByteReader in) {
    Identity read = in.hasMore() ? withDismissal(Dismissal.read(in)) : this;
    read = in.hasMore() ? read.withTrust(Trust.read(in)) : read;
    return in.hasMore()
        ? read.withSavedAlone(in.flag()).withDismissal(read.dismissal.withRivalEpoch(in.varLong()))
        : read;
  }

  public boolean suspect() {
    return trust.isSuspect();
  }

  /** Whether a server that finds this identity at that address began as a copy of another. */
  public boolean isCloneAt(String found) {
    return cloned || !(address.isEmpty() || address.equals(found));
  }

  public boolean awaitsInvocationId() {
    return invocationId.equals(NO_INVOCATION_ID);
  }

  public Identity withInvocationId(UUID drawn) {
    return with(drawn, token, trust, countedVersion, countedWitnesses, dismissal);
  }

  public Identity withToken(byte[] current) {
    return with(invocationId, current, trust, countedVersion, countedWitnesses, dismissal);
  }

  public Identity cleared() {
    return withTrust(Trust.SOUND);
  }

  /** As it is stored while a new witness list is not yet synced. */
  public Identity unproven() {
    return withTrust(trust.atBest(Trust.UNPROVEN));
  }

  public Identity withTrust(Trust value) {
    return with(invocationId, token, value, countedVersion, countedWitnesses, dismissal);
  }

  public Identity counting(long version, List<String> witnesses) {
    return with(invocationId, token, trust, version, witnesses, dismissal);
  }

  public Identity withDismissal(Dismissal heard) {
    return with(invocationId, token, trust, countedVersion, countedWitnesses, heard);
  }

  public Identity withSavedAlone(boolean value) {
    return new Identity(
        invocationId,
        address,
        token,
        trust,
        reason,
        changedMillis,
        founder,
        cloned,
        countedVersion,
        countedWitnesses,
        dismissal,
        value);
  }

  private Identity with(
      UUID id,
      byte[] generation,
      Trust level,
      long version,
      List<String> witnesses,
      Dismissal heard) {
    return new Identity(
        id,
        address,
        generation,
        level,
        reason,
        changedMillis,
        founder,
        cloned,
        version,
        witnesses,
        heard,
        savedAlone);
  }
}
