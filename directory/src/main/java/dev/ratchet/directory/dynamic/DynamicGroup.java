package dev.ratchet.directory.dynamic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** An entry of the class {@code groupOfURLs}. Safe for any thread. */
public final class DynamicGroup {
  public static final String CLASS = "groupOfURLs";
  public static final Attr URL = Schema.standard().attr("memberURL");

  /** Parsing takes many times the text's size, so threads take turns. */
  private static final Object COMPILING = new Object();

  private static final long MAX_PARSED_BYTES =
      Math.max(MemberUrl.MAX_TOTAL_BYTES, Runtime.getRuntime().maxMemory() / 256);
  private static final long MAX_COMPILED_SIZE = 4 * MAX_PARSED_BYTES;

  private final Directory directory;
  private final long id;
  private final Attr members;
  private volatile long size = -1;

  /** An import, a merge or an earlier release can bring more than a write may. */
  private volatile SoftReference<List<MemberUrl>> compiled = new SoftReference<>(null);

  DynamicGroup(Entry entry, Directory directory) {
    this.directory = directory;
    id = entry.id();
    members = membersOf(entry.values(Types.OBJECT_CLASS.attr()), entry.schema());
  }

  public long id() {
    return id;
  }

  /** The attribute in which it shows whom its URLs find. */
  public Attr members() {
    return members;
  }

  /** Compiled when they are first needed, and again if the heap has had no room to keep them. */
  public List<MemberUrl> urls() {
    if (compiled.get() instanceof List<MemberUrl> kept) {
      return kept;
    }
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
      List<MemberUrl> urls = compiled.get();
      if (urls == null) {
        urls =
            values.stream()
                .flatMap(value -> Stream.ofNullable(MemberUrl.parse(value, entry.schema())))
                .filter(url -> url.base().isWithin(directory.base()))
                .toList();
        compiled = new SoftReference<>(urls);
      }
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

  public static boolean isAmong(List<byte[]> classes, Schema schema) {
    ObjectClass own = Objects.requireNonNull(schema.objectClass(CLASS));
    return known(classes, schema).anyMatch(each -> each.isSubclassOf(own));
  }

  private static Attr membersOf(List<byte[]> classes, Schema schema) {
    boolean unique = known(classes, schema).anyMatch(each -> each.requires(Types.UNIQUE_MEMBER));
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
