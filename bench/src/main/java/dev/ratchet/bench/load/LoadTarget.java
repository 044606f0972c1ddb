package dev.ratchet.bench.load;

import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.client.Dialer;
import dev.ratchet.client.Servers;
import java.util.List;

/**
 * The servers under load, and what they hold.
 *
 * @param threads event loops to drive them with
 * @param shard which of {@code shards} processes this is; no two write the same key
 */
public record LoadTarget(
    Hospital hospital, Servers servers, Dialer dialer, int threads, int shard, int shards) {
  public LoadTarget {
    if (threads < 1) {
      throw new IllegalArgumentException("a load needs at least one thread");
    }
    if (shard < 0 || shard >= shards) {
      throw new IllegalArgumentException("a shard is I/N, with I from 0 to N - 1");
    }
  }

  public static int defaultThreads() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
  }

  public LoadTarget only(List<LDAPURL> urls) {
    return new LoadTarget(hospital, new Servers(urls, List.of()), dialer, threads, shard, shards);
  }

  public LoadTarget asShard(int index, int count) {
    return new LoadTarget(hospital, servers, dialer, threads, index, count);
  }

  public LoadTarget through(Dialer other) {
    return new LoadTarget(hospital, servers, other, threads, shard, shards);
  }
}
