package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Control;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Every list of remote witnesses that no later one has retired. A list retires only those that its
 * author had seen, so one from a lost run cannot hide a list that is in use.
 */
public final class RemoteLists {
  private final Map<Stamp, Control.RemoteList> lists = new TreeMap<>();
  private final Roster roster;

  RemoteLists(Roster roster) {
    this.roster = roster;
  }

  /**
   * The servers that may hold the only copy of a write outside this site.
   *
   * @param returning whether the asker had left itself. Only then can it have shown what went over
   *     a link whose two ends have both left.
   */
  public List<String> witnessesOf(String site, boolean returning) {
    // Safety rule: expired-may-return.
    Set<String> witnesses = new LinkedHashSet<>();
    for (Control.RemoteList list : lists.values()) {
      if (list.site().equals(site)) {
        boolean inUse = returning || !roster.hasDeparted(list.address());
        witnesses.addAll(
            inUse ? roster.present(list.witnesses()) : roster.staying(list.witnesses()));
      }
    }
    return List.copyOf(witnesses);
  }

  public List<Stamp> writtenBy(String address) {
    return lists.entrySet().stream()
        .filter(list -> list.getValue().address().equals(address))
        .map(Map.Entry::getKey)
        .toList();
  }

  void put(Control.RemoteList list, Stamp stamp) {
    list.retired().forEach(lists::remove);
    if (!list.witnesses().isEmpty()) {
      lists.put(stamp, list);
    }
  }

  void clear() {
    lists.clear();
  }

  void write(ByteWriter out) {
    out.varLong(lists.size());
    lists.forEach((stamp, list) -> stamp.write(out.bytes(list.encode())));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      put((Control.RemoteList) Control.decode(in.bytes()), Stamp.read(in));
    }
  }
}
