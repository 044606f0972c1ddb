package dev.ratchet.readonly.link;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.record.ChangeCodec;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Position;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.security.route.Reply;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.server.config.SettingReport;
import dev.ratchet.store.Family;
import dev.ratchet.write.request.PolicyError;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests and answers of each {@link Call}. */
public final class Messages {
  private Messages() {}

  /**
   * A follower's own word on itself.
   *
   * @param details as in a server entry
   */
  public record Hello(int newestFormat, String address, String site, String details) {
    public static Hello read(ByteReader in) {
      return new Hello(in.varInt(), in.text(), in.text(), in.text());
    }

    public byte[] encode() {
      return new ByteWriter()
          .varLong(newestFormat)
          .text(address)
          .text(site)
          .text(details)
          .toArray();
    }
  }

  /** A full server. */
  public record Listed(String address, String site) {
    public static Listed read(ByteReader in) {
      return new Listed(in.text(), in.text());
    }

    public void write(ByteWriter out) {
      out.text(address).text(site);
    }
  }

  /**
   * The source's site, and all full servers.
   *
   * @param format the link's
   * @param cluster its ID
   * @param digestOfProof see {@link LastWelcome}
   */
  public record Welcome(
      String site,
      List<Listed> servers,
      int format,
      String cluster,
      int clusterFormat,
      Epochs epochs,
      String digestOfProof) {
    public static Welcome read(ByteReader in) {
      String site = in.text();
      List<Listed> servers = in.list(Listed::read);
      if (!in.hasMore()) {
        throw new MalformedException("its release is older than 0.7.0, so upgrade it");
      }
      return new Welcome(
          site,
          servers,
          in.varInt(),
          in.text(),
          in.varInt(),
          LastWelcome.readEpochs(in),
          in.text());
    }

    public byte[] encode() {
      ByteWriter out = new ByteWriter().text(site).list(servers, Listed::write);
      out.varLong(format).text(cluster).varLong(clusterFormat);
      return LastWelcome.write(epochs, out).text(digestOfProof).toArray();
    }
  }

  /**
   * How a source stands to a follower's heads.
   *
   * @param now includes all that any server of the source's site had given a follower
   * @param lacking the origins of which the follower has more than that
   * @param afterUsn the follower needs nothing that the source's journal has up to here
   */
  public record Comparison(SessionToken now, List<RunId> lacking, long afterUsn) {
    public static Comparison read(ByteReader in) {
      return new Comparison(token(in), in.list(RunId::read), in.varLong());
    }

    public byte[] encode() {
      return beginWith(now).list(lacking, RunId::write).varLong(afterUsn).toArray();
    }
  }

  /**
   * Asks for the changes after a USN, and tells the follower's state and settings for the status.
   *
   * @param guesses a page of its counts of wrong passwords
   */
  public record Poll(
      long afterUsn,
      String state,
      List<SettingReport> settings,
      Troubles troubles,
      byte[] guesses) {
    public Poll(long afterUsn, String state, List<SettingReport> settings) {
      this(afterUsn, state, settings, Troubles.NONE, new byte[0]);
    }

    public Poll with(byte[] page) {
      return new Poll(afterUsn, state, settings, troubles, page);
    }

    public static Poll read(ByteReader in) {
      return new Poll(
          in.varLong(),
          in.text(),
          in.list(from -> new SettingReport(from.text(), from.text(), from.text(), from.flag())),
          new Troubles(in.texts(), in.texts()),
          in.hasMore() ? in.bytes() : new byte[0]);
    }

    public byte[] encode() {

      ByteWriter out =
          new ByteWriter()
              .varLong(afterUsn)
              .text(state)
              .list(
                  settings,
                  (each, to) ->
                      to.text(each.key())
                          .text(each.inUse())
                          .text(each.ofCluster())
                          .flag(each.own()));
      out.texts(troubles.alarms).texts(troubles.warnings);
      return (guesses.length == 0 ? out : out.bytes(guesses)).toArray();
    }
  }

  /** What the status is to say of a follower, in sentences. */
  public record Troubles(List<String> alarms, List<String> warnings) {
    public static final Troubles NONE = new Troubles(List.of(), List.of());
  }

  /**
   * The next changes, without their secrets.
   *
   * @param end where they end in the source's journal
   * @param blanked the attributes that lost values, apart from built-in secrets
   * @param passwords all that the follower may hold in a link's first news, and then what changed
   * @param timeMillis the cluster's time
   * @param nanos the source's monotonic clock
   * @param purgeHorizon the source's, for a copy that has these changes, or 0
   * @param timeIsGuessed the source lacks the cluster's time
   * @param guesses a page of its counts of wrong passwords
   */
  public record News(
      SessionToken end,
      List<Change> changes,
      Collection<String> blanked,
      List<HeldPassword> passwords,
      boolean more,
      long timeMillis,
      long nanos,
      long purgeHorizon,
      boolean timeIsGuessed,
      byte[] guesses) {
    public static News read(ByteReader in) {
      return new News(
          token(in),
          ChangeCodec.read(in),
          in.texts(),
          in.list(HeldPassword::read),
          in.flag(),
          in.varLong(),
          in.fixed64(),
          in.hasMore() ? in.varLong() : 0,
          in.hasMore() && in.flag(),
          in.hasMore() ? in.bytes() : new byte[0]);
    }

    public byte[] encode() {
      ByteWriter out = beginWith(end);
      ChangeCodec.write(changes, out);
      out.texts(blanked).list(passwords, HeldPassword::write);
      out.flag(more).varLong(timeMillis).fixed64(nanos);
      out.varLong(purgeHorizon).flag(timeIsGuessed);
      return (guesses.length == 0 ? out : out.bytes(guesses)).toArray();
    }
  }

  /**
   * Layers without their secrets, which must be mounted together.
   *
   * @param head of all of them
   * @param blanked as in {@link News}
   */
  public record Layers(
      SessionToken end, List<LayerRef> files, LayerHead head, Collection<String> blanked) {
    public static Layers read(ByteReader in) {
      return new Layers(token(in), in.list(LayerRef::read), LayerHead.read(in), in.texts());
    }

    public byte[] encode() {
      ByteWriter out = beginWith(end).list(files, LayerRef::write);
      head.write(out);
      return out.texts(blanked).toArray();
    }
  }

  public record LayerPlace(LayerRef layer, long offset) {
    public static LayerPlace read(ByteReader in) {
      return new LayerPlace(LayerRef.read(in), in.varLong());
    }

    public byte[] encode() {
      ByteWriter out = new ByteWriter();
      layer.write(out);
      return out.varLong(offset).toArray();
    }
  }

  /** Asks for the seed that was begun, or else for any from that USN on. */
  public record SeedWish(Position begun, long leastUsn) {
    public static SeedWish read(ByteReader in) {
      return new SeedWish(Position.read(in), in.varLong());
    }

    public byte[] encode() {
      ByteWriter out = new ByteWriter();
      begun.write(out);
      return out.varLong(leastUsn).toArray();
    }
  }

  /** A seed, which is named by its point in the source's journal, and each origin's last change. */
  public record SeedOffer(Position seed, List<Position> heads, long entries) {
    public static SeedOffer read(ByteReader in) {
      return new SeedOffer(Position.read(in), in.list(Position::read), in.varLong());
    }

    public byte[] encode() {
      ByteWriter out = new ByteWriter();
      seed.write(out);
      return out.list(heads, Position::write).varLong(entries).toArray();
    }
  }

  public record SeedPlace(Position seed, Family family, byte[] fromKey) {
    public static SeedPlace read(ByteReader in) {
      return new SeedPlace(Position.read(in), Family.valueOf(in.text()), in.bytes());
    }

    public byte[] encode() {
      ByteWriter out = new ByteWriter();
      seed.write(out);
      return out.text(family.name()).bytes(fromKey).toArray();
    }
  }

  /**
   * A part of one family.
   *
   * @param pairs keys in order, each followed by its value; empty at the family's end
   * @param blanked as in {@link News}
   */
  public record SeedPage(byte[] pairs, byte[] lastKey, Collection<String> blanked) {
    public static SeedPage read(ByteReader in) {
      return new SeedPage(in.bytes(), in.bytes(), in.texts());
    }

    public byte[] encode() {
      return new ByteWriter().bytes(pairs).bytes(lastKey).texts(blanked).toArray();
    }
  }

  /**
   * A point in the source's journal that includes a session's.
   *
   * @param exactly false if only the token's points in other sites are known to be included
   */
  public record Covered(SessionToken by, boolean exactly) {
    public static Covered read(ByteReader in) {
      return new Covered(token(in), in.flag());
    }

    public byte[] encode() {
      return beginWith(by).flag(exactly).toArray();
    }
  }

  public record SignIn(String name, byte[] password, String client) {
    public static SignIn read(ByteReader in) {
      return new SignIn(in.text(), in.bytes(), in.text());
    }

    public byte[] encode() {
      return new ByteWriter().text(name).bytes(password).text(client).toArray();
    }
  }

  /**
   * A full server's verdict. Its caller has a ticket in place of the password's hash.
   *
   * @param seen includes all that the verdict rests on
   */
  public record SignedIn(SessionToken seen, BindResult result) {
    public static SignedIn read(ByteReader in) {
      return new SignedIn(
          token(in),
          new BindResult(
              ResultCode.valueOf(in.varInt()),
              in.text(),
              in.flag() ? Caller.read(in).restingOn(readProof(in)) : Caller.ANONYMOUS,
              in.flag() ? readPolicy(in) : null));
    }

    private static PolicyState readPolicy(ByteReader in) {
      String error = in.text();
      return new PolicyState(
          error.isEmpty() ? null : PolicyError.valueOf(error),
          (int) in.signedVarLong(),
          (int) in.signedVarLong());
    }

    public byte[] encode() {
      ByteWriter out = beginWith(seen).varLong(result.code().intValue()).text(result.message());
      Caller.Proof proof = result.caller().proof();
      out.flag(proof != null);
      if (proof != null) {
        result.caller().write(out);
        write(proof, out);
      }
      out.flag(result.policy() != null);
      if (result.policy() instanceof PolicyState policy) {
        out.text(policy.error() == null ? "" : policy.error().name());
        out.signedVarLong(policy.secondsUntilExpiry()).signedVarLong(policy.graceSignIns());
      }
      return out.toArray();
    }
  }

  /**
   * A client's write or password change.
   *
   * @param message the request and its controls, as the client sent them
   * @param sentNanos it was not sent before this reading of the source's monotonic clock
   * @param number names it in a {@link Call#WITHDRAW}.
   * @param waitedMillis how long it had waited by {@code sentNanos}
   * @param judged its assertion, if the follower has judged terms that only it can
   */
  public record Update(
      byte[] ticket,
      byte[] message,
      long sentNanos,
      long number,
      long waitedMillis,
      byte @Nullable [] judged) {

    public static Update read(ByteReader in) {
      return new Update(
          in.bytes(),
          in.bytes(),
          in.fixed64(),
          in.varLong(),
          in.varInt(),
          in.hasMore() ? in.bytes() : null);
    }

    public byte[] encode() {
      ByteWriter out = new ByteWriter().bytes(ticket).bytes(message).fixed64(sentNanos);
      out.varLong(number).varLong(waitedMillis);
      return (judged == null ? out : out.bytes(judged)).toArray();
    }
  }

  /**
   * The answer to it.
   *
   * @param seen includes the write, or all that its refusal rests on
   * @param proof lets the sign-in outlive the caller's own change of password
   */
  public record Updated(SessionToken seen, Caller.Proof proof, LdapReply reply) {
    public static Updated read(ByteReader in) {
      return new Updated(token(in), readProof(in), LdapReply.of(Reply.read(in)));
    }

    public byte[] encode() {
      ByteWriter out = beginWith(seen);
      write(proof, out);
      reply.forServer().write(out);
      return out.toArray();
    }
  }

  /** A request to the admin interface. Its answer is the response's body. */
  public record Order(String uri, byte[] body) {
    public static Order read(ByteReader in) {
      return new Order(in.text(), in.bytes());
    }

    public byte[] encode() {
      return new ByteWriter().text(uri).bytes(body).toArray();
    }
  }

  private static SessionToken token(ByteReader in) {
    return SessionToken.decode(in.bytes());
  }

  private static ByteWriter beginWith(SessionToken token) {
    return new ByteWriter().bytes(token.encode());
  }

  private static Caller.Proof readProof(ByteReader in) {
    return new Caller.Proof(in.bytes(), /* isTicket= */ true, in.varLong());
  }

  private static void write(Caller.Proof ticket, ByteWriter out) {
    out.bytes(ticket.bytes()).varLong(ticket.passwordVersion());
  }
}
