package dev.ratchet.directory.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Keys;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An entry's shown name and its chain of shown parents. Safe to share between threads. */
public final class Place {
  /** What separates a conflict's loser's name from its entryUUID. */
  public static final String CONFLICT_MARK = " CNF:";

  static final Place ROOT = new Place();

  private final long id;
  private final Place parent;
  private final @Nullable Row row;
  private final boolean conflicted;
  private final boolean hidden;
  private @Nullable Dn dn;
  private volatile byte @Nullable [] suffix;

  private Place() {
    id = EntryId.NONE;
    parent = this;
    row = null;
    conflicted = false;
    hidden = false;
    dn = Dn.ROOT;
    suffix = new byte[0];
  }

  Place(Place parent, Row row, boolean conflicted, boolean topOfHidden) {
    this.hidden = topOfHidden || parent.hidden;
    this.id = row.id();
    this.parent = parent;
    this.row = row;
    this.conflicted = conflicted;
  }

  /** The same place, for another record with the same name. */
  public Place with(Row other) {
    return new Place(parent, other, conflicted, hidden);
  }

  public long id() {
    return id;
  }

  /** The root, whose ID is {@link EntryId#NONE}, is its own parent. */
  public Place parent() {
    return parent;
  }

  /** Whether it lies in one of the {@link HiddenTrees}, and so counts as deleted. */
  public boolean hidden() {
    return hidden;
  }

  public boolean conflicted() {
    return conflicted;
  }

  /** Whether this is the entry {@code ancestor} or lies below it. */
  public boolean isWithin(long ancestor) {
    for (Place at = this; at.id != EntryId.NONE; at = at.parent) {
      if (at.id == ancestor) {
        return true;
      }
    }
    return false;
  }

  /** For an entry that it {@link #isWithin}. */
  int levelsBelow(long ancestor) {
    return id == ancestor ? 0 : parent.levelsBelow(ancestor) + 1;
  }

  public Dn dn() {
    Dn result = dn;
    if (result == null) {
      String rdn = row().name().rdn();
      // A top entry's name is its whole DN.
      result =
          parent.id == EntryId.NONE && !conflicted
              ? Dn.of(rdn)
              : parent.dn().child(conflicted ? markedRdn(rdn, row().uuid()) : Rdn.of(rdn));
      dn = result;
    }
    return result;
  }

  public byte[] dnBytes() {
    return conflicted ? dn().toString().getBytes(UTF_8) : row().rdnAnd(parent.suffix());
  }

  private byte[] suffix() {
    byte[] result = suffix;
    if (result == null) {
      result = Keys.join(new byte[] {','}, dnBytes());
      suffix = result;
    }
    return result;
  }

  /** What an entry shows that has lost this name. */
  public static Rdn markedRdn(String rdn, UUID uuid) {
    Rdn.Ava plain = Dn.of(rdn).rdn().avas().getFirst();
    return Rdn.of(plain.type(), new String(plain.value(), UTF_8) + CONFLICT_MARK + uuid);
  }

  /** The name that it has lost, or the same if it has no mark. */
  public static Rdn unmarkedRdn(Rdn shown) {
    Rdn.Ava marked = shown.avas().getFirst();
    String value = new String(marked.value(), UTF_8);
    int end = value.lastIndexOf(CONFLICT_MARK);
    return end <= 0 ? shown : Rdn.of(marked.type(), value.substring(0, end));
  }

  /** Its name holds for as long as this place does; its attributes may be old. */
  private Row row() {
    return Objects.requireNonNull(row);
  }
}
