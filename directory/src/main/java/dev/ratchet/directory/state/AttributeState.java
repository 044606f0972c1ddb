package dev.ratchet.directory.state;

import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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

  /** Stamped by value. The elements are in stamp order, so every server shows them alike. */
  record Set(String name, List<Element> elements) implements AttributeState {
    void merge(Element element) {
      for (int i = 0; i < elements.size(); i++) {
        if (sameValue(elements.get(i).value, element.value)) {
          int order = element.stamp.compareTo(elements.get(i).stamp);
          if (order == 0) {
            elements.set(i, element);
          }
          if (order <= 0) {
            return;
          }
          elements.remove(i);
          break;
        }
      }
      int at = elements.size();
      while (at > 0 && elements.get(at - 1).stamp.beats(element.stamp)) {
        at--;
      }
      elements.add(at, element);
    }

    private boolean sameValue(byte[] a, byte[] b) {
      if (a.length != b.length || !name.equals(EntryState.OBJECT_CLASS)) {
        return Arrays.equals(a, b);
      }
      for (int i = 0; i < a.length; i++) {
        if (Character.toLowerCase(a[i]) != Character.toLowerCase(b[i])) {
          return false;
        }
      }
      return true;
    }

    @Override
    public List<byte[]> values() {
      List<byte[]> values = new ArrayList<>(elements.size());
      for (Element element : elements) {
        if (element.present) {
          values.add(element.value);
        }
      }
      return values;
    }

    @Override
    public Stamp stamp() {
      return elements.getLast().stamp;
    }
  }
}
