package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a change did to one attribute. Values are in their stored form, so one that names an entry
 * goes on meaning that entry.
 *
 * @param detail null if it was recorded before the cluster had format 6
 */
public record ValueChange(
    String attribute, Form form, List<byte[]> before, List<byte[]> after, @Nullable Detail detail) {
  /** What is added to a form's code if the detail is {@link Detail#NONE}, or else follows. */
  private static final int PLAIN = 8;

  private static final int DETAILED = 16;

  private static final int FOUND_NONE = 1;
  private static final int LEFT_NONE = 2;

  public ValueChange(String attribute, Form form, List<byte[]> before, List<byte[]> after) {
    this(attribute, form, before, after, null);
  }

  /**
   * What the two lists do not show.
   *
   * @param addedAgain the values that it added, and that were there already
   * @param removedAgain those that it removed, and that were not
   * @param place the stamp by which it merges, if that is not its change's
   */
  public record Detail(List<byte[]> addedAgain, List<byte[]> removedAgain, @Nullable Stamp place) {
    public static final Detail NONE = new Detail(List.of(), List.of(), null);
  }

  /** The order is part of the format. */
  public enum Form {
    /** The lists have only the values that it removed and added. */
    EDITED,
    /** The lists have all values. */
    REPLACED,
    /** The same, but the old values were too large to keep. */
    REPLACED_UNKNOWN,
    /**
     * The lists have no values. For userPassword, the first may have an encoded {@code
     * PasswordLineage}, and for any other its {@link #emptiness}.
     */
    SECRET,
    /**
     * A replace of very many members, or of another set that merges value by value, as classes do.
     * The lists have only what it removed and added. If it is known what it kept, that is {@link
     * #addedAgain}.
     */
    RELISTED
  }

  private static final List<Form> FORMS = List.of(Form.values());

  public List<byte[]> addedAgain() {
    return detail == null ? List.of() : detail.addedAgain;
  }

  public List<byte[]> removedAgain() {
    return detail == null ? List.of() : detail.removedAgain;
  }

  /** Whether it found no secret. False also if its server or its keeper did not say. */
  public boolean foundNoSecret() {
    return form == Form.SECRET && before.size() == 1 && (before.getFirst()[0] & FOUND_NONE) != 0;
  }

  /** The same for what it left. */
  public boolean leftNoSecret() {
    return form == Form.SECRET && before.size() == 1 && (before.getFirst()[0] & LEFT_NONE) != 0;
  }

  /** All that is kept of a change to a secret other than userPassword. */
  byte[] emptiness() {
    boolean foundNone = form == Form.REPLACED && before.isEmpty();
    boolean leftNone = form != Form.EDITED && after.isEmpty();
    return new byte[] {(byte) ((foundNone ? FOUND_NONE : 0) | (leftNone ? LEFT_NONE : 0))};
  }

  public ValueChange map(UnaryOperator<List<byte[]>> lists) {
    return new ValueChange(attribute, form, lists.apply(before), lists.apply(after), detail);
  }

  static ValueChange read(ByteReader in) {
    String attribute = in.text();
    int code = in.varInt();
    return new ValueChange(
        attribute,
        FORMS.get(code % PLAIN),
        in.list(ByteReader::bytes),
        in.list(ByteReader::bytes),
        code < PLAIN
            ? null
            : code < DETAILED
                ? Detail.NONE
                : new Detail(
                    in.list(ByteReader::bytes),
                    in.list(ByteReader::bytes),
                    in.flag() ? Stamp.read(in) : null));
  }

  void write(ByteWriter out) {
    int more = detail == null ? 0 : detail.equals(Detail.NONE) ? PLAIN : DETAILED;
    out.text(attribute)
        .varLong((long) FORMS.indexOf(form) + more)
        .list(before, ValueChange::write)
        .list(after, ValueChange::write);
    if (detail != null && more == DETAILED) {
      out.list(detail.addedAgain, ValueChange::write)
          .list(detail.removedAgain, ValueChange::write)
          .flag(detail.place != null);
      if (detail.place != null) {
        detail.place.write(out);
      }
    }
  }

  private static void write(byte[] value, ByteWriter out) {
    out.bytes(value);
  }
}
