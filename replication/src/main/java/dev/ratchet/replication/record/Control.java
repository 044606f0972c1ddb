package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.Lift;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.WriteNotice;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;

/** The payload of a change that belongs to the core and not to the directory. */
public sealed interface Control
    permits ServerEntry,
        MemberRecord,
        Control.Departure,
        Control.Claim,
        Control.Skip,
        Control.Proposal,
        Control.Settlement,
        Control.ServerList,
        Control.Presence,
        Control.Epoch,
        Control.RuledOut,
        Control.OwnerClaim,
        Control.OwnerResignation,
        Control.Succession,
        Control.Intent,
        Control.Notices,
        Control.RoundTrips,
        Control.Upgrade {

  /**
   * Takes a server out of the topology until it writes a list above {@code version}.
   *
   * @param declared true when an operator said so; then no gate or majority waits for it, and no
   *     server replicates with it, until a departure of a higher version that is not declared
   */
  record Departure(String address, long version, boolean declared) implements Control {}

  /** A run's bid for some ID pools. */
  record Claim(List<Integer> pools) implements Control {}

  /**
   * Gives up pools that a lost history may have used. It needs format 7.
   *
   * @param windowStart where new claims begin, unless a higher start is known
   */
  record Skip(BitSet pools, int windowStart) implements Control {
    private static Skip read(ByteReader in) {
      BitSet pools = new BitSet();
      for (int left = in.count(); left > 0; left--) {
        pools.set(in.varInt(), in.varInt());
      }
      return new Skip(pools, in.varInt());
    }

    private void write(ByteWriter out) {
      out.list(
          pools.stream().filter(pool -> pool == 0 || !pools.get(pool - 1)).boxed().toList(),
          (first, to) -> to.varLong(first).varLong(pools.nextClearBit(first)));
      out.varLong(windowStart);
    }
  }

  /** A run's bid to be the owner, named by its change's stamp. The highest stamp wins. */
  record OwnerClaim(String address) implements Control {}

  /** The run that acted on this claim has stopped for good. */
  record OwnerResignation(Stamp claim) implements Control {}

  /**
   * An owner takes over these changes of earlier ones, which voids every other intent of a lower
   * claim. It needs format 5.
   */
  record Succession(Stamp claim, List<Change> changes) implements Control {}

  /** A change that enters no journal until most voters have committed this. It needs format 5. */
  record Intent(Stamp claim, Change change) implements Control {}

  /**
   * All of an owner's open notices. It needs format 6.
   *
   * @param number counts the claim's records from 1, since a layer keeps only the last
   * @param lifts those of the changes since the record before
   * @param liftedUntil the highest version that the claim has lifted anything to
   */
  record Notices(
      Stamp claim, long number, List<WriteNotice> open, List<Lift> lifts, long liftedUntil)
      implements Control {}

  /** A possible voter set, named by its change's stamp. */
  record Proposal(List<String> voters) implements Control {}

  /** The proposal with this stamp is settled. */
  record Settlement(Stamp proposal) implements Control {}

  /** The round trips from a site to others, in milliseconds. It needs format 4. */
  record RoundTrips(String site, SortedMap<String, Long> millis) implements Control {}

  /** Every server can read this format, so its records may follow. */
  record Upgrade(int format) implements Control {}

  /**
   * The change's run serves under this invocation ID. It exposes a revert that undid the run.
   *
   * @param count of the run's changes up to this one, for a journal that has not counted them; or 0
   */
  record Presence(UUID invocationId, long count) implements Control {
    public Presence(UUID invocationId) {
      this(invocationId, 0);
    }
  }

  /** Servers that may hold something that no other does. It stands until another retires it. */
  sealed interface ServerList extends Control {
    String address();

    List<String> servers();

    List<Stamp> retired();
  }

  /**
   * The witnesses of the {@link ServerEntry} that follows it. It needs format 5.
   *
   * @param succeeded the other invocation IDs whose lists this identity has retired
   */
  record WitnessList(
      String address,
      UUID invocationId,
      List<String> servers,
      List<Stamp> retired,
      List<UUID> succeeded)
      implements ServerList {}

  /** The servers that one server is a witness for, beyond its own witnesses. */
  record WardList(String address, List<String> servers, List<Stamp> retired)
      implements ServerList {}

  /** The servers that had not answered when voters opened without a majority. */
  record UnheardList(String address, List<String> servers, List<Stamp> retired)
      implements ServerList {}

  /** The servers of other sites whose confirmations one server passes on to its site. */
  record RemoteList(String address, String site, List<String> servers, List<Stamp> retired)
      implements ServerList {}

  /**
   * The servers of other sites that a site asks after it is lost as a whole. It needs format 4.
   *
   * @param ready those of them that may become remote witnesses without the voters
   */
  record DeputyList(
      String address, String site, List<String> servers, List<String> ready, List<Stamp> retired)
      implements ServerList {}

  /**
   * The whole directory was restored to the point before this change. Its servers and voters begin
   * anew.
   *
   * @param skippedPools those that may have been claimed after the backup
   */
  record Epoch(long number, List<Integer> skippedPools, int windowStart) implements Control {}

  /** An operator chose this journal's epoch over a rival. It needs format 4. */
  record RuledOut(long epoch) implements Control {}

  static Control decode(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    int kind = in.unsignedByte();
    return switch (kind) {
      case 1 -> ServerEntry.read(in);
      case 2 -> new Departure(in.text(), in.varLong(), in.flag());
      case 3 -> {
        Claim claim = new Claim(in.list(ByteReader::varInt));
        yield in.hasMore() ? MemberRecord.read(in) : claim;
      }
      case 4 -> new Proposal(in.texts());
      case 5 -> new Settlement(Stamp.read(in));
      case 6 -> new Upgrade(in.varInt());
      case 7 -> new RemoteList(in.text(), in.text(), in.texts(), in.list(Stamp::read));
      case 80 -> new WardList(in.text(), in.texts(), in.list(Stamp::read));
      case 81 -> new UnheardList(in.text(), in.texts(), in.list(Stamp::read));
      case 89 ->
          new WitnessList(
              in.text(), Uuids.read(in), in.texts(), in.list(Stamp::read), in.list(Uuids::read));
      case 87 -> new DeputyList(in.text(), in.text(), in.texts(), in.texts(), in.list(Stamp::read));
      case 88 -> new RoundTrips(in.text(), Placement.readCosts(in));
      case 141 -> Skip.read(in);
      case 140 -> new RuledOut(in.varLong());
      case 11 -> new Epoch(in.varLong(), in.list(ByteReader::varInt), in.varInt());
      case LayerHead.PRESENCE -> new Presence(Uuids.read(in), in.hasMore() ? in.varLong() : 0);
      case 180 -> new OwnerClaim(in.text());
      case 181 -> new OwnerResignation(Stamp.read(in));
      case 182 -> new Succession(Stamp.read(in), ChangeCodec.read(in));
      case LayerHead.INTENT -> {
        Change change = new Change(Stamp.read(in), in.varLong(), false, in.bytes());
        yield new Intent(Stamp.read(in), change);
      }
      case LayerHead.NOTICES ->
          new Notices(
              Stamp.read(in),
              in.varLong(),
              in.list(WriteNotice::read),
              in.list(Lift::read),
              in.varLong());
      default -> throw new NewerFormatException("control record " + kind);
    };
  }

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case ServerEntry entry -> entry.write(out.unsignedByte(1));
      case Departure gone ->
          out.unsignedByte(2).text(gone.address).varLong(gone.version).flag(gone.declared);
      case Skip skip -> skip.write(out.unsignedByte(141));
      case RuledOut rival -> out.unsignedByte(140).varLong(rival.epoch);
      case Epoch epoch ->
          out.unsignedByte(11)
              .varLong(epoch.number)
              .list(epoch.skippedPools, (pool, to) -> to.varLong(pool))
              .varLong(epoch.windowStart);
      case Presence presence -> {
        Uuids.write(presence.invocationId, out.unsignedByte(LayerHead.PRESENCE));
        out.varLong(presence.count);
      }
      case Claim claim -> out.unsignedByte(3).list(claim.pools, (pool, to) -> to.varLong(pool));
      case MemberRecord members -> members.write(out.unsignedByte(3).varLong(0));
      case Proposal proposal -> out.unsignedByte(4).texts(proposal.voters);
      case Settlement settlement -> settlement.proposal.write(out.unsignedByte(5));
      case RemoteList list ->
          out.unsignedByte(7)
              .text(list.address)
              .text(list.site)
              .texts(list.servers)
              .list(list.retired, Stamp::write);
      case WitnessList list -> {
        Uuids.write(list.invocationId, out.unsignedByte(89).text(list.address));
        out.texts(list.servers).list(list.retired, Stamp::write).list(list.succeeded, Uuids::write);
      }
      case WardList list ->
          out.unsignedByte(80)
              .text(list.address)
              .texts(list.servers)
              .list(list.retired, Stamp::write);
      case DeputyList list ->
          out.unsignedByte(87)
              .text(list.address)
              .text(list.site)
              .texts(list.servers)
              .texts(list.ready)
              .list(list.retired, Stamp::write);
      case RoundTrips trips ->
          Placement.writeCosts(trips.millis, out.unsignedByte(88).text(trips.site));
      case UnheardList list ->
          out.unsignedByte(81)
              .text(list.address)
              .texts(list.servers)
              .list(list.retired, Stamp::write);
      case OwnerClaim claim -> out.unsignedByte(180).text(claim.address);
      case OwnerResignation resignation -> resignation.claim.write(out.unsignedByte(181));
      case Succession succession -> {
        succession.claim.write(out.unsignedByte(182));
        ChangeCodec.write(succession.changes, out);
      }
      case Intent(Stamp claim, Change change) -> {
        change.stamp().write(out.unsignedByte(LayerHead.INTENT));
        claim.write(out.varLong(change.previousUsn()).bytes(change.payload()));
      }
      case Notices notices -> {
        notices.claim.write(out.unsignedByte(LayerHead.NOTICES));
        out.varLong(notices.number).list(notices.open, WriteNotice::write);
        out.list(notices.lifts, Lift::write).varLong(notices.liftedUntil);
      }
      case Upgrade upgrade -> out.unsignedByte(6).varLong(upgrade.format);
    }
    return out.toArray();
  }
}
