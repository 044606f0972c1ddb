package dev.ratchet.replication.ledger;

import dev.ratchet.replication.record.Control.Departure;
import dev.ratchet.replication.record.Reopenings;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Named numbers that only rise. Each travels and is stored as the undeclared {@link Departure} of a
 * name that is no address. Every release keeps the highest of those and does nothing else with it,
 * so marks also work in a cluster that is half upgraded.
 */
public final class Marks {
  private static final String NO_ADDRESS = "mark ";

  private final NavigableMap<String, Long> values = new TreeMap<>();

  public static Departure record(String name, long value) {
    return new Departure(NO_ADDRESS + name, value, false);
  }

  /** It is 0 until it is first raised. */
  public long get(String name) {
    return values.getOrDefault(name, 0L);
  }

  /** Those whose names begin so, by the rest of their names. */
  public Map<String, Long> under(String prefix) {
    Map<String, Long> found = new TreeMap<>();
    values
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach((name, value) -> found.put(name.substring(prefix.length()), value));
    return found;
  }

  public Reopenings reopenings() {
    return new Reopenings(new TreeMap<>(under(Reopenings.MARK)));
  }

  void raise(String name, long value) {
    values.merge(name, value, Math::max);
  }

  /** Returns false for a real departure. */
  public boolean take(Departure record) {
    boolean isMark = record.address().startsWith(NO_ADDRESS);
    if (isMark) {
      raise(record.address().substring(NO_ADDRESS.length()), record.version());
    }
    return isMark;
  }

  Stream<Departure> records() {
    return values.entrySet().stream().map(mark -> record(mark.getKey(), mark.getValue()));
  }
}
