package dev.ratchet.store.layer;

import com.unboundid.ldap.sdk.RDN;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateFields;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Cuts the rows of one part into tokens. See {@link Shape}. */
final class RowEncoder {
  /** Readers keep a part's shapes on their heaps, so those count for more than their size. */
  private static final int CHARGE_A_SHAPE_BYTE = 32;

  private static final int STAMPS_COMPARED = 16;

  private final PartEncoder part;
  private final StateFields fields = new StateFields();
  private final TimeText timeText = new TimeText();
  private final Numbering shapes = new Numbering();
  private final Numbering names = new Numbering();
  private final Numbering origins = new Numbering();
  private final ByteWriter shape = new ByteWriter();
  private final List<Stamp> stamps = new ArrayList<>();
  private final UsnTrend.Samples usns = new UsnTrend.Samples();
  private final ByteWriter idText = new ByteWriter();
  private int stampsWritten;
  private int rdnStart;
  private int rdnEnd;
  private int valueColumn;
  private int lastValueColumn;

  RowEncoder(PartEncoder part) {
    this.part = part;
  }

  void encode(long id, byte[] row) {
    idText.clear();
    if (!EntryId.isImported(id)) {
      Shape.writeNumberOf(id, idText);
    }
    // The shape is known only at the end, and a reader needs it first.
    part.reserveNumber(Shape.SHAPES);
    shape.clear();
    if (fields.read(row) && fields.longest() <= TextColumn.MAX_BYTES) {
      encodeState(row);
    } else if (row.length <= TextColumn.MAX_BYTES) {
      text(Shape.TEXT_ROW, Shape.OTHER_TEXTS, row, 0, row.length);
    } else {
      step(Shape.BLOB_ROW, row.length);
      part.blob(Shape.BLOBS, row);
    }
    int known = shapes.size();
    part.fillNumber(Shape.SHAPES, shapes.of(shape.array(), 0, shape.size()));
    part.charge((shapes.size() - known) * CHARGE_A_SHAPE_BYTE * shape.size());
  }

  /** After the last page. */
  void finish(ByteWriter model, ByteWriter directory) {
    UsnTrend trend = usns.fit(origins.size());
    usns.fill(part, trend);
    shapes.write(model);
    names.write(model);
    origins.write(model);
    part.finish(model, directory);
    trend.write(model);
  }

  private void encodeState(byte[] row) {
    ByteReader in = new ByteReader(row);
    in.varInt();
    int done = in.position();
    stamps.clear();
    stampsWritten = 0;
    rdnStart = 0;
    rdnEnd = 0;
    for (int field = 0; field < fields.count(); field++) {
      if (fields.kind(field) == StateFields.Kind.STAMP) {
        encodeStamp(in.backTo(fields.start(field)));
      }
    }
    for (int field = 0; field < fields.count(); field++) {
      literal(row, done, fields.start(field));
      encodeField(
          fields.kind(field), in.backTo(fields.contentStart(field)), fields.contentEnd(field));
      done = fields.end(field);
    }
    literal(row, done, row.length);
  }

  private void encodeStamp(ByteReader in) {
    long version = in.varLong();
    long time = in.varLong();
    int known = origins.size();
    int origin = origins.of(in.array(), in.position(), in.position() + 2 * Long.BYTES);
    Stamp stamp = new Stamp(version, time, RunId.read(in), in.varLong());
    int sibling = indexOfSameChange(stamp);
    stamps.add(stamp);
    if (sibling >= 0) {
      step(Shape.READ_VERSION, sibling);
      part.number(Shape.OTHER_NUMBERS, version);
      return;
    }
    step(Shape.READ_STAMP, version == time ? 0 : 1);
    part.number(Shape.ORIGINS, origin);
    part.reserveNumber(Shape.FIRST_USNS + origin);
    usns.add(origin, time, stamp.originUsn());
    part.charge(
        UsnTrend.Samples.HEAP_BYTES + (origins.size() - known) * PartEncoder.HEAP_BYTES_A_COLUMN);
    part.number(Shape.TIMES, time);
    if (version != time) {
      part.number(Shape.VERSION_LEADS, version - time);
    }
  }

  /** Only among the first few, since a row may have thousands. */
  private int indexOfSameChange(Stamp stamp) {
    for (int i = 0; i < Math.min(stamps.size(), STAMPS_COMPARED); i++) {
      Stamp earlier = stamps.get(i);
      if (earlier.originUsn() == stamp.originUsn()
          && earlier.timeMillis() == stamp.timeMillis()
          && earlier.origin().equals(stamp.origin())) {
        return i;
      }
    }
    return -1;
  }

  private void encodeField(StateFields.Kind kind, ByteReader in, int end) {
    byte[] row = in.array();
    int start = in.position();
    switch (kind) {
      case NUMBER -> number(Shape.OTHER_NUMBERS, in.varLong());
      case PARENT -> number(Shape.PARENTS, in.varLong());
      case GROUP -> number(Shape.GROUPS, in.varLong());
      case SECONDS -> seconds(in.varLong());
      case UUID -> uuid(in);
      case RDN -> {
        rdnStart = start;
        rdnEnd = end;
        text(Shape.COUNTED, Shape.RDNS, row, start, end);
      }
      case BYTES -> text(Shape.COUNTED, Shape.OTHER_TEXTS, row, start, end);
      case ATTRIBUTES -> {}
      case ATTRIBUTE -> {
        int name = names.of(row, start, end);
        step(Shape.ATTRIBUTE, name);
        valueColumn = Shape.FIRST_VALUES + name * Shape.COLUMNS_AN_ATTRIBUTE;
        lastValueColumn = valueColumn + Shape.COLUMNS_AN_ATTRIBUTE - 1;
      }
      case VALUE -> value(row, start, end);
      case END_OF_ATTRIBUTES -> step(Shape.END_OF_ATTRIBUTES, 0);
      case STAMP -> step(Shape.STAMP, stampsWritten++);
    }
  }

  private void seconds(long seconds) {
    for (int i = 0; i < stamps.size(); i++) {
      if (EntryState.secondsOf(stamps.get(i)) == seconds) {
        step(Shape.SECONDS_OF_STAMP, i);
        return;
      }
    }
    number(Shape.SECONDS, seconds);
  }

  private void uuid(ByteReader in) {
    int start = in.position();
    UUID uuid = new UUID(in.fixed64(), in.fixed64());
    for (int i = 0; i < stamps.size(); i++) {
      if (EntryId.uuid(stamps.get(i).origin(), stamps.get(i).originUsn()).equals(uuid)) {
        step(Shape.UUID_OF_STAMP, i);
        return;
      }
    }
    text(Shape.RAW, Shape.UUIDS, in.array(), start, in.position());
  }

  private void value(byte[] row, int start, int end) {
    int length = end - start;
    if (length < rdnEnd - rdnStart
        && row[rdnEnd - length - 1] == '='
        && Arrays.equals(row, start, end, row, rdnEnd - length, rdnEnd)) {
      step(Shape.VALUE_OF_RDN, rdnEnd - length - rdnStart);
      return;
    }
    if (length == TimeText.LENGTH && row[end - 1] == 'Z') {
      for (int i = 0; i < stamps.size(); i++) {
        if (Arrays.equals(row, start, end, timeText.of(stamps.get(i).timeMillis()), 0, length)) {
          step(Shape.VALUE_OF_STAMP, i);
          return;
        }
      }
    }
    int digits = idText.size();
    if (digits > 0
        && digits <= length
        && Arrays.equals(row, end - digits, end, idText.array(), 0, digits)) {
      text(Shape.VALUE_WITH_ID, valueColumn, row, start, end - digits);
    } else {
      text(Shape.VALUE, valueColumn, row, start, end);
    }
    valueColumn = Math.min(valueColumn + 1, lastValueColumn);
  }

  private void number(int column, long value) {
    step(Shape.NUMBER, column);
    part.number(column, value);
  }

  private void text(int step, int column, byte[] row, int start, int end) {
    step(step, column);
    part.text(column, row, start, end);
  }

  private void literal(byte[] row, int start, int end) {
    if (start < end) {
      step(Shape.LITERAL, end - start);
      shape.raw(row, start, end - start);
    }
  }

  private void step(int step, int argument) {
    shape.unsignedByte(step).varLong(argument);
  }
}
