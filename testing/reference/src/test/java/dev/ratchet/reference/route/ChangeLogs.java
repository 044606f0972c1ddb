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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * One consumer of the change log, which goes to any server that shows the latest cut. That server
 * numbers some of its changes first. A list stands in for the owner.
 */
public final class ChangeLogs implements Route, Cuts {
  private static final RunId OWNER = new RunId(1, 1);
  private static final String[] ATTRIBUTES = {"*", "+"};

  /** A record has no values of an attribute that has lost its definition. */
  private record Reading(long number, boolean withHours) {}

  private final KeptHistories histories;
  private final List<byte[]> cuts = new ArrayList<>();
  private final Map<Reading, String> meanings = new HashMap<>();

  /** What the server had that made the latest cut. */
  private Set<Stamp> needed = Set.of();

  private LogCopy copy;
  private boolean isRedefined;

  public ChangeLogs(Path scratch) {
    histories = new KeptHistories(scratch);
  }

  @Override
  public void check(Sight sight, Dice dice) throws IOException, LDAPException {
    Server server = sight.server();
    if (sight.model().hasHoard()
        || !server.stamps().containsAll(needed)
        || (copy != null && dice.oneIn(2) && !isLast(sight))) {
      return;
    }
    needed = server.stamps();
    HistoryStore store = histories.of(sight);
    Publisher publisher =
        new Publisher(server.directory(), new Rescues.Kept(store, server), this, () -> 1, false);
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
      compare(sight);
    }
  }

  private static boolean isLast(Sight sight) {
    return Model.SERVERS.stream()
        .allMatch(other -> sight.model().deeds(other).size() <= sight.deeds().size());
  }

  private void follow(Sight sight) throws LDAPException {
    long from = copy == null ? 0 : copy.number + 1;
    LDAPResult result =
        sight
            .client()
            .send(
                new SearchRequest("cn=changelog", SearchScope.ONE, "(changeNumber>=" + from + ")"));
    if (copy == null
        || (isRedefined && result.getResultCode().equals(ResultCode.E_SYNC_REFRESH_REQUIRED))) {
      long last =
          sight
              .client()
              .connection
              .getEntry("", "lastChangeNumber")
              .getAttributeValueAsLong("lastChangeNumber");
      copy = new LogCopy(last, sight.client().search(Tree.BASE_DN, Client.ANY, ATTRIBUTES));
      return;
    } else if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
      throw new Mismatch("change log", result.toString());
    }
    for (Entry record : ((SearchResult) result).getSearchEntries()) {
      copy.take(record, sight.server().directory().schema());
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

  private void compare(Sight sight) throws LDAPException {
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
