package dev.ratchet.store;

import dev.ratchet.model.LayerHead;
import java.util.List;

/**
 * What some changes write. It only adds: no key is deleted.
 *
 * @param values those that belong in substring indexes
 * @param ids the entries that it changes
 * @param seconds the latest arrival time of any of them
 */
public record AppliedBatch(
    KeyValueBatch writes,
    List<IndexedValue> values,
    long[] ids,
    long seconds,
    LayerHead head,
    Progress progress) {}
