package dev.ratchet.directory.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.request.ValueList;
import dev.ratchet.directory.state.AttributeState;
import dev.ratchet.model.Format;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Rdn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the edits of memberURL from shown URLs into stored values: see {@link BoundUrls}. */
final class UrlBinder {
  private static final Attr ATTR = BoundUrls.ATTR;

  private final BoundUrls urls;
  private final boolean binds;
  private final Rdn rdn;
  private final Map<ByteBuffer, List<Referent>> held;

  /** {@code rdn} is the one that the entry will have. The entry is null for an add. */
  UrlBinder(Reads reads, @Nullable Entry entry, Rdn rdn) {
    this.rdn = rdn;
    urls = new BoundUrls(new EntryFinder(reads.directory().published()));
    binds = reads.stamping().format() >= Format.FIFTH;
    held =
        entry != null && entry.state().attribute(ATTR.name()) instanceof AttributeState stored
            ? urls.of(entry, stored.values()).stream()
                .collect(Collectors.groupingBy(url -> ValueList.normal(ATTR, url.shown())))
            : Map.of();
  }

  /** An edit of a URL ends its other forms. The additions must come before the removals. */
  List<Edit> bind(List<Edit> edits) throws Refusal {
    List<Edit> bound = new ArrayList<>(edits.size());
    Set<ByteBuffer> settled = new HashSet<>();
    for (Edit edit : edits) {
      switch (edit) {
        case Edit.Replace replace -> {
          List<byte[]> values = new ArrayList<>();
          for (byte[] value : replace.values()) {
            values.add(stored(value));
          }
          bound.add(new Edit.Replace(ATTR.name(), values));
        }
        case Edit.Value value -> {
          byte[] own = stored(value.value());
          if (settled.add(ByteBuffer.wrap(own))) {
            bound.add(new Edit.Value(ATTR.name(), own, value.present()));
          }
          for (Referent other :
              held.getOrDefault(ValueList.normal(ATTR, value.value()), List.of())) {
            byte[] elsewhere = binds && !value.present() ? urls.writtenBack(other) : other.stored();
            for (byte[] form : List.of(other.stored(), elsewhere)) {
              if (settled.add(ByteBuffer.wrap(form))) {
                bound.add(new Edit.Value(ATTR.name(), form, false));
              }
            }
          }
        }
        default -> bound.add(edit);
      }
    }
    return bound;
  }

  private byte[] stored(byte[] url) throws Refusal {
    if (BoundUrls.isImitatedBy(url)) {
      throw Refusal.of(
          ResultCode.INVALID_ATTRIBUTE_SYNTAX, ATTR + ": the server keeps this ending for itself");
    }
    return binds && !NamedValues.isPartOf(rdn, ATTR.type(), url) ? urls.bind(url) : url;
  }
}
