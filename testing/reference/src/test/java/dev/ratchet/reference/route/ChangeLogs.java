package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.changelog.Cut;
import dev.ratchet.changelog.Cuts;
import dev.ratchet.changelog.LogEdit;
import dev.ratchet.changelog.LogReader;
import dev.ratchet.changelog.Publisher;
import dev.ratchet.changelog.Slice;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.server.Server;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Consumers of the change log, which go to any server that shows the latest cut. That server
 * numbers some of its changes first. A list stands in for the owner.
 */
public final class ChangeLogs implements Route, Cuts {
  private static final RunId OWNER = new RunId(1, 1);
  private static final int MOST_LATE = 6;
  private static final String[] ATTRIBUTES = {"*", "+"};

  /** A record has no values of an attribute that has lost its definition. */
  private record Reading(long number, boolean withHours) {}

  private final KeptHistories histories;
  private final List<byte[]> cuts = new ArrayList<>();
  private final Map<Reading, String> meanings = new HashMap<>();

  /** What the server had that made the latest cut. */
  private Set<Stamp> needed = Set.of();

  /** What a server must have to give each as its last number. */
  private final Map<Long, Set<Stamp>> numbers = new LinkedHashMap<>();

  /** Consumers whose full read is later than their number, and what their servers had then. */
  private final List<LogCopy> late = new ArrayList<>();

  private final Map<LogCopy, Set<Stamp>> readAt = new HashMap<>();

  private LogCopy copy;
  private boolean isRedefined;

  public ChangeLogs(Path scratch) {
    histories = new KeptHistories(scratch);
  }

  @Override
  public void check(Sight sight, Dice dice) throws IOException, LDAPException {
    publishAndFollow(sight, dice);
    if (!sight.model().hasHoard() && !sight.model().hasCrowd() && dice.oneIn(2)) {
      beginLate(sight, dice);
    }
  }

  /** The manual's first two steps, at a server that may be cut off, and with any time between. */
  private void beginLate(Sight sight, Dice dice) throws LDAPException {
    Set<Stamp> stamps = sight.server().stamps();
    List<Long> shown =
        numbers.entrySet().stream()
            .filter(it -> stamps.containsAll(it.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!shown.isEmpty() && late.size() < MOST_LATE) {
      long number = shown.get(Math.max(0, shown.size() - 1 - dice.below(2)));
      late.add(
          new LogCopy(number, sight.client().search(Tree.BASE_DN, Client.ANY, ATTRIBUTES), false));
      readAt.put(late.getLast(), stamps);
      late.getLast().story.append("\n  began at " + sight.name() + " with " + number);
    }
  }

  private void publishAndFollow(Sight sight, Dice dice) throws IOException, LDAPException {
    Server server = sight.server();
    if (sight.model().hasHoard()
        || !server.stamps().containsAll(needed)
        || (copy != null && dice.oneIn(2) && !isLast(sight))) {
      return;
    }
    needed = server.stamps();
    HistoryStore store = histories.of(sight);
    Publisher publisher =
        new Publisher(
            server.directory(),
            new Rescues.Kept(store, server),
            this,
            () -> 1,
            false,
            CompletableFuture::new);
    int count = dice.oneIn(2) && !sight.model().hasCrowd() ? 1 + dice.below(4) : 5000;
    Publisher.Result result;
    do {
      result = publisher.publish(count, Publisher.Leave.NONE, server.core().now);
    } while (result == Publisher.Result.MORE && (copy == null || !dice.oneIn(8)));
    LogReader reader = new LogReader(this, store);
    server.changeLog =
        (from, to, most) ->
            CompletableFuture.completedFuture(
                reader.read(latest(), from, to, most, Slice.Status.FRESH));
    isRedefined |= sight.deeds().stream().anyMatch(deed -> deed.step().verb().equals("define"));
    follow(sight);
    if (result != Publisher.Result.MORE) {
      compare(sight, copy);
    }
    numbers.put(Cut.decode(latest().stored()).last(), needed);
    for (LogCopy each : List.copyOf(late)) {
      // The records cannot correct what this server has yet to get.
      if (result != Publisher.Result.MORE && needed.containsAll(readAt.get(each))) {
        late.remove(each);
        if (goesOn(sight, each)) {
          compare(sight, each);
        }
      }
    }
  }

  private static boolean isLast(Sight sight) {
    return Model.SERVERS.stream()
        .allMatch(other -> sight.model().deeds(other).size() <= sight.deeds().size());
  }

  /** False if the consumer must begin again. */
  private boolean goesOn(Sight sight, LogCopy consumer) throws LDAPException {
    String above = "(changeNumber>=" + (consumer.number + 1) + ")";
    LDAPResult result =
        sight.client().send(new SearchRequest("cn=changelog", SearchScope.ONE, above));
    if (isRedefined && result.getResultCode().equals(ResultCode.E_SYNC_REFRESH_REQUIRED)) {
      return false;
    } else if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
      throw new Mismatch("change log", result.toString());
    }
    for (Entry record : ((SearchResult) result).getSearchEntries()) {
      consumer.take(record, sight.server().directory().schema());
    }
    return true;
  }

  private void follow(Sight sight) throws LDAPException {
    if (copy == null || !goesOn(sight, copy)) {
      long last =
          sight
              .client()
              .connection
              .getEntry("", "lastChangeNumber")
              .getAttributeValueAsLong("lastChangeNumber");
      copy = new LogCopy(last, sight.client().search(Tree.BASE_DN, Client.ANY, ATTRIBUTES), true);
      return;
    }
    if (!sight.model().hasCrowd()) {
      for (Entry record :
          sight.client().search("cn=changelog", Filter.create("(changeNumber=*)"))) {
        String text = record.toLDIFString();
        Reading number =
            new Reading(
                record.getAttributeValueAsLong("changeNumber"), sight.view().definesHours());
        Mismatch.requireEqual(
            "change number", Set.of(meanings.computeIfAbsent(number, _ -> text)), Set.of(text));
      }
    }
  }

  private static void compare(Sight sight, LogCopy copy) throws LDAPException {
    List<Entry> all = new ArrayList<>(sight.client().search(Tree.BASE_DN, Client.ANY, ATTRIBUTES));
    List<Entry> copied = copy.entries.values().stream().map(Entry::duplicate).toList();
    try {
      Mismatch.requireEqual("change log", judged(sight, all), judged(sight, copied));
    } catch (Mismatch e) {
      throw new Mismatch(e.route, e.getMessage().substring(e.route.length() + 2) + copy.story);
    }
  }

  /** The log has no secrets, and nothing that only servers write. */
  private static Set<String> judged(Sight sight, List<Entry> entries) {
    Schema schema = sight.server().directory().schema();
    Set<String> lines = new TreeSet<>();
    for (Entry entry : entries) {
      for (String line : sight.storedLines(List.of(entry))) {
        String attribute = Expected.attributeOf(line);
        if (attribute.equals("dn") || LogEdit.covers(schema.attr(attribute).type())) {
          lines.add(line);
        }
      }
    }
    return lines;
  }

  @Override
  public Latest latest() {
    return cuts.isEmpty() ? null : new Latest(cuts.getLast(), OWNER, cuts.size());
  }

  @Override
  public byte[] get(Cut.Link link) {
    return cuts.get((int) link.usn() - 1);
  }

  @Override
  public boolean append(Latest previous, byte[] stored) {
    return cuts.add(stored);
  }

  @Override
  public void close() {
    histories.close();
  }
}
