package dev.ratchet.replication.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Format;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.record.ChangeCodec;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.record.MountedChanges;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Reopenings;
import dev.ratchet.replication.record.Sighting;
import dev.ratchet.replication.record.Trust;
import dev.ratchet.replication.record.Uuids;
import dev.ratchet.replication.wire.Message.Ack;
import dev.ratchet.replication.wire.Message.Ask;
import dev.ratchet.replication.wire.Message.Behind;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Compare;
import dev.ratchet.replication.wire.Message.Departed;
import dev.ratchet.replication.wire.Message.Duty;
import dev.ratchet.replication.wire.Message.Fate;
import dev.ratchet.replication.wire.Message.Flow;
import dev.ratchet.replication.wire.Message.Forward;
import dev.ratchet.replication.wire.Message.Forwarded;
import dev.ratchet.replication.wire.Message.Gap;
import dev.ratchet.replication.wire.Message.Gather;
import dev.ratchet.replication.wire.Message.Gathered;
import dev.ratchet.replication.wire.Message.Heads;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.LayerMessage;
import dev.ratchet.replication.wire.Message.LeaseMessage;
import dev.ratchet.replication.wire.Message.ListAsk;
import dev.ratchet.replication.wire.Message.ListHeld;
import dev.ratchet.replication.wire.Message.Nearby;
import dev.ratchet.replication.wire.Message.OwnerAsk;
import dev.ratchet.replication.wire.Message.OwnerReply;
import dev.ratchet.replication.wire.Message.Proof;
import dev.ratchet.replication.wire.Message.Pull;
import dev.ratchet.replication.wire.Message.Pulse;
import dev.ratchet.replication.wire.Message.Refresh;
import dev.ratchet.replication.wire.Message.Refreshed;
import dev.ratchet.replication.wire.Message.Rejection;
import dev.ratchet.replication.wire.Message.Relayed;
import dev.ratchet.replication.wire.Message.Removed;
import dev.ratchet.replication.wire.Message.Reply;
import dev.ratchet.replication.wire.Message.SeedAsk;
import dev.ratchet.replication.wire.Message.SeedReply;
import dev.ratchet.replication.wire.Message.Seen;
import dev.ratchet.replication.wire.Message.Standing;
import dev.ratchet.replication.wire.Message.Stop;
import dev.ratchet.replication.wire.Message.TimeAsk;
import dev.ratchet.replication.wire.Message.TimeReply;
import dev.ratchet.replication.wire.Message.TreeRole;
import dev.ratchet.replication.wire.Message.Trimmed;
import dev.ratchet.replication.wire.Message.WanNews;
import dev.ratchet.replication.wire.Message.Want;
import dev.ratchet.replication.wire.Message.WantBlocks;
import dev.ratchet.replication.wire.Message.WayOut;
import dev.ratchet.replication.wire.Message.Withdraw;
import java.util.List;

/** Messages in the {@link Format} that a link has agreed on. Safe on any thread. */
public final class MessageCodec {

  private static final List<Standing> STANDINGS = List.of(Standing.values());
  private static final List<Flow> FLOWS = List.of(Flow.values());

  private MessageCodec() {}

  public static void write(Message message, int format, ByteWriter out) {
    switch (message) {
      case Hello m -> {
        m.run().write(out.unsignedByte(1).text(m.address()).text(m.site()));
        Uuids.write(m.invocationId(), out);
        out.list(m.lineage(), Position::write).flag(m.empty()).flag(m.knowsVoters());
        writePulse(m.pulse(), out).varLong(m.epoch().number());
        out.list(m.epoch().superseded(), (number, to) -> to.varLong(number));
        out.varLong(m.rivalEpoch());
        m.reopenings().write(out).flag(m.accepted());
      }
      case Pulse m -> writePulse(m, out.unsignedByte(2)).flag(m.pastGate()).flag(m.vouched());
      case Message.Stalls m -> {
        out.unsignedByte(112).varLong(m.percent()).flag(m.lags());
        out.flag(m.holdsUpFiles());
      }
      case Message.Echo m -> out.unsignedByte(113).flag(m.returns());
      case TimeAsk m -> out.unsignedByte(110).signedVarLong(m.askedAt());
      case Message.ClusterTime m ->
          out.unsignedByte(144)
              .signedVarLong(m.askedAt())
              .varLong(m.serial())
              .signedVarLong(m.leastMillis())
              .signedVarLong(m.mostMillis());
      case TimeReply m ->
          out.unsignedByte(111).signedVarLong(m.askedAt()).signedVarLong(m.timeMillis());
      case Seen m -> m.sighting().write(out.unsignedByte(3));
      case Want m -> {
        out.unsignedByte(4).flag(m.duty() != Duty.NONE).flag(m.duty() == Duty.WITNESS);
        out.flag(m.role() == TreeRole.STANDBY).flag(m.role() == TreeRole.PARENT);
      }
      case LayerMessage m -> LayerCodec.write(m, out);
      case LeaseMessage m -> LeaseCodec.write(m, out);
      case Relayed m -> {
        m.anchor().write(out.unsignedByte(23).varLong(m.receiversUsn()).varLong(m.sendersUsn()));
        out.signedVarLong(m.timeMillis());
      }
      case WanNews m -> write(m, out.unsignedByte(140));
      case Gather m -> {
        m.wave().write(out.unsignedByte(142));
        out.varLong(m.noticeUsn());
      }
      case Gathered m -> {
        m.wave().write(out.unsignedByte(143));
        out.varLong(m.lastUsn()).texts(m.sites());
        out.flag(m.blocked());
        out.texts(m.noticed());
      }
      case Departed m ->
          out.unsignedByte(141).varLong(m.receiversUsn()).list(m.heads(), Position::write);
      case WayOut m -> out.unsignedByte(80).unsignedByte(FLOWS.indexOf(m.flow())).varLong(m.hops());
      case ListAsk m -> out.unsignedByte(27).varLong(m.usn());
      case ListHeld m -> out.unsignedByte(28).varLong(m.usn()).list(m.proposals(), Stamp::write);
      case Refresh m -> out.unsignedByte(25).varLong(m.question());
      case Refreshed m -> out.unsignedByte(26).varLong(m.question()).varLong(m.lastUsn());
      case Pull m ->
          out.unsignedByte(5)
              .varLong(m.stream())
              .varLong(m.afterUsn())
              .flag(m.follow())
              .flag(m.bulk())
              .list(m.heads(), Position::write)
              .list(m.wanted(), RunId::write);
      case WantBlocks m -> out.unsignedByte(61).varLong(m.stream());
      case Stop m -> out.unsignedByte(6).varLong(m.stream());
      case Changes m -> {
        if (m.block() instanceof PackedChanges packed) {
          packed.write(out.unsignedByte(50).varLong(m.stream()));
        } else if (m.block() instanceof MountedChanges mounted) {
          out.unsignedByte(60).varLong(m.stream()).list(mounted.heads(), Position::write);
        } else {
          ChangeCodec.write(m.changes(), out.unsignedByte(7).varLong(m.stream()));
        }
        out.varLong(m.untilUsn()).varLong(m.remaining()).varLong(m.durableUsn()).flag(m.urgent());
        out.list(m.note(), Position::write);
      }
      case Ack m -> {
        out.unsignedByte(8).varLong(m.heldUsn()).varLong(m.stream()).varLong(m.takenWeight());
        out.list(m.heads(), Position::write);
        out.signedVarLong(m.timeMillis());
      }
      case Behind m ->
          out.unsignedByte(9)
              .varLong(m.stream())
              .varLong(m.backlog())
              .varLong(m.seedBytes())
              .varLong(m.retryMillis());
      case Trimmed m ->
          out.unsignedByte(10)
              .varLong(m.stream())
              .varLong(m.trimmedUsn())
              .list(m.heads(), Position::write);
      case Ask m ->
          out.unsignedByte(11)
              .varLong(m.question())
              .varLong(m.usn())
              .flag(m.proof() != Proof.DURABLE)
              .flag(m.proof() == Proof.VOUCHED);
      case Reply m -> {
        out.unsignedByte(12).varLong(m.question()).varLong(m.lastUsn());
        m.trust().write(out);
      }
      case OwnerAsk m -> out.unsignedByte(180).varLong(m.question()).flag(m.takeOver());
      case OwnerReply m ->
          out.unsignedByte(181)
              .varLong(m.question())
              .flag(m.ready())
              .varLong(m.lastUsn())
              .signedVarLong(m.uptime());
      case Forward m -> {
        out.unsignedByte(182).varLong(m.id()).signedVarLong(m.sentAt()).bytes(m.request());
        out.list(m.notices(), WriteNotice::write);
      }
      case Withdraw m -> out.unsignedByte(184).varLong(m.id());
      case Forwarded m ->
          out.unsignedByte(183)
              .varLong(m.id())
              .flag(m.fate() == Fate.ANSWERED)
              .flag(m.fate() == Fate.TURNED_AWAY)
              .bytes(m.answer());
      case SeedAsk m -> out.unsignedByte(13).flag(m.wanted());
      case Nearby m -> out.unsignedByte(15).texts(m.addresses());
      case Rejection m -> out.unsignedByte(18).text(m.reason());
      case Message.Readmitted m -> out.unsignedByte(171).text(m.address()).varLong(m.version());
      case Message.Reopened m ->
          m.reopenings().write(out.unsignedByte(172)).list(m.heads(), Position::write);
      case Removed m -> out.unsignedByte(31).varLong(m.version());
      case Gap m -> m.origin().write(out.unsignedByte(30));
      case Message.Bulletins m ->
          out.unsignedByte(200)
              .list(
                  m.bulletins(),
                  (each, to) ->
                      to.fixed64(each.id()).varLong(each.leftMillis()).bytes(each.body()));
      case Compare _ -> out.unsignedByte(16);
      case Heads m -> out.unsignedByte(17).list(m.heads(), Position::write);
      case SeedReply m -> out.unsignedByte(14).flag(m.granted()).flag(m.reverted());
    }
  }

  public static Message read(ByteReader in, int format) {
    int kind = in.unsignedByte();
    return switch (kind) {
      case 1 ->
          new Hello(
              in.text(),
              in.text(),
              RunId.read(in),
              Uuids.read(in),
              positions(in),
              in.flag(),
              in.flag(),
              readHelloPulse(in),
              new Epochs(in.varLong(), in.list(ByteReader::varLong)),
              in.varLong(),
              Reopenings.read(in),
              in.flag(),
              format);
      case 2 -> readPulse(in);
      case 112 -> new Message.Stalls(in.varInt(), in.flag(), in.flag());
      case 113 -> new Message.Echo(in.flag());
      case 110 -> new TimeAsk(in.signedVarLong());
      case 144 ->
          new Message.ClusterTime(
              in.signedVarLong(), in.varLong(), in.signedVarLong(), in.signedVarLong());
      case 111 -> new TimeReply(in.signedVarLong(), in.signedVarLong());
      case 3 -> new Seen(Sighting.read(in));
      case 4 -> new Want(duty(in.flag(), in.flag()), role(in.flag(), in.flag()));
      case 5 ->
          new Pull(
              in.varInt(), in.varLong(), in.flag(), in.flag(), positions(in), in.list(RunId::read));
      case 66, 67, 68, 69, 70, 71 -> LayerCodec.read(kind, in);
      case 6 -> new Stop(in.varInt());
      case 61 -> new WantBlocks(in.varInt());
      case 7, 50, 60 ->
          new Changes(
              in.varInt(),
              block(kind, in),
              in.varLong(),
              in.varLong(),
              in.varLong(),
              in.flag(),
              positions(in));
      case 8 -> new Ack(in.varLong(), in.varInt(), in.varLong(), positions(in), in.signedVarLong());
      case 9 -> new Behind(in.varInt(), in.varLong(), in.varLong(), in.varLong());
      case 10 -> new Trimmed(in.varInt(), in.varLong(), positions(in));
      case 11 -> new Ask(in.varLong(), in.varLong(), proof(in.flag(), in.flag()));
      case 12 -> new Reply(in.varLong(), in.varLong(), Trust.read(in));
      case 13 -> new SeedAsk(in.flag());
      case 14 -> new SeedReply(in.flag(), in.flag());
      case 15 -> new Nearby(in.texts());
      case 200 ->
          new Message.Bulletins(
              in.list(from -> new Message.Bulletin(from.fixed64(), from.varLong(), from.bytes())));
      case 16 -> new Compare();
      case 17 -> new Heads(positions(in));
      case 18 -> new Rejection(in.text());
      case 120, 121, 122, 123, 124, 125, 126, 127, 128 -> LeaseCodec.read(kind, in);
      case 23 -> new Relayed(in.varLong(), in.varLong(), Position.read(in), in.signedVarLong());
      case 140 -> wanNews(in);
      case 142 -> new Gather(Position.read(in), in.varLong());
      case 143 -> new Gathered(Position.read(in), in.varLong(), in.texts(), in.flag(), in.texts());
      case 141 -> new Departed(in.varLong(), in.list(Position::read));
      case 80 -> new WayOut(flow(in.unsignedByte()), in.varInt());
      case 25 -> new Refresh(in.varLong());
      case 26 -> new Refreshed(in.varLong(), in.varLong());
      case 27 -> new ListAsk(in.varLong());
      case 28 -> new ListHeld(in.varLong(), in.list(Stamp::read));
      case 171 -> new Message.Readmitted(in.text(), in.varLong());
      case 172 -> new Message.Reopened(Reopenings.read(in), positions(in));
      case 31 -> new Removed(in.varLong());
      case 30 -> new Gap(RunId.read(in));
      case 180 -> new OwnerAsk(in.varLong(), in.flag());
      case 181 -> new OwnerReply(in.varLong(), in.flag(), in.varLong(), in.signedVarLong());
      case 182 ->
          new Forward(in.varLong(), in.signedVarLong(), in.bytes(), in.list(WriteNotice::read));
      case 183 -> new Forwarded(in.varLong(), fate(in.flag(), in.flag()), in.bytes());
      case 184 -> new Withdraw(in.varLong());
      default -> throw new NewerFormatException("message " + kind);
    };
  }

  private static ChangeBlock block(int kind, ByteReader in) {
    return switch (kind) {
      case 50 -> PackedChanges.read(in);
      case 60 -> new MountedChanges(positions(in));
      default -> new PlainChanges(ChangeCodec.read(in));
    };
  }

  /** The part that a hello carries too. */
  private static ByteWriter writePulse(Pulse pulse, ByteWriter out) {
    return out.flag(pulse.serving()).flag(pulse.suspect()).varLong(pulse.durableUsn());
  }

  private static Pulse readHelloPulse(ByteReader in) {
    boolean serving = in.flag();
    return new Pulse(serving, in.flag(), in.varLong(), serving, false);
  }

  private static Pulse readPulse(ByteReader in) {
    Pulse head = readHelloPulse(in);
    boolean pastGate = in.flag();
    boolean vouched = in.flag();
    return new Pulse(head.serving(), head.suspect(), head.durableUsn(), pastGate, vouched);
  }

  private static List<Position> positions(ByteReader in) {
    return in.list(Position::read);
  }

  private static void write(WanNews news, ByteWriter out) {
    out.unsignedByte(STANDINGS.indexOf(news.standing())).varLong(news.roundTripMillis());
  }

  private static WanNews wanNews(ByteReader in) {
    int standing = in.unsignedByte();
    if (standing >= STANDINGS.size()) {
      throw new MalformedException("unknown standing " + standing);
    }
    return new WanNews(STANDINGS.get(standing), in.varLong());
  }

  private static Flow flow(int code) {
    if (code >= FLOWS.size()) {
      throw new MalformedException("unknown flow " + code);
    }
    return FLOWS.get(code);
  }

  private static Proof proof(boolean shown, boolean vouched) {
    return vouched ? Proof.VOUCHED : shown ? Proof.SHOWN : Proof.DURABLE;
  }

  private static TreeRole role(boolean standby, boolean parent) {
    return parent ? TreeRole.PARENT : standby ? TreeRole.STANDBY : TreeRole.NONE;
  }

  private static Duty duty(boolean follow, boolean witness) {
    return witness ? Duty.WITNESS : follow ? Duty.NEIGHBOUR : Duty.NONE;
  }

  private static Fate fate(boolean answered, boolean turnedAway) {
    return answered ? Fate.ANSWERED : turnedAway ? Fate.TURNED_AWAY : Fate.UNKNOWN;
  }
}
