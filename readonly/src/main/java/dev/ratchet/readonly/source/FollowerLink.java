package dev.ratchet.readonly.source;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.SessionToken;
import dev.ratchet.platform.Wording;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.replication.record.Position;
import dev.ratchet.server.Drain;
import dev.ratchet.server.ServingParts;
import dev.ratchet.server.config.SettingReport;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The source's end of one link, whose other end has proved an enrolment's key. */
final class FollowerLink implements Link.Handler {
  private static final int LONGEST_TEXT = 1024;
  private static final int LONGEST_POLL = 16 << 10;

  final Enrolment enrolment;
  private final Credential.Label label;
  private final Source source;
  private final ServingParts run;
  private final Supply supply;
  private final RelayedRequests requests;
  private volatile Messages.@Nullable Hello hello;
  private volatile @Nullable Link link;
  private volatile String state = "";
  private volatile List<SettingReport> settings = List.of();
  private volatile Messages.Troubles troubles = Messages.Troubles.NONE;
  private volatile long lagChanges;
  private volatile long heardNanos = System.nanoTime();

  FollowerLink(Source source, Credential.Label label, Enrolment enrolment) {
    this.label = label;
    this.source = source;
    this.enrolment = enrolment;
    run = source.run;
    supply =
        new Supply(
            run,
            source.journal,
            source.frontier,
            new HeldPasswords(
                run.directory(),
                source.configuration,
                enrolment.id(),
                source.reviewTurns,
                run.handle()::timeMillis));
    requests = new RelayedRequests(run, source.frontier, enrolment);
  }

  @Override
  public byte[] answer(Link on, Call call, ByteReader in) throws IOException {
    link = on;
    if (call == Call.HELLO && hello == null && in.array().length <= LONGEST_TEXT) {
      hello = Messages.Hello.read(in);
    }
    if (call != Call.ERASED) {
      requireWelcome();
    }
    heardNanos = System.nanoTime();
    byte[] answer = carryOut(call, in);
    // Safety rule: token-before-speaking.
    if (!run.handle().tokenUnchanged()) {
      throw new IOException("it is restarting");
    }
    if (call == Call.POLL) {
      requireWelcome();
    }
    return answer;
  }

  private void requireWelcome() throws Refused {
    if (!enrolment.holdsIn(run.directory())) {
      boolean awaited =
          hello instanceof Messages.Hello said
              && !Removal.awaiting(run.directory(), enrolment, said.address()).isEmpty();
      throw new Refused(
          awaited ? Refused.Reason.REMOVED_UNCONFIRMED : Refused.Reason.REMOVED,
          enrolment + " has been removed");
    } else if (!(hello instanceof Messages.Hello said)) {
      throw Refused.notNow("a link begins with a hello");
    } else if (said.newestFormat() < run.handle().format()) {
      throw Refused.notNow("the cluster has a newer format; upgrade this server");
    } else if (run.network().isBlocked(said.address())) {
      throw Refused.notNow("its blocked-peers names this server");
    } else if (run.server().drainStage() != Drain.Stage.NONE) {
      throw Refused.notNow("it is drained");
    }
  }

  private byte[] carryOut(Call call, ByteReader in) throws IOException {
    return switch (call) {
      case HELLO ->
          source.welcome(label, enrolment, Objects.requireNonNull(hello).newestFormat()).encode();
      case COMPARE -> supply.compare(in.list(Position::read)).encode();
      case POLL -> {
        Messages.Poll poll = Messages.Poll.read(in);
        if (in.array().length - poll.guesses().length > LONGEST_POLL) {
          throw Refused.notNow("its settings are too long");
        }
        settings = poll.settings();
        troubles = poll.troubles();
        follows(poll.state());
        Messages.News news = supply.after(poll.afterUsn(), poll.guesses());
        lagChanges = news.more() ? source.frontier.usn() - news.end().usn() : 0;
        yield news.encode();
      }
      case LAYERS -> {
        follows("catching-up");
        yield supply.give(source.inBackground(() -> source.layers.offer(supply::head))).encode();
      }
      case LAYER_PAGE ->
          source.inBackground(() -> source.layers.page(Messages.LayerPlace.read(in)));
      case SEED -> {
        follows("seeding");
        Messages.SeedWish wish = Messages.SeedWish.read(in);
        long leastUsn = Math.max(wish.leastUsn(), supply.seedFromUsn());
        yield source.seeds.offer(new Messages.SeedWish(wish.begun(), leastUsn)).encode();
      }
      case SEED_PAGE ->
          source.inBackground(() -> source.seeds.page(Messages.SeedPlace.read(in))).encode();
      case SESSION -> requests.cover(SessionToken.decode(in.array())).encode();
      case SIGN_IN -> requests.signIn(Messages.SignIn.read(in)).encode();
      case CERTIFICATE -> {
        requests.noteCertificate(in);
        yield new byte[0];
      }
      case PERMIT -> {
        source.permits.request(enrolment, Objects.requireNonNull(hello), in.varLong());
        yield new byte[0];
      }
      case UPDATE -> requests.update(Messages.Update.read(in), link()).encode();
      case WITHDRAW -> {
        requests.withdraw(in.varLong());
        yield new byte[0];
      }
      case ERASED -> {
        source.permits.confirmRemoval(enrolment, Messages.Hello.read(in).address());
        yield new byte[0];
      }
      case ORDER -> throw Refused.notNow("a read-only server gives no orders");
    };
  }

  private void follows(String now) {
    if (state.isEmpty()) {
      source.list(this);
    }
    state = Wording.cut(now, LONGEST_TEXT);
  }

  String address() {
    return Objects.requireNonNull(hello).address();
  }

  Link link() {
    return Objects.requireNonNull(link);
  }

  FollowerStatus status() {
    return new FollowerStatus(
        enrolment.id(),
        Objects.requireNonNull(hello),
        link().isOpen(),
        state,
        lagChanges,
        supply.heldPasswords(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos),
        settings,
        troubles);
  }
}
