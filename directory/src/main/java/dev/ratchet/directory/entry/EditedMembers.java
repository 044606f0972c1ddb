package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.published.MemberList;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Attr;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A group's members as they will be after edits that the store has yet to apply. */
public final class EditedMembers {
  private final EntryFinder lookup;
  private final MemberKind kind;
  private final Map<Long, byte[]> entries = new LinkedHashMap<>();
  private final Map<ByteBuffer, Referent> texts = new LinkedHashMap<>();

  private EditedMembers(EntryFinder lookup, MemberKind kind) {
    this.lookup = lookup;
    this.kind = kind;
  }

  /** The values of each wanted member attribute. The group is null while it is being added. */
  public static Map<Attr, List<byte[]>> of(
      PublishedState published, @Nullable Entry group, List<Edit> edits, Predicate<Attr> wanted) {
    EntryFinder lookup = new EntryFinder(published);
    Map<Attr, List<byte[]>> values = new HashMap<>();
    for (MemberKind kind : MemberKind.values()) {
      Attr attr = DerivedAttributes.attr(kind);
      if (wanted.test(attr)) {
        values.put(
            attr,
            lookup.atOneMoment(
                group == null ? EntryId.NONE : group.id(),
                () -> new EditedMembers(lookup, kind).values(group, edits)));
      }
    }
    return values;
  }

  private List<byte[]> values(@Nullable Entry group, List<Edit> edits) {
    if (group != null && group.row().hasMembers(kind)) {
      read(group);
    }
    edits.forEach(this::apply);
    List<byte[]> values = new ArrayList<>(entries.values());
    for (Referent text : texts.values()) {
      if (!text.namesEntry() || entries.putIfAbsent(text.id(), text.shown()) == null) {
        values.add(text.shown());
      }
    }
    return values;
  }

  private void read(Entry group) {
    lookup.readBeyondRecord();
    if (kind.namesEntries()) {
      MemberList linked = Members.linked(lookup.published(), group, kind);
      for (int i = 0; i < linked.size(); i++) {
        entries.put(linked.ids()[i], linked.latin1(i).getBytes(ISO_8859_1));
      }
    }
    new StoredTexts(lookup)
        .shown(
            group.id(),
            kind,
            text -> {
              put(text.value(), text.referent());
              return true;
            });
  }

  private void apply(Edit edit) {
    if (edit instanceof Edit.Member link && link.kind() == kind) {
      if (link.present() && lookup.entry(link.target()) instanceof Entry member) {
        entries.put(member.id(), member.dnBytes());
      } else {
        entries.remove(link.target());
      }
    } else if (edit instanceof Edit.MemberName text && text.kind() == kind) {
      put(
          text,
          text.present()
              ? MemberText.of(text, EntryState.IMPORTED, new NameResolver(lookup)).referent()
              : null);
    }
  }

  private void put(Edit.MemberName text, @Nullable Referent referent) {
    texts.compute(ByteBuffer.wrap(text.key()), (_, _) -> referent);
  }
}
