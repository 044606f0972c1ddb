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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An attribute that is stamped by value. Each value's highest stamp says whether it is there, and
 * the highest replace removes all that lies below it. Merging only collects; the first question
 * after it works out what is left.
 */
public final class StampedValues implements AttributeState {
  /** Above this many elements, a table finds a value faster than a pass over them. */
  private static final int FEW = 16;

  /** A value's last word. One that is {@link #naming} is present only under its rename's name. */
  public record Element(byte[] value, boolean present, Stamp stamp, Kind kind) {
    /** The order is part of the format. */
    enum Kind {
      PLAIN,
      /** A rename's word from before format 6, which takes the place of the value's earlier one. */
      NAMING,
      /** A rename's word that only covers the earlier one, and is dropped when it ends. */
      COVER
    }

    Element(byte[] value, boolean present, Stamp stamp) {
      this(value, present, stamp, Kind.PLAIN);
    }

    public boolean naming() {
      return kind != Kind.PLAIN;
    }

    Element under(Stamp nameStamp) {
      return naming() && nameStamp.beats(stamp) ? new Element(value, false, stamp, kind) : this;
    }
  }

  private String name;

  /** All words but the covers. */
  private List<Element> elements = new ArrayList<>();

  /** At most the values of one RDN, once it has settled. */
  private List<Element> covers = List.of();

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

  /** Each value's last word. In stamp order, so that every server shows them alike. */
  public List<Element> elements() {
    List<Element> words = words();
    return covers.isEmpty() ? words : words.stream().filter(word -> !isCovered(word)).toList();
  }

  /** The same, with the words that lie beneath a rename's. */
  List<Element> words() {
    settle();
    return covers.isEmpty()
        ? elements
        : Stream.concat(elements.stream(), covers.stream()).sorted(StampedValues::order).toList();
  }

  boolean isCovered(Element word) {
    return word.kind != Element.Kind.COVER && hasValueOf(word, covers);
  }

  private static boolean hasValueOf(Element word, List<Element> among) {
    for (int i = 0; i < among.size(); i++) {
      if (Arrays.equals(among.get(i).value, word.value)) {
        return true;
      }
    }
    return false;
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
    for (Element element : words()) {
      version = Math.max(version, element.stamp.version());
    }
    return version;
  }

  @Override
  public boolean writtenAfter(Stamp stamp) {
    return (replaced != null && replaced.beats(stamp))
        || hasWordAfter(stamp)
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
    return !hasWordAfter(replaced);
  }

  private boolean hasWordAfter(Stamp stamp) {
    List<Element> words = words();
    return !words.isEmpty() && words.getLast().stamp.beats(stamp);
  }

  /** Schemas may spell one name in two cases. The replace's spelling is kept, or else the least. */
  void spelled(String spelling) {
    if (replaced == null && spelling.compareTo(name) < 0) {
      name = spelling;
    }
  }

  void merge(Element element) {
    if (element.kind != Element.Kind.COVER) {
      elements.add(element);
    } else if (element.present && !isKnown(element)) {
      covers = Stream.concat(covers.stream(), Stream.of(element)).toList();
    }
    settled = false;
  }

  private boolean isKnown(Element cover) {
    return covers.stream()
        .anyMatch(held -> held.stamp.equals(cover.stamp) && Arrays.equals(held.value, cover.value));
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
    if (!covers.isEmpty()) {
      covers = covers.stream().filter(cover -> cover.under(nameStamp).present).toList();
    }
  }

  private void settle() {
    if (settled) {
      return;
    }
    settled = true;
    if (replaced instanceof Stamp floor) {
      condensed = condensed.since(floor.placeVersion());
    }
    elements.removeIf(this::isRemoved);
    elements.sort(StampedValues::order);
    if (elements.size() > FEW || anyTwice()) {
      keepLastWords();
    }
    if (!covers.isEmpty()) {
      covers = covers.stream().filter(cover -> !isRemoved(cover) && !isBeaten(cover)).toList();
    }
  }

  private boolean isRemoved(Element word) {
    return (replaced != null && replaced.beats(word.stamp))
        || (condensed.size() > 0 && condensed.covers(hash(word.value), word.stamp.placeVersion()));
  }

  private boolean isBeaten(Element cover) {
    return Stream.concat(elements.stream(), covers.stream())
        .anyMatch(word -> word.stamp.beats(cover.stamp) && Arrays.equals(word.value, cover.value));
  }

  /** Those of one change stay in the order in which it gave them. */
  private static int order(Element a, Element b) {
    int byStamp = a.stamp.compareTo(b.stamp);
    return byStamp != 0 ? byStamp : a.kind.compareTo(b.kind);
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
