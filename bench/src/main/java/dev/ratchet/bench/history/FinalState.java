package dev.ratchet.bench.history;

import java.util.List;
import java.util.Map;

/**
 * The directory after the load.
 *
 * @param values from the first replica; a key that is missing is absent, or at version 0
 * @param identities from the first replica
 * @param missingUsers how many generated users the first replica lacks
 * @param digests of each replica's content, by server
 * @param settleSeconds how long every replica took to show a last write from each of the others, or
 *     infinity
 */
public record FinalState(
    Map<Key, Long> values,
    List<IdSighting> identities,
    long missingUsers,
    Map<String, String> digests,
    double settleSeconds) {
  long valueOf(Key key) {
    return values.getOrDefault(key, Key.ABSENT);
  }
}
