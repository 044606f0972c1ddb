package dev.ratchet.directory.dynamic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** An entry of the class {@code groupOfURLs}. Safe for any thread. */
public final class DynamicGroup {
  public static final String CLASS = "groupOfURLs";
  public static final Attr URL = BoundUrls.ATTR;

  /** Parsing takes many times the text's size, so threads take turns. */
  private static final Object COMPILING = new Object();

  private static final long MAX_PARSED_BYTES =
      Math.max(MemberUrl.MAX_TOTAL_BYTES, Runtime.getRuntime().maxMemory() / 256);
  private static final long MAX_COMPILED_SIZE = 4 * MAX_PARSED_BYTES;

  private final Directory directory;
  private final long id;
  private final Attr members;
  private volatile long size = -1;

  /** From these values, which were read once that USN was applied. */
  private record Compiled(List<byte[]> values, List<MemberUrl> urls, long usn) {}

  /** An import, a merge or an earlier release can bring more than a write may. */
  private volatile SoftReference<Compiled> compiled = new SoftReference<>(null);

  DynamicGroup(Entry entry, Directory directory) {
    this.directory = directory;
    id = entry.id();
    members = membersOf(entry);
  }

  public long id() {
    return id;
  }

  /** The attribute in which it shows whom its URLs find. */
  public Attr members() {
    return members;
  }

  /**
   * Compiled when they are first needed, and again if a name in them has changed or the heap has
   * had no room to keep them.
   */
  public List<MemberUrl> urls() {
    if (compiled.get() instanceof Compiled kept && kept.usn >= directory.published().renamedUsn()) {
      return kept.urls;
    }
    long usn = directory.appliedUsn();
    if (!(directory.getEvenIfHidden(id) instanceof Entry entry)) {
      return List.of();
    }
    List<byte[]> values = entry.values(URL);
    if (size() > MAX_COMPILED_SIZE
        || values.stream().anyMatch(url -> url.length > MAX_PARSED_BYTES)) {
      throw new BusyEntryException(
          "the memberURL of " + entry.dn() + " is too long for this server's heap; shorten it");
    }
    synchronized (COMPILING) {
      List<MemberUrl> urls =
          compiled.get() instanceof Compiled kept
                  && Arrays.deepEquals(kept.values.toArray(), values.toArray())
              ? kept.urls
              : values.stream()
                  .flatMap(value -> Stream.ofNullable(MemberUrl.parse(value, entry.schema())))
                  .filter(url -> url.base().isWithin(directory.base()))
                  .toList();
      compiled = new SoftReference<>(new Compiled(values, urls, usn));
      return urls;
    }
  }

  /** Of its URLs, as {@link MemberUrl#size} counts. A race only repeats work. */
  long size() {
    if (size < 0 && directory.getEvenIfHidden(id) instanceof Entry entry) {
      size = MemberUrl.size(entry.values(URL), entry.schema());
    }
    return Math.max(0, size);
  }

  /** Matches every such group, and an index answers it. */
  public static Filter any(Schema schema) {
    return Filter.compile(com.unboundid.ldap.sdk.Filter.equals("objectClass", CLASS), schema);
  }

  public static boolean isAmong(List<byte[]> classes, Schema schema) {
    ObjectClass own = Objects.requireNonNull(schema.objectClass(CLASS));
    return known(classes, schema).anyMatch(each -> each.isSubclassOf(own));
  }

  /** The same as {@link #members}. */
  public static Attr membersOf(Entry group) {
    boolean unique =
        known(group.values(Types.OBJECT_CLASS.attr()), group.schema())
            .anyMatch(each -> each.requires(Types.UNIQUE_MEMBER));
    return (unique ? Types.UNIQUE_MEMBER : Types.MEMBER).attr();
  }

  /** If not, the members that such a group stores can only be ones that were once computed. */
  public static boolean mayStoreMembers(List<byte[]> classes, Schema schema) {
    return known(classes, schema).anyMatch(each -> each.allows(Types.MEMBER));
  }

  private static Stream<ObjectClass> known(List<byte[]> classes, Schema schema) {
    return classes.stream()
        .flatMap(name -> Stream.ofNullable(schema.objectClass(new String(name, UTF_8))));
  }

  boolean includes(Entry entry, Reader reader) {
    for (MemberUrl url : urls()) {
      if (url.finds(entry, reader)) {
        return true;
      }
    }
    return false;
  }
}
