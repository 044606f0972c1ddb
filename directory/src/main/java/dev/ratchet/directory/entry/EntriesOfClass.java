package dev.ratchet.directory.entry;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what is read from each entry of a rare class, and finds them through the objectClass index.
 * Safe for any thread.
 */
public final class EntriesOfClass<T> {
  /**
   * No older than the applied {@code usn}.
   *
   * @param terms those of the objectClass index under which such entries lie
   * @param listed all that the index lists there, which may be deleted or of another class by now
   * @param byId the same map for as long as none of them has changed
   */
  public record Known<T>(
      long usn, Catalog catalog, List<byte[]> terms, long[] listed, Map<Long, T> byId) {}

  private final PublishedState published;
  private final String objectClass;
  private final LongFunction<Optional<T>> reader;
  private final AtomicReference<@Nullable Known<T>> known = new AtomicReference<>();

  public EntriesOfClass(
      PublishedState published, String objectClass, LongFunction<Optional<T>> reader) {
    this.published = published;
    this.objectClass = objectClass;
    this.reader = reader;
  }

  @SuppressWarnings(
      "ReferenceEquality") // A change of the schema or the indexes makes a new catalog.
  public Known<T> current() {
    while (true) {
      Known<T> last = known.get();
      Catalog catalog = published.catalog();
      if (last != null && last.catalog == catalog && last.usn == published.seenUsn()) {
        return last;
      }
      List<byte[]> terms = last != null && last.catalog == catalog ? last.terms : terms(catalog);
      Known<T> next =
          refreshed(
              last != null && last.catalog.schema() == catalog.schema()
                  ? new Known<>(last.usn, catalog, terms, last.listed, last.byId)
                  : new Known<>(0, catalog, terms, new long[0], Map.of()));
      // Threads that notice a change together share what the first has made of it.
      if (known.compareAndSet(last, next) || (last != null && next.byId == last.byId)) {
        return next;
      }
    }
  }

  private List<byte[]> terms(Catalog catalog) {
    Filter ofClass =
        Filter.compile(
            com.unboundid.ldap.sdk.Filter.equals("objectClass", objectClass), catalog.schema());
    int index = Objects.requireNonNull(catalog.ready(Types.OBJECT_CLASS, false)).number();
    return ofClass
        .leaves()
        .map(leaf -> Keys.term(index, ((Filter.Equal) leaf).normalized()))
        .toList();
  }

  private Known<T> refreshed(Known<T> last) {
    long usn = published.appliedUsn();
    Ids ids = new Ids();
    last.terms.forEach(term -> ids.addAll(published.store().term(term)));
    long[] listed = ids.sorted();
    LongPredicate same =
        id -> Ids.contains(last.listed, id) && !published.history().mayHaveChanged(id, last.usn);
    Map<Long, T> byId = last.byId;
    if (listed.length != last.listed.length || !Arrays.stream(listed).allMatch(same)) {
      byId = new LinkedHashMap<>();
      for (long id : listed) {
        T read = same.test(id) ? last.byId.get(id) : reader.apply(id).orElse(null);
        if (read != null) {
          byId.put(id, read);
        }
      }
    }
    return new Known<>(usn, last.catalog, last.terms, listed, byId);
  }
}
