package dev.ratchet.ldap.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.sync.Baseline;
import dev.ratchet.interop.openldap.OpenLdapForms;
import dev.ratchet.interop.openldap.OpenLdapInterims;
import dev.ratchet.interop.openldap.OpenLdapNames;
import dev.ratchet.ldap.feed.FeedView.Shown;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Removals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * For OpenLDAP, which applies each message to a tree. It drops a rename to a name that is taken,
 * hides a deleted entry that has children as "glue", and makes glue for a missing parent. Nobody
 * knows what it holds after a pass that was cut short. So each entry follows those of its ancestors
 * that may differ there, and one that may have moved has its name cleared first.
 */
final class OpenLdapDelivery implements Delivery {
  /**
   * In this order. OpenLDAP rewrites an unchanged attribute that comes later than in its copy,
   * which the first never does. A write of this structural class erases an unchanged objectClass,
   * and glue without one is not hidden.
   */
  private static final List<Attribute> GLUE =
      List.of(glue("structuralObjectClass"), glue("objectClass"));

  private static final int GLUE_A_SWEEP = 768;
  private static final int NAME_BYTES = 400;
  private static final int UUID_BYTES = 40;

  private final FeedView view;
  private final OpenLdapCopy copy;
  private final Baseline baseline;
  private final boolean anyMayHaveMoved;

  /** Sent again at the end, because some had children that have moved out since. */
  private final ArrayDeque<List<UUID>> gone = new ArrayDeque<>();

  /** The shelves and placeholders that are still to be swept. */
  private final List<Dn> ownGlue = new ArrayList<>();

  private PlainDelivery plain;
  private long goneCount;

  /** Set by the first move. The shelves lie below it. */
  private @Nullable Dn top;

  /** {@code anyMayHaveMoved} if the copy may hold names of which this server has no record. */
  OpenLdapDelivery(
      FeedView view,
      OpenLdapCopy copy,
      PlainDelivery plain,
      Baseline baseline,
      boolean anyMayHaveMoved) {
    this.view = view;
    this.copy = copy;
    this.plain = plain;
    this.baseline = baseline;
    this.anyMayHaveMoved = anyMayHaveMoved;
  }

  @Override
  public void entry(Entry entry, BerWriter out) throws LDAPException {
    Entry at = entry;
    while (at != null && !sendWithAncestors(at, out)) {
      at = view.read(entry) instanceof Shown now ? now.entry() : null;
    }
  }

  /** Returns false if one of them has moved or left the result meanwhile. */
  private boolean sendWithAncestors(Entry entry, BerWriter out) throws LDAPException {
    List<Entry> lineage = view.lineage(entry);
    long path = 0;
    boolean belowMoved = false;
    boolean mayMove = false;
    Entry bar = null;
    for (Entry at : lineage) {
      path = 31 * (31 * path + Removals.hash(at.dnBytes())) + at.nameStamp().hashCode();
      boolean isBase = at.id() == view.content.base();
      boolean last = at.id() == entry.id();
      // The children of an entry that is not in the result have to move one by one.
      mayMove |= !isBase && (anyMayHaveMoved || baseline.mayHaveMoved(at));
      belowMoved |= mayMove;
      if (view.content.includes(at)) {
        boolean placed = copy.has(at, path);
        if (last || (!placed && (belowMoved || baseline.mayLack(at)))) {
          Shown shown = readInPlace(at);
          Shown barring = bar == null ? null : readInPlace(bar);
          if (shown == null || (bar != null && barring == null)) {
            return false;
          }
          sendBelow(barring, shown, lineage.getFirst().dn(), mayMove && !placed, out);
          if (!last || mayMove || at.hasChildren()) {
            copy.note(at, path);
          }
        }
        mayMove = false;
        bar = !last && OpenLdapInterims.barsChildren(at) ? at : null;
      }
    }
    return true;
  }

  private @Nullable Shown readInPlace(Entry entry) {
    return view.read(entry) instanceof Shown now
            && Arrays.equals(now.entry().dnBytes(), entry.dnBytes())
            && now.entry().nameStamp().equals(entry.nameStamp())
        ? now
        : null;
  }

  @Override
  public void gone(List<UUID> uuids, BerWriter out) {
    copy.begin(plain.writer(), plain.held(), out);
    plain.gone(uuids, out);
    gone.add(uuids);
    goneCount += uuids.size();
  }

  @Override
  public boolean finish(BerWriter out) {
    if (top instanceof Dn base && !ownGlue.isEmpty()) {
      sweep(base, out);
    } else if (top != null && !gone.isEmpty()) {
      plain.gone(gone.remove(), out);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Newer releases of OpenLDAP spare glue in a set of deleted IDs, and end the search at a single
   * delete of an entry that has children. But after a move has emptied glue, OpenLDAP's next delete
   * takes the parent too, only if that is then a leaf. So a decoy moves from a shelf to each piece,
   * and is deleted there. That comes before any real delete, which would otherwise take a parent.
   */
  private void sweep(Dn base, BerWriter out) {
    UUID start = UUID.randomUUID();
    Dn shelf = nameOf(start, base);
    writeGlue(start, shelf, out);
    for (Dn glue : ownGlue) {
      UUID decoy = UUID.randomUUID();
      writeGlue(decoy, nameOf(decoy, shelf), out);
      writeGlue(decoy, nameOf(decoy, glue), out);
      plain.writer().deleted(decoy, bytes(nameOf(decoy, glue)), out);
    }
    plain.writer().deleted(start, bytes(shelf), out);
    ownGlue.clear();
  }

  private static Dn nameOf(UUID glue, Dn parent) {
    return parent.child(Rdn.of("cn=" + glue));
  }

  @Override
  public long heldBytes() {
    return UUID_BYTES * goneCount + (long) NAME_BYTES * ownGlue.size();
  }

  /** {@code barring} is the parent, if OpenLDAP puts no entry below it. */
  private void sendBelow(
      @Nullable Shown barring, Shown shown, Dn base, boolean clearName, BerWriter out) {
    Entry entry = shown.entry();
    List<Attribute> forms = forms(shown);
    if (!copy.hasBegun() && copy.wasEmpty()) {
      // It stores cookies in its top entry, and a cookie makes it forget what has been present.
      write(entry, entry.dn(), forms, out);
    }
    copy.begin(plain.writer(), plain.held(), out);
    if (barring != null) {
      Entry parent = barring.entry();
      write(parent, parent.dn(), OpenLdapInterims.forNewChild(forms(barring)), out);
      send(entry, forms, base, clearName, out);
      send(parent, forms(barring), base, false, out);
    } else {
      send(entry, forms, base, clearName, out);
    }
  }

  private List<Attribute> forms(Shown shown) {
    return OpenLdapForms.forConsumer(shown.entry(), shown.attributes(), view.schema);
  }

  private void send(Entry entry, List<Attribute> forms, Dn base, boolean clearName, BerWriter out) {
    boolean locked = OpenLdapInterims.hasLock(forms);
    List<Attribute> interim = locked ? OpenLdapInterims.beforeLock(forms) : forms;
    if (clearName) {
      interim = OpenLdapInterims.forRename(entry, interim, view.schema);
      clearName(entry, interim, base, out);
    }
    if (clearName || locked) {
      write(entry, entry.dn(), interim, out);
    }
    write(entry, entry.dn(), forms, out);
  }

  /**
   * The entry steps aside. A placeholder is added under its name, which replaces any other entry
   * that is there, and steps aside too with that entry's children. Those are sent in their turn.
   */
  private void clearName(Entry entry, List<Attribute> attributes, Dn base, BerWriter out) {
    if (ownGlue.size() >= GLUE_A_SWEEP) {
      sweep(base, out);
    }
    if (top == null && !baseline.isWhole()) {
      // A pass that ends here leaves entries on shelves, which only a whole result removes.
      plain = plain.holding(plain.held().needingWholeResult());
      plain.writer().newCookie(plain.held(), out);
    }
    top = base;
    Rdn rdn = entry.dn().rdn();
    Dn ownShelf = newShelf(base, out);
    Dn placeholdersShelf = newShelf(base, out);
    Dn placeholdersPlace = placeholdersShelf.child(rdn);
    UUID placeholder = UUID.randomUUID();
    // While OpenLDAP shuts down, it may add this as a second entry, which must not sign in.
    write(entry, ownShelf.child(rdn), OpenLdapInterims.beforeLock(attributes), out);
    writeGlue(placeholder, entry.dn(), out);
    writeGlue(placeholder, placeholdersPlace, out);
    ownGlue.addAll(List.of(ownShelf, placeholdersPlace, placeholdersShelf));
  }

  private Dn newShelf(Dn base, BerWriter out) {
    UUID uuid = UUID.randomUUID();
    Dn shelf = nameOf(uuid, base);
    writeGlue(uuid, shelf, out);
    return shelf;
  }

  /** A write of the top entry erases the cookie that is stored there, so it brings that again. */
  private void write(Entry entry, Dn dn, List<Attribute> attributes, BerWriter out) {
    UUID uuid = entry.uuid();
    FeedCookie held = entry.id() == view.content.base() && copy.hasBegun() ? plain.held() : null;
    plain
        .writer()
        .entry(uuid, bytes(dn), withUuid(attributes, uuid), plain.refreshing(), held, out);
  }

  /** As a modify, so that it does not count as present in a whole result. */
  private void writeGlue(UUID uuid, Dn dn, BerWriter out) {
    plain.writer().entry(uuid, bytes(dn), withUuid(GLUE, uuid), false, out);
  }

  /** An entry that replaces another takes its entryUUID from here, and not from the control. */
  private static List<Attribute> withUuid(List<Attribute> attributes, UUID uuid) {
    List<Attribute> all = new ArrayList<>(attributes);
    all.removeIf(each -> each.attr().equals(Types.ENTRY_UUID.attr()));
    all.add(Attribute.of(Types.ENTRY_UUID.attr(), List.of(uuid.toString().getBytes(UTF_8))));
    return all;
  }

  private byte[] bytes(Dn dn) {
    return OpenLdapNames.bytes(dn, view.schema);
  }

  private static Attribute glue(String name) {
    return Attribute.of(Schema.standard().attr(name), List.of("glue".getBytes(UTF_8)));
  }
}
