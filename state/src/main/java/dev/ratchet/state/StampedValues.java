package dev.ratchet.state;

import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Removals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An attribute that is stamped by value. Each value's highest stamp says whether it is there, and
 * the highest replace removes all that lies below it. Merging only collects; the first question
 * after it works out what is left.
 */
public final class StampedValues implements AttributeState {
  /** Above this many elements, a table finds a value faster than a pass over them. */
  private static final int FEW = 16;

  /** A value's last word. One that is {@code naming} is present only under its rename's name. */
  public record Element(byte[] value, boolean present, Stamp stamp, boolean naming) {
    Element(byte[] value, boolean present, Stamp stamp) {
      this(value, present, stamp, false);
    }

    Element under(Stamp nameStamp) {
      return naming && nameStamp.beats(stamp) ? new Element(value, false, stamp, true) : this;
    }
  }

  private String name;
  private List<Element> elements = new ArrayList<>();
  private @Nullable Stamp replaced;
  private Removals condensed = Removals.NONE;
  private boolean settled = true;

  StampedValues(String name) {
    this.name = name;
  }

  @Override
  public String name() {
    return name;
  }

  /** In stamp order, so that every server shows them alike. */
  public List<Element> elements() {
    settle();
    return elements;
  }

  /** The stamp of the highest replace. */
  public @Nullable Stamp replaced() {
    return replaced;
  }

  public Removals condensed() {
    settle();
    return condensed;
  }

  @Override
  public List<byte[]> values() {
    List<byte[]> values = new ArrayList<>(elements.size());
    for (Element element : elements()) {
      if (element.present) {
        values.add(element.value);
      }
    }
    return values;
  }

  @Override
  public long version() {
    long version =
        Math.max(condensed().highestVersion(), replaced == null ? 0 : replaced.version());
    for (Element element : elements) {
      version = Math.max(version, element.stamp.version());
    }
    return version;
  }

  @Override
  public boolean writtenAfter(Stamp stamp) {
    return (replaced != null && replaced.beats(stamp))
        || (!elements().isEmpty() && elements.getLast().stamp.beats(stamp))
        || (condensed.size() > 0 && condensed.highestVersion() >= stamp.placeVersion());
  }

  /** The hash by which {@link #condensed} knows a value. */
  public long hash(byte[] value) {
    return Removals.hash(identity(value));
  }

  /** Whether it says no more than its last replace did. */
  boolean isWhole() {
    if (replaced == null || Edit.perValue(name) || condensed().size() > 0) {
      return false;
    }
    return elements.isEmpty() || !elements.getLast().stamp.beats(replaced);
  }

  /** Schemas may spell one name in two cases. The replace's spelling is kept, or else the least. */
  void spelled(String spelling) {
    if (replaced == null && spelling.compareTo(name) < 0) {
      name = spelling;
    }
  }

  void merge(Element element) {
    elements.add(element);
    settled = false;
  }

  void merge(Whole replace) {
    if (replaced == null || !replaced.beats(replace.stamp())) {
      replaced = replace.stamp();
      name = replace.name();
      replace.values().forEach(value -> elements.add(new Element(value, true, replace.stamp())));
      settled = false;
    }
  }

  void merge(Removals removals) {
    condensed = condensed.merge(removals);
    settled = false;
  }

  void renamed(Stamp nameStamp) {
    elements.replaceAll(element -> element.under(nameStamp));
  }

  private void settle() {
    if (settled) {
      return;
    }
    settled = true;
    if (replaced instanceof Stamp floor) {
      condensed = condensed.since(floor.placeVersion());
      elements.removeIf(element -> floor.beats(element.stamp));
    }
    if (condensed.size() > 0) {
      elements.removeIf(
          element -> condensed.covers(hash(element.value), element.stamp.placeVersion()));
    }
    elements.sort(StampedValues::order);
    if (elements.size() > FEW || anyTwice()) {
      keepLastWords();
    }
  }

  /** Those of one change stay in the order in which it gave them. */
  private static int order(Element a, Element b) {
    int byStamp = a.stamp.compareTo(b.stamp);
    return byStamp != 0 ? byStamp : Boolean.compare(a.naming, b.naming);
  }

  private boolean anyTwice() {
    for (int i = 1; i < elements.size(); i++) {
      byte[] value = elements.get(i).value;
      for (int j = 0; j < i; j++) {
        byte[] other = elements.get(j).value;
        if (value.length == other.length && Arrays.equals(identity(value), identity(other))) {
          return true;
        }
      }
    }
    return false;
  }

  private void keepLastWords() {
    Map<ByteBuffer, Element> last = LinkedHashMap.newLinkedHashMap(elements.size());
    for (Element element : elements) {
      ByteBuffer key = ByteBuffer.wrap(identity(element.value));
      if (last.put(key, element) instanceof Element old && element.stamp.beats(old.stamp)) {
        last.remove(key);
        last.put(key, element);
      }
    }
    elements = new ArrayList<>(last.values());
  }

  private byte[] identity(byte[] value) {
    if (!name.equals(EntryState.OBJECT_CLASS)) {
      return value;
    }
    byte[] lower = new byte[value.length];
    for (int i = 0; i < value.length; i++) {
      lower[i] = (byte) Character.toLowerCase(value[i]);
    }
    return lower;
  }
}
