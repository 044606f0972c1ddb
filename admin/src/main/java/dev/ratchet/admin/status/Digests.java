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
import dev.ratchet.platform.Json;
import dev.ratchet.readonly.source.Redaction;
import dev.ratchet.schema.Schema;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * One server's side of a {@link Comparison}. Under load nearly every slice leads to more questions,
 * so the hashes of the last few are kept, and each entry is read once.
 */
public final class Digests {
  /** The scan can feed no more. */
  private static final int HASHERS = 3;

  /** The one that is being compared, those ahead of it, and two for other comparisons. */
  private static final int KEPT_SLICES = 1 + Comparison.SLICES_AHEAD + 2;

  private static final long NO_LIMIT = -1;

  /** No slice has more entries, whatever is asked. That bounds a request's memory. */
  private static final int MOST_ENTRIES = 1 << 18;

  /** Gives what counts of a stored record. */
  private final Function<Schema, UnaryOperator<byte[]>> view;

  private final int mostEntries;

  private final SequencedMap<Start, Hashes> kept = new LinkedHashMap<>();

  private record Start(long from, KeySample keys) {}

  /** Pairs of ID and hash, for all entries from some ID up to {@code to}. */
  private record Hashes(long to, long[] pairs) {}

  Digests(Function<Schema, UnaryOperator<byte[]>> view, int mostEntries) {
    this.mostEntries = mostEntries;
    this.view = view;
  }

  public static Digests ofWholeEntries() {
    return new Digests(_ -> UnaryOperator.identity(), MOST_ENTRIES);
  }

  /** For either side of a comparison between a read-only server and its source. */
  public static Digests withoutSecrets() {
    return new Digests(
        schema -> record -> Redaction.withoutMarks(schema).ofRecord(record), MOST_ENTRIES);
  }

  /** Empty if the request is no part of a comparison. */
  public Optional<byte[]> answer(Directory directory, String uri, byte[] body) {
    QueryStringDecoder target = new QueryStringDecoder(uri);
    return Optional.ofNullable(
        switch (target.path()) {
          case "/api/slice" -> slice(directory, target).encode();
          case "/api/rows" ->
              bytes(rows(directory, Json.read(RowsRequest.class, body), keys(target)));
          case "/api/hashes" -> bytes(hashes(directory, Json.read(Ids.class, body), target));
          case "/api/names" -> Json.write(names(directory, Json.read(Ids.class, body), _ -> true));
          default -> null;
        });
  }

  /** A request with a limit begins a slice. One without asks again, up to another ID. */
  private Slice slice(Directory directory, QueryStringDecoder target) {
    Start start = new Start(number(target, "from"), keys(target));
    long to = number(target, "to");
    long limit = number(target, "limit");
    boolean hurry = target.parameters().containsKey("hurry");
    Hashes hashes =
        limit == NO_LIMIT
            ? upTo(directory, start, to, hurry)
            : keep(start, scan(directory, start, to, Math.clamp(limit, 1, mostEntries), hurry));
    long last = Math.min(to, hashes.to());
    long[] buckets = new long[Slice.BUCKETS];
    long[] pairs = hashes.pairs();
    int at = 0;
    for (; at < pairs.length && pairs[at] <= last; at += 2) {
      buckets[Slice.bucket(pairs[at])] += pairs[at + 1] ^ pairs[at];
    }
    return new Slice(last, at / 2, buckets);
  }

  /** Pairs of ID and hash. */
  private LongStream rows(Directory directory, RowsRequest request, KeySample keys) {
    BitSet buckets = BitSet.valueOf(request.bucketBits());
    Hashes hashes = upTo(directory, new Start(request.from(), keys), request.to(), false);
    if (hashes.to() < request.to()) {
      throw new IllegalArgumentException("that range has over " + mostEntries + " entries");
    }
    long[] pairs = hashes.pairs();
    LongStream.Builder rows = LongStream.builder();
    for (int at = 0; at < pairs.length && pairs[at] <= request.to(); at += 2) {
      if (buckets.get(Slice.bucket(pairs[at]))) {
        rows.add(pairs[at]).add(pairs[at + 1]);
      }
    }
    return rows.build();
  }

  /** What is kept of a slice, with whatever that lacks up to {@code to} and has room for. */
  private Hashes upTo(Directory directory, Start start, long to, boolean hurry) {
    Hashes known = recall(start);
    int room = mostEntries - known.pairs().length / 2;
    if (known.to() >= to || room == 0) {
      return known;
    }
    Hashes rest = scan(directory, new Start(known.to() + 1, start.keys()), to, room, hurry);
    LongStream both = LongStream.concat(LongStream.of(known.pairs()), LongStream.of(rest.pairs()));
    return keep(start, new Hashes(rest.to(), both.toArray()));
  }

  private synchronized Hashes recall(Start start) {
    return kept.getOrDefault(start, new Hashes(start.from() - 1, new long[0]));
  }

  private synchronized Hashes keep(Start start, Hashes hashes) {
    kept.putLast(start, hashes);
    if (kept.size() > KEPT_SLICES) {
      kept.pollFirstEntry();
    }
    return hashes;
  }

  /** It ends early after {@code limit} entries. In a hurry it takes several cores. */
  private Hashes scan(Directory directory, Start start, long to, long limit, boolean hurry) {
    var found =
        new EntryDigests.Visitor() {
          final LongStream.Builder pairs = LongStream.builder();
          long entries;
          long last = to;

          @Override
          public boolean visit(long id, long hash) {
            pairs.add(id).add(hash);
            if (++entries == limit) {
              last = id;
            }
            return entries != limit;
          }
        };
    try (ExecutorService hashers =
        Executors.newFixedThreadPool(HASHERS, Thread.ofPlatform().name("admin-hash").factory())) {
      EntryDigests.scan(
          directory,
          start.from(),
          to,
          view.apply(directory.schema()),
          start.keys(),
          hurry ? hashers : Runnable::run,
          found);
    }
    return new Hashes(found.last, found.pairs.build().toArray());
  }

  private LongStream hashes(Directory directory, Ids request, QueryStringDecoder target) {
    KeySample keys = keys(target);
    return LongStream.of(request.ids()).map(id -> hash(directory, id, keys));
  }

  private long hash(Directory directory, long id, KeySample keys) {
    long[] pair = scan(directory, new Start(id, keys), id, 1, false).pairs();
    return pair.length == 0 ? Comparison.ABSENT : pair[1];
  }

  public static Names names(Directory directory, Ids request, Predicate<Entry> shown) {
    Map<String, String> dns = new HashMap<>();
    for (long id : request.ids()) {
      Entry entry = directory.get(id);
      if (entry != null && shown.test(entry)) {
        dns.put(Long.toString(id), entry.dn().toString());
      }
    }
    return new Names(dns);
  }

  private static KeySample keys(QueryStringDecoder target) {
    return new KeySample(number(target, "keys"));
  }

  private static long number(QueryStringDecoder target, String name) {
    return Long.parseLong(target.parameters().getOrDefault(name, List.of("")).getFirst());
  }

  private static byte[] bytes(LongStream numbers) {
    long[] values = numbers.toArray();
    ByteBuffer out = ByteBuffer.allocate(values.length * Long.BYTES);
    out.asLongBuffer().put(values);
    return out.array();
  }
}
