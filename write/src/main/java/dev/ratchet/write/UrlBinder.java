package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.entry.UrlRemovals;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the edits of memberURL from shown URLs into stored values: see {@link BoundUrls}. */
final class UrlBinder extends ValueBinder {
  private static final Attr ATTR = BoundUrls.ATTR;

  private final BoundUrls urls;

  private final Rdn rdn;
  private final Schema schema;
  private final Map<ByteBuffer, List<Referent>> held;

  /** {@code rdn} is the one that the entry will have. The entry is null for an add. */
  UrlBinder(Reads reads, @Nullable Entry entry, Rdn rdn) {
    this.rdn = rdn;
    schema = reads.directory().schema();
    urls = new BoundUrls(new EntryFinder(reads.directory().published()));

    held =
        entry != null && entry.state().attribute(ATTR.name()) instanceof AttributeState stored
            ? urls.of(entry, stored.values()).stream()
                .collect(Collectors.groupingBy(url -> ValueList.normal(ATTR, url.shown())))
            : Map.of();
  }

  @Override
  List<Edit> bind(List<Edit> edits) throws Refusal {
    List<Edit> bound = super.bind(edits);
    bound.addAll(keyRemovals(edits));
    return bound;
  }

  @Override
  byte[] replaced(byte[] value) throws Refusal {
    return stored(value);
  }

  /** An edit of a URL ends its other forms. */
  @Override
  List<Edit.Value> forms(Edit.Value edit) throws Refusal {
    List<Edit.Value> forms = new ArrayList<>();
    forms.add(new Edit.Value(ATTR.name(), stored(edit.value()), edit.present()));
    shownAs(edit.value()).forEach(it -> forms.add(new Edit.Value(ATTR.name(), it.stored(), false)));
    return forms;
  }

  /** See {@link UrlRemovals}. A key stays if it is also that of a URL which stays. */
  private List<Edit> keyRemovals(List<Edit> edits) {
    Map<ByteBuffer, byte[]> removed = new LinkedHashMap<>();
    List<byte[]> staying = new ArrayList<>();
    Map<ByteBuffer, List<Referent>> untouched = new HashMap<>(held);
    for (Edit edit : edits) {
      if (edit instanceof Edit.Value url) {
        untouched.remove(ValueList.normal(ATTR, url.value()));
        if (url.present()) {
          staying.add(urls.bind(url.value()));
        } else {
          keysToRemove(url.value()).forEach(key -> removed.put(ByteBuffer.wrap(key), key));
        }
      }
    }
    if (removed.isEmpty()) {
      return List.of();
    }
    untouched.values().stream()
        .flatMap(List::stream)
        .forEach(url -> staying.addAll(List.of(url.stored(), urls.bind(url.shown()))));
    staying.stream()
        .flatMap(form -> UrlRemovals.keysOf(form, schema))
        .forEach(key -> removed.remove(ByteBuffer.wrap(key)));
    return removed.values().stream()
        .<Edit>map(key -> new Edit.Value(ATTR.name(), key, false))
        .toList();
  }

  /** Not that of a held form's text, whose names may have passed to other entries. */
  private Stream<byte[]> keysToRemove(byte[] url) {
    return Stream.concat(
        UrlRemovals.keysOf(urls.bind(url), schema),
        shownAs(url).stream()
            .flatMap(form -> Stream.ofNullable(UrlRemovals.keyOfNames(form.stored(), schema))));
  }

  private List<Referent> shownAs(byte[] url) {
    return held.getOrDefault(ValueList.normal(ATTR, url), List.of());
  }

  private byte[] stored(byte[] url) throws Refusal {
    if (BoundUrls.isImitatedBy(url)) {
      throw Refusal.of(
          ResultCode.INVALID_ATTRIBUTE_SYNTAX, ATTR + ": the server keeps this ending for itself");
    }
    return NamedValues.isPartOf(rdn, ATTR.type(), url) ? url : urls.bind(url);
  }
}
