package dev.ratchet.admin.client;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Ids;
import dev.ratchet.admin.api.Messages.Names;
import dev.ratchet.admin.api.Messages.RowsRequest;
import dev.ratchet.admin.api.Slice;
import dev.ratchet.directory.verify.KeySample;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares servers' entries, while they take writes.
 *
 * <p>Vectors are never equal under load, so equality is established entry by entry. An entry whose
 * hashes differ is read again after every server has caught up with every other. If no server's
 * hash has moved, all hold the same changes to it and must agree. This is done twice, because a
 * server that receives an entry's creation and its deletion together shows no movement either.
 */
public final class Comparison {
  /** The hash of an entry that a server does not hold. */
  public static final long ABSENT = 0;

  /**
   * So far a server in a hurry may get beyond the slice that is being compared. Whatever is written
   * between the quickest and the slowest has to be read again.
   */
  public static final int SLICES_AHEAD = 2;

  private static final int STILL_PASSES = 2;
  private static final int MAX_PASSES = 4;
  private static final int MAX_SUSPECTS = 10_000;

  private final AdminClient client;
  private final List<Member> servers;
  private final Duration wait;
  private final NavigableSet<Long> suspects = new TreeSet<>();
  private final List<Difference> differences = new ArrayList<>();
  private final Map<Member, List<Member>> behind = new LinkedHashMap<>();
  private KeySample keys = new KeySample(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
  private @Nullable SliceScans<Member> scans;
  private boolean hurry;
  private boolean rechecking;
  private long entries;
  private long changing;

  /** An entry, and the servers grouped by the hash of their version of it. */
  public record Difference(long id, String dn, Map<Long, List<Member>> versions) {}

  /**
   * What was found. If some servers are {@code behind} others, differences may be mere lag.
   *
   * @param changing entries that were rewritten too often to be compared
   * @param keyShares the index keys of one entry in so many were looked up
   */
  public record Result(
      List<Member> servers,
      long entries,
      int keyShares,
      List<Difference> differences,
      long changing,
      Map<Member, List<Member>> behind) {}

  /**
   * The first server sets the ranges. Each catch-up, and a server's silence, may last as long as
   * {@code wait}.
   */
  public Comparison(AdminClient client, List<Member> servers, Duration wait) {
    this.client = client.bearingSilenceFor(wait);
    this.servers = new ArrayList<>(servers);
    this.wait = wait;
  }

  /** Lets each server use several cores and scan ahead, because someone is waiting. */
  public void hurry() {
    hurry = true;
  }

  /** Has the index keys of every entry looked up, and not those of a sample. */
  public void checkAllKeys() {
    keys = KeySample.ALL;
  }

  /** Waits for every server to have what every other has now, unless that has already failed. */
  public boolean catchUp() throws IOException {
    if (behind.isEmpty()) {
      List<List<Member>> lacking = Coverage.lacking(client, servers, servers, wait);
      for (int i = 0; i < servers.size(); i++) {
        if (!lacking.get(i).isEmpty()) {
          behind.put(servers.get(i), lacking.get(i));
        }
      }
    }
    return behind.isEmpty();
  }

  /** Compares about {@code limit} entries from an ID on, and returns the last ID covered. */
  public long compare(long from, int limit) throws IOException {
    Member reference = servers.getFirst();
    // All scan at once. Only a server whose limit fell at another ID has to scan again.
    List<Slice> slices = endingAlike(from, scansAt(from, limit).take());
    Slice first = slices.getFirst();
    long to = first.to();
    List<BitSet> differing = slices.stream().map(first::differingBuckets).toList();
    BitSet anywhere = new BitSet();
    differing.forEach(anywhere::or);
    if (!anywhere.isEmpty()) {
      Map<Long, Long> expected = rows(reference, from, to, anywhere);
      List<Integer> odd =
          IntStream.range(0, servers.size())
              .filter(i -> !differing.get(i).isEmpty())
              .boxed()
              .toList();
      AllAtOnce.map(odd, i -> unequalIds(expected, servers.get(i), from, to, differing.get(i)))
          .forEach(suspects::addAll);
    }
    if (suspects.size() >= MAX_SUSPECTS) {
      settle();
    }
    entries += first.entries();
    return to;
  }

  /** They end with the first server's, unless another has too many entries in that range. */
  private List<Slice> endingAlike(long from, List<Slice> tries) throws IOException {
    List<Slice> slices = tries;
    long to = tries.getFirst().to();
    while (true) {
      List<Slice> last = slices;
      long wanted = to;
      slices =
          AllAtOnce.map(
              IntStream.range(0, servers.size()).boxed().toList(),
              i ->
                  last.get(i).to() == wanted
                      ? last.get(i)
                      : slice(servers.get(i), from, wanted, -1));
      to = slices.stream().mapToLong(Slice::to).min().orElseThrow();
      if (to == wanted) {
        return slices;
      }
    }
  }

  private SliceScans<Member> scansAt(long from, int limit) {
    if (scans != null && !scans.areAt(servers, from)) {
      scans.end();
      scans = null;
    }
    if (scans == null) {
      scans =
          new SliceScans<>(
              servers,
              from,
              hurry ? SLICES_AHEAD : 0,
              (server, start) -> slice(server, start, Long.MAX_VALUE, limit));
    }
    return scans;
  }

  public List<Member> servers() {
    return List.copyOf(servers);
  }

  /** Goes on without a server that has failed. The call that failed can then be made again. */
  public void leaveOut(Member server) {
    servers.remove(server);
  }

  /** Has these entries examined again, wherever their IDs lie. */
  public void recheck(Collection<Long> ids) {
    rechecking |= suspects.addAll(ids);
  }

  public long entriesSoFar() {
    return entries;
  }

  public Result finish() throws IOException {
    settle();
    return new Result(
        List.copyOf(servers), entries, keys.shares(entries), differences, changing, behind);
  }

  private Slice slice(Member server, long from, long to, int limit) throws IOException {
    String path =
        "slice?from="
            + from
            + "&to="
            + to
            + "&limit="
            + limit
            + "&keys="
            + keys.turn()
            + (hurry ? "&hurry=yes" : "");
    return Slice.decode(client.bytes(server.adminUrl(), path, null));
  }

  private Set<Long> unequalIds(
      Map<Long, Long> expected, Member server, long from, long to, BitSet buckets)
      throws IOException {
    Map<Long, Long> found = rows(server, from, to, buckets);
    Set<Long> ids = new HashSet<>();
    expected.forEach((id, hash) -> {
      if (buckets.get(Slice.bucket(id)) && !hash.equals(found.remove(id))) {
        ids.add(id);
      }
    });
    ids.addAll(found.keySet());
    return ids;
  }

  private Map<Long, Long> rows(Member server, long from, long to, BitSet buckets)
      throws IOException {
    LongBuffer pairs =
        longs(server, "rows?keys=" + keys.turn(), new RowsRequest(from, to, buckets.toLongArray()));
    Map<Long, Long> rows = new HashMap<>();
    while (pairs.hasRemaining()) {
      rows.put(pairs.get(), pairs.get());
    }
    return rows;
  }

  private void settle() throws IOException {
    while (!suspects.isEmpty()) {
      List<Long> some = suspects.stream().limit(MAX_SUSPECTS).toList();
      settle(some);
      some.forEach(suspects::remove);
    }
  }

  private void settle(List<Long> ids) throws IOException {
    Map<Long, Map<Long, List<Member>>> open = unequalVersions(ids);
    Map<Long, Integer> stillFor = new HashMap<>();
    Map<Long, Map<Long, List<Member>>> certain = new LinkedHashMap<>();
    for (int pass = 0; pass < MAX_PASSES && !open.isEmpty() && catchUp(); pass++) {
      Map<Long, Map<Long, List<Member>>> now = unequalVersions(List.copyOf(open.keySet()));
      for (Long id : List.copyOf(now.keySet())) {
        if (!Objects.equals(now.get(id), open.get(id))) {
          stillFor.remove(id);
        } else if (stillFor.merge(id, 1, Integer::sum) == STILL_PASSES) {
          certain.put(id, now.remove(id));
        }
      }
      open = now;
    }
    if (!behind.isEmpty()) {
      certain.putAll(open);
    }
    Map<String, String> names = new HashMap<>();
    for (Member server : servers) {
      long[] unnamed =
          certain.keySet().stream()
              .filter(id -> !names.containsKey(id.toString()))
              .mapToLong(id -> id)
              .toArray();
      if (unnamed.length > 0) {
        names.putAll(client.post(server.adminUrl(), "names", new Ids(unnamed), Names.class).dns());
      }
    }
    changing += behind.isEmpty() ? open.size() : 0;
    certain.forEach((id, versions) ->
        differences.add(
            new Difference(id, names.getOrDefault(id.toString(), "entry " + id), versions)));
  }

  /** Reads each entry's hash on every server, and keeps the entries on which they disagree. */
  private Map<Long, Map<Long, List<Member>>> unequalVersions(List<Long> ids) throws IOException {
    Ids request = new Ids(ids.stream().mapToLong(id -> id).toArray());
    // Another sample may have found what is rechecked.
    String path = "hashes?keys=" + (rechecking ? KeySample.ALL : keys).turn();
    List<LongBuffer> hashes = AllAtOnce.map(servers, server -> longs(server, path, request));
    Map<Long, Map<Long, List<Member>>> unequal = new LinkedHashMap<>();
    for (Long id : ids) {
      Map<Long, List<Member>> versions = new LinkedHashMap<>();
      for (int i = 0; i < servers.size(); i++) {
        versions.computeIfAbsent(hashes.get(i).get(), _ -> new ArrayList<>()).add(servers.get(i));
      }
      if (versions.size() > 1) {
        unequal.put(id, versions);
      }
    }
    return unequal;
  }

  private LongBuffer longs(Member server, String path, Object request) throws IOException {
    return ByteBuffer.wrap(client.bytes(server.adminUrl(), path, request)).asLongBuffer();
  }
}
