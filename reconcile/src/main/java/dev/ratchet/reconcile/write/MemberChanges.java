package dev.ratchet.reconcile.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members to add and to remove, so that a group has those of a backup's copy. They are compared
 * by ID, so a rename makes no difference, and get their names only as they are written.
 */
public final class MemberChanges {
  private record Action(Mod.Kind kind, Attr attr) {}

  /** An entry, or else a text that names none or has a UID. */
  private record Change(Action action, long id, ByteBuffer text) {}

  private static final ByteBuffer NO_TEXT = ByteBuffer.allocate(0);

  private final Directory directory;

  /** Additions come first, because a group may need a member at all times. */
  private final Queue<Change> left = new ArrayDeque<>();

  /** {@code live} is null for a group that is to be added. */
  public MemberChanges(
      EntryCopy copy, @Nullable Entry live, Directory directory, Predicate<Attr> wanted) {
    this.directory = directory;
    List<Change> removals = new ArrayList<>();
    for (MemberKind kind : MemberKind.values()) {
      Attr attr = directory.schema().attr(kind.attribute());
      if (kind.namesEntries() && wanted.test(attr)) {
        Values copied = new Values(attr);
        copy.attributes().stream()
            .filter(values -> directory.schema().attr(values.name()).equals(attr))
            .forEach(copied::addCopied);
        Values held = new Values(attr);
        if (live != null) {
          held.addHeld(live, kind);
        }
        left.addAll(copied.except(held, Mod.Kind.ADD));
        removals.addAll(held.except(copied, Mod.Kind.DELETE));
      }
    }
    left.addAll(removals);
  }

  public static boolean covers(Attr attr) {
    return MemberKind.of(attr.name()) instanceof MemberKind kind && kind.namesEntries();
  }

  public boolean isEmpty() {
    return left.isEmpty();
  }

  /** The next changes, at most {@code max}. The entries that they name are put in {@code names}. */
  public List<Mod> take(int max, Map<Long, Dn> names) {
    Map<Action, List<byte[]>> values = new LinkedHashMap<>();
    for (int taken = 0; taken < max && !left.isEmpty(); taken++) {
      Change change = left.remove();
      byte[] value = change.text().array();
      if (change.id() != EntryId.NONE) {
        if (!(directory.get(change.id()) instanceof Entry member)) {
          continue;
        }
        names.putIfAbsent(member.id(), member.dn());
        value = member.dnBytes();
      }
      values.computeIfAbsent(change.action(), _ -> new ArrayList<>()).add(value);
    }
    return values.entrySet().stream()
        .map(each -> new Mod(each.getKey().kind(), each.getKey().attr(), each.getValue()))
        .toList();
  }

  private final class Values {
    private final Attr attr;
    private final Set<Long> ids = new LinkedHashSet<>();
    private final Map<ByteBuffer, byte[]> texts = new LinkedHashMap<>();

    Values(Attr attr) {
      this.attr = attr;
    }

    void addCopied(CopiedValues values) {
      values.base64().forEach(value -> addText(Base64.getDecoder().decode(value)));
      for (String text : values.uuids()) {
        EntryValue value = EntryValue.parse(text);
        if (directory.get(value.entry()) instanceof Entry member) {
          if (value.uid().isEmpty()) {
            ids.add(member.id());
          } else {
            addText(value.written(member));
          }
        }
      }
    }

    void addHeld(Entry group, MemberKind kind) {
      for (long id : Members.linked(directory.published(), group, kind).ids()) {
        ids.add(id);
      }
      Members.named(
          directory.published(),
          group,
          kind,
          text -> {
            if (text.referent() instanceof Referent named && named.namesEntry()) {
              ids.add(named.id());
            } else {
              addText(text.shown());
            }
            return true;
          });
    }

    private void addText(byte[] value) {
      if (Dn.parseOrNull(value) instanceof Dn dn && directory.get(dn) instanceof Entry member) {
        ids.add(member.id());
      } else {
        texts.put(ByteBuffer.wrap(attr.type().normalize(value)), value);
      }
    }

    List<Change> except(Values others, Mod.Kind kind) {
      Action action = new Action(kind, attr);
      List<Change> changes = new ArrayList<>();
      for (long id : ids) {
        if (!others.ids.contains(id)) {
          changes.add(new Change(action, id, NO_TEXT));
        }
      }
      texts.forEach((key, text) -> {
        if (!others.texts.containsKey(key)) {
          changes.add(new Change(action, EntryId.NONE, ByteBuffer.wrap(text)));
        }
      });
      return changes;
    }
  }
}
