package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;

/**
 * What a change did to one attribute. Values are in their stored form, so one that names an entry
 * goes on meaning that entry.
 */
public record ValueChange(String attribute, Form form, List<byte[]> before, List<byte[]> after) {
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
     * PasswordLineage}.
     */
    SECRET,
    /**
     * A replace of keys, or of very many members. The lists have only what it removed and added.
     */
    RELISTED
  }

  private static final List<Form> FORMS = List.of(Form.values());

  static ValueChange read(ByteReader in) {
    return new ValueChange(
        in.text(), FORMS.get(in.varInt()), in.list(ByteReader::bytes), in.list(ByteReader::bytes));
  }

  void write(ByteWriter out) {
    out.text(attribute)
        .varLong(FORMS.indexOf(form))
        .list(before, (value, to) -> to.bytes(value))
        .list(after, (value, to) -> to.bytes(value));
  }
}
