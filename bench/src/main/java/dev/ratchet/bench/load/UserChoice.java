package dev.ratchet.bench.load;

import dev.ratchet.bench.hospital.Shuffle;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Chooses users. Anyone reads any user, but each user is written by one session of one shard. */
final class UserChoice {
  private final LoadTarget target;
  private final int users;
  private final int stride;
  private final boolean uneven;
  private final Shuffle shuffle;
  private final AtomicInteger claimed = new AtomicInteger();

  UserChoice(LoadTarget target, int writers, boolean uneven) {
    this.target = target;
    this.uneven = uneven;
    users = target.hospital().users();
    stride = Math.max(1, writers) * target.shards();
    shuffle = new Shuffle(users, target.hospital().seed());
    if (stride > users) {
      throw new IllegalArgumentException(
          "%,d writing sessions need as many users, and the hospital has %,d"
              .formatted(stride, users));
    }
  }

  /** A share of the users for a new writing session. */
  int claimShare() {
    return claimed.getAndIncrement() * target.shards() + target.shard();
  }

  int anyUser(RandomGenerator random) {
    return shuffle.forward(rank(random, users, uneven));
  }

  int ownUser(RandomGenerator random, int share, boolean evenly) {
    int owned = Math.ceilDiv(users - share, stride);
    return shuffle.forward(rank(random, owned, uneven && !evenly) * stride + share);
  }

  int anyDevice(RandomGenerator random) {
    return rank(random, target.hospital().devices(), uneven);
  }

  private static int rank(RandomGenerator random, int count, boolean uneven) {
    return Shuffle.rank(random.nextDouble(), count, uneven);
  }
}
