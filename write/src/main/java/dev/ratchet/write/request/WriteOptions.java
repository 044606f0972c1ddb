package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Author;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The request controls that change what a write does.
 *
 * @param unchanged entries on whose present state the caller decided; if one has changed by the
 *     time that the write is stamped, it fails with assertionFailed
 * @param names the names by which the write means certain entries, by ID; it fails in the same way
 *     if one no longer has its name
 * @param readBack the attributes that will be read of the pre-read or the post-read
 * @param sharesNumbers whether the write may give another entry the uidNumber or gidNumber of one
 *     that came from another directory
 * @param needsOwner whether only the cluster's owner may make the write
 * @param command the operator's command that makes it, if any
 * @param backdatedTo if present, the write gets the least version that beats what it overwrites,
 *     and at most this one. It then loses to every later write that it has not seen.
 */
public record WriteOptions(
    @Nullable Filter assertion,
    boolean preRead,
    boolean postRead,
    boolean permissiveModify,
    boolean treeDelete,
    List<Entry> unchanged,
    Map<Long, Dn> names,
    Requester requester,
    Predicate<Attr> readBack,
    boolean sharesNumbers,
    boolean needsOwner,
    Author.Command command,
    OptionalLong backdatedTo) {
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
        Map.of(),
        Requester.STEADFAST,
        _ -> true,
        false,
        false,
        Author.Command.NONE,
        OptionalLong.empty());
  }

  public static WriteOptions ifUnchanged(List<Entry> entries) {
    return NONE.unlessChanged(entries);
  }

  public WriteOptions unlessChanged(List<Entry> entries) {
    return with(copy -> copy.unchanged = entries);
  }

  public static WriteOptions ifStillNamed(Map<Long, Dn> names) {
    return NONE.unlessRenamed(names);
  }

  public WriteOptions unlessRenamed(Map<Long, Dn> given) {
    return with(copy -> copy.names = given);
  }

  public WriteOptions forRequester(Requester other) {
    return with(copy -> copy.requester = other);
  }

  public WriteOptions readingBack(Predicate<Attr> attributes) {
    return with(copy -> copy.readBack = attributes);
  }

  public boolean readsBackMembers() {
    return (preRead || postRead)
        && Stream.of(Types.MEMBER, Types.UNIQUE_MEMBER, Types.MEMBER_UID)
            .anyMatch(type -> readBack.test(type.attr()));
  }

  public WriteOptions sharingNumbers() {
    return with(copy -> copy.sharesNumbers = true);
  }

  /** The mods that someone chose. A copy's are only a difference, and rest on no old value. */
  public List<Mod> askedOf(ParsedWrite update) {
    return command.name().isEmpty() ? update.mods() : List.of();
  }

  public WriteOptions asserting(Filter other) {
    return with(copy -> copy.assertion = other);
  }

  public WriteOptions needingOwner() {
    return with(copy -> copy.needsOwner = true);
  }

  public WriteOptions by(Author.Command given) {
    return with(copy -> copy.command = given);
  }

  public WriteOptions backdated(long highestVersion) {
    return with(copy -> copy.backdatedTo = OptionalLong.of(highestVersion));
  }

  private WriteOptions with(Consumer<Settable> change) {
    Settable copy = new Settable();
    change.accept(copy);
    return new WriteOptions(
        copy.assertion,
        preRead,
        postRead,
        permissiveModify,
        treeDelete,
        copy.unchanged,
        copy.names,
        copy.requester,
        copy.readBack,
        copy.sharesNumbers,
        copy.needsOwner,
        copy.command,
        copy.backdatedTo);
  }

  /** The options that the server itself may set. */
  private final class Settable {
    @Nullable Filter assertion = assertion();
    List<Entry> unchanged = unchanged();
    Map<Long, Dn> names = names();
    Requester requester = requester();
    Predicate<Attr> readBack = readBack();
    boolean sharesNumbers = sharesNumbers();
    boolean needsOwner = needsOwner();
    Author.Command command = command();
    OptionalLong backdatedTo = backdatedTo();
  }
}
