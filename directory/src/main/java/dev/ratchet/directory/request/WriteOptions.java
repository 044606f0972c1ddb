package dev.ratchet.directory.request;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The request controls that change what a write does.
 *
 * @param unchanged entries on whose present state the caller decided; if one has changed by the
 *     time that the write is stamped, it fails with assertionFailed
 * @param readBack the attributes that will be read of the post-read
 */
public record WriteOptions(
    @Nullable Filter assertion,
    boolean preRead,
    boolean postRead,
    boolean permissiveModify,
    boolean treeDelete,
    List<Entry> unchanged,
    Requester requester,
    Predicate<Attr> readBack) {
  public static final WriteOptions NONE = new WriteOptions(null, false, false, false, false);

  public WriteOptions(
      @Nullable Filter assertion,
      boolean preRead,
      boolean postRead,
      boolean permissiveModify,
      boolean treeDelete) {
    this(
        assertion,
        preRead,
        postRead,
        permissiveModify,
        treeDelete,
        List.of(),
        Requester.STEADFAST,
        _ -> true);
  }

  public static WriteOptions ifUnchanged(List<Entry> entries) {
    return new WriteOptions(
        null, false, false, false, false, entries, Requester.STEADFAST, _ -> true);
  }

  public WriteOptions forRequester(Requester other) {
    return new WriteOptions(
        assertion, preRead, postRead, permissiveModify, treeDelete, unchanged, other, readBack);
  }

  public WriteOptions readingBack(Predicate<Attr> attributes) {
    return new WriteOptions(
        assertion,
        preRead,
        postRead,
        permissiveModify,
        treeDelete,
        unchanged,
        requester,
        attributes);
  }
}
