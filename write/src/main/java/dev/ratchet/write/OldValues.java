package dev.ratchet.write;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UrlRemovals;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.KeptValues.KeptMembers;
import dev.ratchet.state.change.PasswordLineage;
import dev.ratchet.state.change.Provenance.Prior;
import dev.ratchet.write.request.Mod;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Notes what one write's edits overwrite, for its {@link Provenance}. */
final class OldValues {
  /** They travel to every server with the change. */
  private static final int MAX_BYTES = 1 << 20;

  private final Reads reads;
  private long room = MAX_BYTES;

  OldValues(Reads reads) {
    this.reads = reads;
  }

  List<Prior> of(Entry before, List<Edit> edits) {
    return of(before, edits, false);
  }

  /** For a modify. A value that it only writes again is its author's word on that value too. */
  List<Prior> withUnchanged(Entry before, List<Edit> edits) {
    return of(before, edits, true);
  }

  private List<Prior> of(Entry before, List<Edit> edits, boolean withUnchanged) {
    List<Prior> priors = new ArrayList<>(edits.size());
    Map<String, Set<ByteBuffer>> held = new HashMap<>();
    BiPredicate<String, byte[]> holds =
        (attribute, value) ->
            held.computeIfAbsent(
                    attribute,
                    _ ->
                        stored(before, attribute).stream()
                            .map(ByteBuffer::wrap)
                            .collect(Collectors.toSet()))
                .contains(ByteBuffer.wrap(value));
    for (int i = 0; i < edits.size(); i++) {
      Edit edit = edits.get(i);
      boolean changes =
          switch (edit) {
            case Edit.Value value ->
                value.present() != holds.test(value.attribute(), value.value())
                    || (!value.present() && value.attribute().equals(EndEditor.ATTR.name()));
            case Edit.NamingValue value -> !holds.test(value.attribute(), value.value());
            case Edit.Replace _, Edit.Member _, Edit.MemberName _ -> true;
            default -> false;
          };
      if (changes && !reads.idleEdits().contains(edit)) {
        priors.add(
            edit instanceof Edit.Replace replace
                ? replaced(i, replace, before)
                : new Prior(i, Prior.Kind.IMPLIED, List.of()));
      } else if (withUnchanged && isAskedFor(edit)) {
        priors.add(new Prior(i, Prior.Kind.LISTED, List.of()));
      }
    }
    return priors;
  }

  /** The keys that go with a URL's removal are no values, nor is the link that marks a return. */
  private boolean isAskedFor(Edit edit) {
    return edit instanceof Edit.Value value
        ? !reads.idleEdits().contains(edit)
            && (value.present() || !value.attribute().equals(BoundUrls.ATTR.name()))
        : (edit instanceof Edit.Member link && link.kind().namesEntries())
            || edit instanceof Edit.MemberName;
  }

  private Prior replaced(int position, Edit.Replace edit, Entry before) {
    List<byte[]> old = stored(before, edit.attribute());
    if (old.isEmpty()
        || !reads.stamping().secret().test(before.schema().attr(edit.attribute()).type())) {
      long bytes = 0;
      for (byte[] value : old) {
        bytes += value.length + 1;
      }
      if (Arrays.deepEquals(old.toArray(), edit.values().toArray())) {
        return new Prior(position, Prior.Kind.IMPLIED, List.of());
      } else if (bytes <= room) {
        room -= bytes;
        return new Prior(position, Prior.Kind.LISTED, old);
      }
    }
    return new Prior(position, Prior.Kind.WITHHELD, List.of());
  }

  KeptValues keptBy(Entry before, List<Edit> edits, List<Mod> mods) {
    PasswordLineage passwords = null;
    for (Edit edit : edits) {
      if (edit instanceof Edit.Replace replace
          && replace.attribute().equals(Types.USER_PASSWORD.name())) {
        passwords = lineage(replace, before);
      }
    }
    List<KeptMembers> kept = new ArrayList<>(reads.keptMembers());
    mods.stream()
        .filter(
            mod -> mod.kind() == Mod.Kind.REPLACE && reads.stamping().format() >= Format.SEVENTH)
        .map(mod -> mod.attr().name())
        .filter(name -> Edit.perValue(name) && !name.equals(KeptValues.KEYS))
        .distinct()
        .forEach(name -> kept.add(keptOf(name, before, edits)));
    return new KeptValues(passwords, kept);
  }

  /** Like one of members, a replace of such a set edits only the values that differ. */
  private static KeptMembers keptOf(String name, Entry before, List<Edit> edits) {
    Set<ByteBuffer> edited = new HashSet<>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.Value value && value.attribute().equals(name)) {
        edited.add(ByteBuffer.wrap(value.value()));
      }
    }
    List<byte[]> kept =
        stored(before, name).stream().filter(it -> !edited.contains(ByteBuffer.wrap(it))).toList();
    return new KeptMembers(
        name, kept.stream().mapToLong(it -> it.length).sum() > MAX_BYTES ? null : kept);
  }

  private static @Nullable PasswordLineage lineage(Edit.Replace edit, Entry before) {
    return switch (before.state().attribute(edit.attribute())) {
      case null -> PasswordLineage.of(null, List.of(), edit.values());
      case AttributeState.Whole found ->
          PasswordLineage.of(found.stamp(), found.values(), edit.values());
      case StampedValues _ -> null;
    };
  }

  private static List<byte[]> stored(Entry entry, String attribute) {
    Attr attr = entry.schema().attr(attribute);
    if (Bars.mayRestOnCopy(attr)) {
      return entry.values(attr);
    }
    List<byte[]> values =
        entry.state().attribute(attribute) instanceof AttributeState state
            ? state.values()
            : List.of();
    return attr.equals(BoundUrls.ATTR) ? UrlRemovals.standing(entry, values) : values;
  }
}
