package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.modify;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes requests at random, with so few names, numbers and values that they often change hands. */
final class RandomRequests {
  private static final List<String> KINDS = List.of("add", "add", "delete", "replace");

  private final Random random;
  private final int spread;
  private final boolean isNewest;
  private final Set<Long> known = new LinkedHashSet<>();

  /**
   * Each name, number and unique value is one of about {@code spread}.
   *
   * @param isNewest false for an older format, which records neither a write that changes nothing
   *     nor a replace of classes
   */
  RandomRequests(Random random, int spread, boolean isNewest) {
    this.isNewest = isNewest;
    this.random = random;
    this.spread = spread;
  }

  static List<Entry> entries(WritableStore store) {
    return UndoFixture.entries(store)
        .filter(entry -> entry.id() != EntryId.BASE)
        .filter(entry -> !entry.toString().equals(ADMIN) && !entry.toString().startsWith("uid=job"))
        .toList();
  }

  /** Null if it was refused. In a cut it only edits values. */
  @Nullable Request next(
      WritableStore store, boolean inCut, BiPredicate<ParsedWrite, WriteOptions> send)
      throws LDAPException {
    List<Entry> all = entries(store);
    all.forEach(entry -> known.add(entry.id()));
    Entry place = all.isEmpty() || random.nextBoolean() ? store.entry("o=h") : any(all);
    String rdn = "uid=n" + random.nextInt(spread);
    int kind =
        all.isEmpty() ? 0 : inCut ? 10 + random.nextInt(8) : random.nextInt(isNewest ? 25 : 23);
    if (kind < 3) {
      return add(store, rdn + "," + place, all, send);
    }
    Entry one = any(all);
    if (kind < 5) {
      return send.test(new ParsedWrite.Delete(one.dn()), WriteOptions.NONE)
          ? new Request.Delete(one.id())
          : null;
    } else if (kind == 5) {
      return Tombstone.of(store.directory, any(List.copyOf(known))) instanceof Tombstone kept
              && kept.undeleted() instanceof Entry back
              && send.test(new ParsedWrite.Undelete(back.dn(), back.id()), WriteOptions.NONE)
          ? new Request.Undelete(back.id())
          : null;
    } else if (kind < 10) {
      Entry parent = random.nextBoolean() ? place : store.directory.get(one.parentId());
      String old = one.name().rdn();
      String fresh = kind == 6 || !old.startsWith("uid=") ? old : rdn;
      boolean drops = !fresh.equals(old) && random.nextInt(4) > 0;
      return send.test(
              new ParsedWrite.Rename(one.dn(), Dn.of(fresh + "," + parent), drops),
              WriteOptions.NONE)
          ? new Request.Rename(one.id(), parent.id(), fresh, drops ? old : "")
          : null;
    }
    Request.Edit edit = edit(store, kind, one, all, inCut);
    String ldif = modify(one(store, edit), modification(store, edit));
    WriteOptions options =
        new WriteOptions(null, false, false, random.nextBoolean() && isNewest, false);
    if (!inCut && random.nextInt(4) == 0) {
      // A conditional write's edits may have stamps of their own.
      String value = Request.Edit.namesEntries(edit.attribute()) ? "o=h" : "1";
      options =
          options
              .asserting(
                  Filter.create("(|(%s=%s)(objectClass=*))".formatted(edit.attribute(), value)))
              .needingOwner();
    }
    return send.test(store.parse(ldif), options) ? edit : null;
  }

  private static String modification(WritableStore store, Request.Edit edit) {
    return edit.corrects()
        ? edit.asCorrection()
        : edit.kind()
            + ": "
            + edit.attribute()
            + lines(store, edit)
            + edit.otherClasses(store.values(one(store, edit), "objectClass"));
  }

  private static String one(WritableStore store, Request.Edit edit) {
    return store.directory.get(edit.entry()).toString();
  }

  private Request.Edit edit(
      WritableStore store, int kind, Entry one, List<Entry> all, boolean inCut) {
    String how = any(KINDS);
    List<String> descriptions = store.values(one, "description");
    if (kind > 22) {
      return edit(one, how, "objectClass", any(Request.Edit.CLASSES));
    } else if (kind > 20 && descriptions.size() == 1) {
      List<String> swapped = List.of(descriptions.getFirst(), "c" + random.nextInt(1000));
      return new Request.Edit(one.id(), "correct", "description", swapped, Set.of());
    } else if (kind < 13 || kind > 20) {
      return edit(one, how, "description", any(List.of("d", "D")) + random.nextInt(3));
    } else if (kind < 15) {
      return edit(one, how, "manager", "" + any(all).id());
    } else if (kind < 18) {
      Entry group =
          any(
              Stream.concat(
                      all.stream().filter(entry -> entry.hasClass("groupOfNames")), Stream.of(one))
                  .toList());
      if (!how.equals("replace") || inCut) {
        return edit(group, how.equals("replace") ? "add" : how, "member", "" + any(all).id());
      }
      Set<Long> hidden =
          known.stream()
              .filter(id ->
                  Tombstone.of(store.directory, id) instanceof Tombstone kept
                      && kept.state().links().stream()
                          .anyMatch(link -> link.group() == group.id() && link.present()))
              .collect(Collectors.toSet());
      List<String> members =
          Stream.of(any(all), any(all)).map(it -> "" + it.id()).distinct().toList();
      return new Request.Edit(group.id(), how, "member", members, hidden);
    }
    return kind == 18
        ? edit(one, "replace", "uidNumber", number())
        : edit(one, how, "mail", "m" + random.nextInt(3 * spread));
  }

  private @Nullable Request add(
      WritableStore store, String dn, List<Entry> all, BiPredicate<ParsedWrite, WriteOptions> send)
      throws LDAPException {
    boolean isGroup = !all.isEmpty() && random.nextInt(4) == 0;
    List<String[]> values = new ArrayList<>();
    if (isGroup) {
      values.add(new String[] {"member", "" + any(all).id()});
    } else {
      values.add(new String[] {"uidNumber", number()});
      values.add(new String[] {"mail", "m" + random.nextInt(3 * spread)});
      if (!all.isEmpty() && random.nextInt(3) == 0) {
        values.add(new String[] {"manager", "" + any(all).id()});
      }
    }
    String classes =
        isGroup
            ? "|objectClass: groupOfNames|objectClass: uidObject"
            : "|objectClass: inetOrgPerson|sn: One|objectClass: posixAccount|gidNumber: 5|homeDirectory: /";
    String ldif =
        values.stream()
            .map(value ->
                lines(store, new Request.Edit(0, "add", value[0], List.of(value[1]), Set.of())))
            .collect(Collectors.joining("", "dn: " + dn + classes + "|cn: Some One", ""));
    if (!send.test(store.parse(ldif), WriteOptions.NONE)) {
      return null;
    }
    Entry added = store.entry(dn);
    return new Request.Add(
        added.id(),
        added.parentId(),
        added.name().rdn(),
        values.stream().map(value -> edit(added, "add", value[0], value[1])).toList());
  }

  private String number() {
    return Integer.toString(7000 + random.nextInt(4 * spread));
  }

  private static Request.Edit edit(Entry entry, String kind, String attribute, String value) {
    return new Request.Edit(entry.id(), kind, attribute, List.of(value), Set.of());
  }

  private static String lines(WritableStore store, Request.Edit edit) {
    return edit.values().stream()
        .map(value ->
            Request.Edit.namesEntries(edit.attribute())
                ? store.directory.get(Long.parseLong(value)).toString()
                : value)
        .map(value -> "|" + edit.attribute() + ": " + value)
        .collect(Collectors.joining());
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
