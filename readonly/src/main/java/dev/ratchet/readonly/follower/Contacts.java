package dev.ratchet.readonly.follower;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.peer.BlockedPeers;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Makes contact with the servers that a read-only one may follow. */
final class Contacts implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration GREET_EVERY = Duration.ofMinutes(1);

  final Sources sources;
  private final HomeCluster home;
  private final Dialer dialer;
  private final BlockedPeers blocked;
  private final Messages.Hello hello;
  private long greetedNanos = System.nanoTime();

  Contacts(
      Sources sources,
      HomeCluster home,
      Dialer dialer,
      BlockedPeers blocked,
      Messages.Hello hello) {
    this.sources = sources;
    this.home = home;
    this.dialer = dialer;
    this.blocked = blocked;
    this.hello = hello;
  }

  synchronized void requireUnblocked(String address) throws IOException {
    blocked.refresh();
    if (blocked.contains(address)) {
      throw new IOException("it is a blocked peer");
    }
  }

  Contact with(String address, Collection<Position> heads) throws IOException {
    requireUnblocked(address);
    Messages.Welcome last = home.lastWelcome();
    Link link = dialer.dial(address, last.epochs(), last.digestOfProof());
    try {
      Messages.Welcome welcome = greet(link);
      sources.learn(welcome.servers());
      if (!sources.sites().contains(welcome.site())) {
        throw new IOException(
            "it is in the site %s, which this server does not follow; set site"
                .formatted(welcome.site()));
      }
      byte[] held = new ByteWriter().list(heads, Position::write).toArray();
      return new Contact(
          link,
          address,
          welcome.site(),
          Messages.Comparison.read(link.call(Call.COMPARE, held, PATIENCE)));
    } catch (IOException | RuntimeException e) {
      link.close();
      throw e;
    }
  }

  private Messages.Welcome greet(Link link) throws IOException {
    var welcome = Messages.Welcome.read(link.call(Call.HELLO, hello.encode(), PATIENCE));
    if (welcome.clusterFormat() < Format.OLDEST_SPOKEN) {
      throw new IOException("its cluster has not been upgraded to 0.8.0 or later");
    }
    home.require(welcome);
    return welcome;
  }

  /**
   * A link outlasts an upgrade of the cluster's format, and a rotation of its secret. Returns
   * whether it was due.
   */
  boolean greetAgainIfDue(Contact source) throws IOException {
    boolean due = System.nanoTime() - greetedNanos > GREET_EVERY.toNanos();
    if (due) {
      greetedNanos = System.nanoTime();
      var _ = greet(source.link());
    }
    return due;
  }

  void confirmErasure(String address) {
    try (Link link = dialer.dial(address)) {
      var _ = link.call(Call.ERASED, hello.encode(), PATIENCE);
    } catch (IOException e) {
      // The next source asks for it again.
    }
  }

  /** Asks one server of a site. */
  Messages.Comparison compareWith(String site, Collection<Position> heads) throws IOException {
    for (String address : sources.of(site)) {
      try (Contact contact = with(address, heads)) {
        return contact.comparison();
      } catch (IOException e) {
        // Any other server of the site knows as much.
      }
    }
    throw new IOException("no server of the site " + site + " answers, which it may have followed");
  }

  /** Asks each of the other sites that this server may have followed. */
  List<Messages.Comparison> compareElsewhere(String site, Collection<Position> heads)
      throws IOException {
    List<Messages.Comparison> answers = new ArrayList<>();
    for (String other : sources.sites()) {
      if (!other.equals(site)) {
        answers.add(compareWith(other, heads));
      }
    }
    return answers;
  }

  @Override
  public void close() {
    dialer.close();
  }
}
