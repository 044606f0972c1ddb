package dev.ratchet.ldap.connection;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.ratchet.security.policy.Caller;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One count of the open connections, by account and by address. Nobody has a quota while there is
 * room. A full server still takes newcomers into a reserve, and then closes the idlest connections
 * of its largest user. See journal/fair-shares-of-connections.md.
 */
public final class FairShares {
  /** How many an administrator may hold without ever giving way. */
  static final int ADMINISTRATORS_SHARE = 16;

  /** Time to sign in. Until then nobody can tell whose share a connection belongs to. */
  private static final long GRACE_NANOS = SECONDS.toNanos(5);

  private static final String ANONYMOUS = "anonymous";

  /** An account or an address, and its connections. All anonymous callers are one account. */
  public record User(String name, int connections) {}

  private static final class Count {
    int held;
  }

  private record Seat(
      ClientConnection connection,
      Count account,
      Count address,
      long activeNanos,
      boolean anonymous,
      boolean administers) {
    /** Behind a balancer all have one address, and so the lesser count tells them apart. */
    long size() {
      return administers && account.held <= ADMINISTRATORS_SHARE
          ? 0
          : (long) Math.max(account.held, address.held) << 32
              | Math.min(account.held, address.held);
    }

    boolean goesBefore(Seat other) {
      if (size() != other.size()) {
        return size() > other.size();
      }
      return anonymous == other.anonymous ? activeNanos - other.activeNanos < 0 : anonymous;
    }
  }

  private final Map<String, Count> accounts = new HashMap<>();
  private final Map<String, Count> addresses = new HashMap<>();
  private final List<Seat> seats = new ArrayList<>();

  private FairShares() {}

  /** The accounts and addresses with the most connections, the largest first. */
  public static List<User> largest(List<NetworkLoop> loops, int most) {
    FairShares all = new FairShares();
    open(loops).forEach(connection -> all.add(connection, connection.holder()));
    return Stream.concat(all.accounts.entrySet().stream(), all.addresses.entrySet().stream())
        .map(each -> new User(each.getKey(), each.getValue().held))
        .sorted(Comparator.comparingInt(user -> -user.connections()))
        .limit(most)
        .toList();
  }

  /**
   * Closes the connections over the limit. Newcomers that have yet to sign in displace nobody, and
   * have a limit of their own. For one thread at a time.
   */
  public static void trim(List<NetworkLoop> loops, int limit, int newcomerLimit) {
    FairShares settled = new FairShares();
    FairShares newcomers = new FairShares();
    long now = System.nanoTime();
    for (ClientConnection connection : open(loops)) {
      Caller caller = connection.holder();
      boolean isNew = caller.isAnonymous() && now - connection.openedNanos < GRACE_NANOS;
      (isNew ? newcomers : settled).add(connection, caller);
    }
    settled.trimTo(limit);
    newcomers.trimTo(limit - settled.seats.size() + newcomerLimit);
  }

  private static List<ClientConnection> open(List<NetworkLoop> loops) {
    return loops.stream()
        .flatMap(loop -> loop.connections.stream())
        .filter(ClientConnection::isOpen)
        .toList();
  }

  private void add(ClientConnection connection, Caller caller) {
    Count account =
        accounts.computeIfAbsent(caller.isAnonymous() ? ANONYMOUS : caller.dn(), _ -> new Count());
    Count address = addresses.computeIfAbsent(connection.clientAddress(), _ -> new Count());
    account.held++;
    address.held++;
    seats.add(
        new Seat(
            connection,
            account,
            address,
            connection.activeNanos(),
            caller.isAnonymous(),
            connection.isKnownAdministrator()));
  }

  private void trimTo(int limit) {
    while (seats.size() > limit) {
      int first = 0;
      for (int i = 1; i < seats.size(); i++) {
        first = seats.get(i).goesBefore(seats.get(first)) ? i : first;
      }
      Seat seat = seats.remove(first);
      seat.connection.giveWay(!seat.administers && seat.account.held <= ADMINISTRATORS_SHARE);
      seat.account.held--;
      seat.address.held--;
    }
  }
}
