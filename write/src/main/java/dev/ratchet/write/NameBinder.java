package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the edits of a manager, an owner or the like from shown names into stored values. */
final class NameBinder extends ValueBinder {
  private final Attr attr;
  private final @Nullable Entry entry;
  private final Rdn rdn;
  private final NameResolver resolver;
  private final Set<Long> unbound;

  /** By the normal form of the name that the write saw. Its entry may have another by now. */
  private final Map<ByteBuffer, List<Referent>> held = new HashMap<>();

  /** By their normal form. Values that were text may be one DN, and only one of them is shown. */
  private final Map<ByteBuffer, List<byte[]>> spellings = new HashMap<>();

  /**
   * {@code rdn} is the one that the entry will have. The entry is null for an add.
   *
   * @param unbound see {@link Mod#unbound}
   */
  NameBinder(Attr attr, @Nullable Entry entry, Rdn rdn, Set<Long> unbound, NameResolver resolver) {
    this.unbound = unbound;
    this.attr = attr;
    this.entry = entry;
    this.rdn = rdn;
    this.resolver = resolver;
    for (Referent value : entry == null ? List.<Referent>of() : entry.named(attr).referents()) {
      held.computeIfAbsent(identity(value.shown()), _ -> new ArrayList<>(1)).add(value);
    }
    if (entry != null
        && attr.type().id() < 0
        && entry.state().attribute(attr.name()) instanceof AttributeState stored) {
      for (byte[] value : stored.values()) {
        spellings.computeIfAbsent(identity(value), _ -> new ArrayList<>(1)).add(value);
      }
    }
  }

  static void refuseImitation(Attr attr, byte[] value) throws Refusal {
    if (StrayReferences.looksBound(value, 0, value.length) && BoundName.isImitatedBy(value)) {
      throw Refusal.of(
          ResultCode.INVALID_ATTRIBUTE_SYNTAX, attr + ": the server keeps this name for itself");
    }
  }

  /** For an attribute that holds no DNs. An edit of a value ends the stray one that shows as it. */
  static List<Edit> unbind(Attr attr, @Nullable Entry entry, List<Edit> edits) throws Refusal {
    Set<ByteBuffer> edited = new HashSet<>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.Replace replace) {
        for (byte[] value : replace.values()) {
          refuseImitation(attr, value);
        }
      } else if (edit instanceof Edit.Value value) {
        refuseImitation(attr, value.value());
        edited.add(ValueList.normal(attr, value.value()));
      }
    }
    List<Edit> all = new ArrayList<>(edits);
    for (Referent value : entry == null ? List.<Referent>of() : entry.named(attr).referents()) {
      if (BoundName.isImitatedBy(value.stored())
          && edited.contains(ValueList.normal(attr, value.shown()))) {
        all.add(new Edit.Value(attr.name(), value.stored(), false));
      }
    }
    return all;
  }

  /**
   * For an attribute that is not built in. Another site may have it as text where this one has it
   * as a DN, or the reverse, so a removal also goes for the form that would be stored there. That
   * is left out if it could end a value that the request does not name.
   */
  static List<Edit> removalsInOtherForm(
      Attr attr, Entry entry, List<Edit> edits, NameResolver resolver) {
    List<byte[]> removed = new ArrayList<>(0);
    List<byte[]> held = new ArrayList<>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.Value value && Dn.parseOrNull(value.value()) != null) {
        (value.present() ? held : removed).add(value.value());
      }
    }
    if (removed.isEmpty()) {
      return List.of();
    }
    boolean asText = Catalog.followsNames(attr.type());
    if (!asText) {
      entry.named(attr).referents().stream()
          .filter(value -> BoundName.isImitatedBy(value.stored()))
          .forEach(value -> held.add(value.shown()));
    } else if (entry.state().attribute(attr.name()) instanceof AttributeState stored) {
      held.addAll(stored.values());
    }
    Set<Dn> settled = new HashSet<>();
    held.forEach(value -> settled.add(Dn.parseOrNull(value)));
    List<Edit> others = new ArrayList<>(removed.size());
    for (byte[] value : removed) {
      if (settled.add(Dn.parseOrNull(value))
          && resolver.bind(value) instanceof byte[] bound
          && !Arrays.equals(bound, value)) {
        others.add(new Edit.Value(attr.name(), asText ? value : bound, false));
      }
    }
    return others;
  }

  @Override
  List<Edit.Value> forms(Edit.Value edit) throws Refusal {
    return (edit.present() ? List.of(stored(edit.value())) : removed(edit))
        .stream().map(form -> new Edit.Value(attr.name(), form, edit.present())).toList();
  }

  /** Every form that is stored, and the one that another server would have added. */
  private List<byte[]> removed(Edit.Value removal) throws Refusal {
    List<byte[]> forms = new ArrayList<>(List.of(stored(removal.value())));
    for (Referent value : shownAs(removal.value())) {
      forms.add(value.stored());
      forms.addAll(spellings.getOrDefault(identity(value.stored()), List.of()));
    }
    return forms;
  }

  /** As with a member, a replace that keeps an unbound owner does not bind it. */
  @Override
  byte[] replaced(byte[] value) throws Refusal {
    List<Referent> known = attr.equals(Types.OWNER.attr()) ? shownAs(value) : List.of();
    if (entry == null
        || known.isEmpty()
        || NamedValues.isPartOf(rdn, attr.type(), value)
        || known.stream()
            .map(Referent::stored)
            .anyMatch(form -> resolver.isBound(form, NamedValues.versionOf(entry, attr, form)))) {
      return stored(value);
    }
    Referent first = known.getFirst();
    // Plain text would be bound by its new version.
    return first.namesEntry() && !BoundName.isImitatedBy(first.stored())
        ? unbound(attr, first.id(), resolver)
        : first.stored();
  }

  static byte[] unbound(Attr attr, long id, NameResolver resolver) throws Refusal {
    if (resolver.unbound(id) instanceof byte[] form) {
      return form;
    }
    throw Refusal.of(ResultCode.ASSERTION_FAILED, attr + ": a name has changed hands meanwhile");
  }

  private byte[] stored(byte[] value) throws Refusal {
    refuseImitation(attr, value);
    if (NamedValues.isPartOf(rdn, attr.type(), value)) {
      return value;
    }
    List<Referent> known = shownAs(value);
    if (known.isEmpty()) {
      byte[] form = resolver.bind(value);
      return BoundName.isEntry(form) && unbound.contains(BoundName.idIn(form))
          ? unbound(attr, BoundName.idIn(form), resolver)
          : form;
    }
    Referent first = known.getFirst();
    return first.namesEntry() ? BoundName.of(first.id()).bytes() : first.stored();
  }

  private List<Referent> shownAs(byte[] value) {
    return held.getOrDefault(identity(value), List.of());
  }

  private ByteBuffer identity(byte[] value) {
    return resolver.schema().identity(attr.type(), value);
  }
}
