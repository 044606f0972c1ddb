package dev.ratchet.directory.state;

import dev.ratchet.model.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One attribute of an {@link EntryState}, with the stamps of what has been removed. */
public sealed interface AttributeState {
  String name();

  /** The live values. */
  List<byte[]> values();

  /** The highest stamp. */
  Stamp stamp();

  /** Stamped as one. {@code length} is 0 once it is removed; otherwise the range is its BER. */
  record Whole(String name, Stamp stamp, byte[] ber, int offset, int length)
      implements AttributeState {
    static Whole of(String name, List<byte[]> values, Stamp stamp) {
      byte[] ber = values.isEmpty() ? new byte[0] : Ber.attribute(name, values);
      return new Whole(name, stamp, ber, 0, ber.length);
    }

    @Override
    public List<byte[]> values() {
      return length == 0 ? List.of() : Ber.values(ber, offset);
    }
  }

  /** One value of a {@link Set}. */
  record Element(byte[] value, boolean present, Stamp stamp) {}

  /** Stamped by value. */
  final class Set implements AttributeState {
    /** Above this many elements, a table finds a value faster than a pass over them. */
    private static final int FEW = 16;

    private final String name;
    private final List<Element> elements = new ArrayList<>();
    private @Nullable Map<ByteBuffer, Element> byValue;
    private boolean sorted = true;

    Set(String name) {
      this.name = name;
    }

    @Override
    public String name() {
      return name;
    }

    /** In stamp order, so that every server shows them alike. */
    public List<Element> elements() {
      if (!sorted) {
        elements.sort((a, b) -> a.stamp.compareTo(b.stamp));
        sorted = true;
      }
      return elements;
    }

    void merge(Element element) {
      Element old = find(element.value);
      int order = old == null ? 1 : element.stamp.compareTo(old.stamp);
      if (order < 0) {
        return;
      }
      if (order == 0) {
        elements.set(position(old), element);
      } else {
        if (old != null) {
          elements.remove(position(old));
        }
        sorted &= elements.isEmpty() || !elements.getLast().stamp.beats(element.stamp);
        elements.add(element);
      }
      if (byValue != null) {
        byValue.put(key(element.value), element);
      }
    }

    private @Nullable Element find(byte[] value) {
      if (byValue == null && elements.size() > FEW) {
        byValue = new HashMap<>();
        for (Element element : elements) {
          byValue.put(key(element.value), element);
        }
      }
      if (byValue != null) {
        return byValue.get(key(value));
      }
      for (Element element : elements) {
        if (element.value.length == value.length && key(element.value).equals(key(value))) {
          return element;
        }
      }
      return null;
    }

    @SuppressWarnings("ReferenceEquality")
    private int position(@Nullable Element element) {
      int at = 0;
      while (elements.get(at) != element) {
        at++;
      }
      return at;
    }

    private ByteBuffer key(byte[] value) {
      if (!name.equals(EntryState.OBJECT_CLASS)) {
        return ByteBuffer.wrap(value);
      }
      byte[] lower = new byte[value.length];
      for (int i = 0; i < value.length; i++) {
        lower[i] = (byte) Character.toLowerCase(value[i]);
      }
      return ByteBuffer.wrap(lower);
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
    public Stamp stamp() {
      return elements().getLast().stamp;
    }
  }
}
