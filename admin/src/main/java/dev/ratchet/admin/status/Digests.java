package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Messages.Ids;
import dev.ratchet.admin.api.Messages.Names;
import dev.ratchet.admin.api.Messages.RowsRequest;
import dev.ratchet.admin.api.Slice;
import dev.ratchet.admin.client.Comparison;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.verify.EntryDigests;
import dev.ratchet.directory.verify.KeySample;
import dev.ratchet.model.Format;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * One server's side of a {@link Comparison}. It keeps nothing between requests.
 *
 * @param format the cluster's
 * @param view gives what counts of a stored record
 */
public record Digests(Directory directory, int format, UnaryOperator<byte[]> view) {
  /** The scan can feed no more. */
  private static final int HASHERS = 3;

  public Digests(Directory directory, int format) {
    this(directory, format, UnaryOperator.identity());
  }

  /**
   * The digest of a range, which ends early after {@code limit} entries. In a hurry it takes
   * several cores.
   */
  public byte[] slice(long from, long to, long limit, KeySample keys, boolean hurry) {
    var sum =
        new EntryDigests.Visitor() {
          final long[] buckets = new long[Slice.BUCKETS];
          long entries;
          long last = to;

          @Override
          public boolean visit(long id, long hash) {
            buckets[Slice.bucket(id)] += hash ^ id;
            if (++entries == limit) {
              last = id;
            }
            return entries != limit;
          }
        };
    try (ExecutorService hashers =
        Executors.newFixedThreadPool(HASHERS, Thread.ofPlatform().name("admin-hash").factory())) {
      scan(from, to, keys, hurry ? hashers : Runnable::run, sum);
    }
    return new Slice(sum.last, sum.entries, sum.buckets).encode();
  }

  /** Pairs of ID and hash. */
  public byte[] rows(RowsRequest request, KeySample keys) {
    BitSet buckets = BitSet.valueOf(request.bucketBits());
    LongStream.Builder pairs = LongStream.builder();
    scan(
        request.from(),
        request.to(),
        keys,
        Runnable::run,
        (id, hash) -> {
          if (buckets.get(Slice.bucket(id))) {
            pairs.add(id).add(hash);
          }
          return true;
        });
    return bytes(pairs.build().toArray());
  }

  public byte[] hashes(Ids request) {
    return bytes(LongStream.of(request.ids()).map(this::hash).toArray());
  }

  public Names names(Ids request) {
    Map<String, String> dns = new HashMap<>();
    for (long id : request.ids()) {
      Entry entry = directory.get(id);
      if (entry != null) {
        dns.put(Long.toString(id), entry.dn().toString());
      }
    }
    return new Names(dns);
  }

  private long hash(long id) {
    long[] found = {Comparison.ABSENT};
    scan(
        id,
        id,
        KeySample.ALL,
        Runnable::run,
        (_, hash) -> {
          found[0] = hash;
          return false;
        });
    return found[0];
  }

  /**
   * Servers of older formats hash no displacements. The format rises by a journal record, so a
   * comparison takes that for one more change on its way.
   */
  private void scan(
      long from, long to, KeySample keys, Executor hashers, EntryDigests.Visitor visitor) {
    EntryDigests.scan(directory, from, to, format >= Format.FOURTH, view, keys, hashers, visitor);
  }

  private static byte[] bytes(long[] values) {
    ByteBuffer out = ByteBuffer.allocate(values.length * Long.BYTES);
    out.asLongBuffer().put(values);
    return out.array();
  }
}
