package dev.ratchet.store.layer;

import dev.ratchet.model.BerHeader;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.Ber;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs {@link Shape}s to spell out rows. For one thread. */
final class RowDecoder {
  private static final int OCTET_STRING = 0x04;

  /** A part's model, with the tables of its {@link RowEncoder}. */
  static final class Tables {
    private final byte[] bytes;

    /** Where each shape's length lies in the bytes. */
    private final int[] shapes;

    private final List<byte[]> names;
    private final List<RunId> origins;
    private final PartModel tokens;
    private final UsnTrend trend;

    Tables(ByteReader in) {
      bytes = in.array();
      shapes = new int[in.count()];
      for (int i = 0; i < shapes.length; i++) {
        shapes[i] = in.position();
        in.skip(in.varInt());
      }
      names = in.list(ByteReader::bytes);
      origins = in.list(each -> RunId.read(new ByteReader(each.bytes())));
      tokens = new PartModel(in);
      trend = UsnTrend.read(in);
    }

    int nextShapeNumber(BitReader in) {
      return (int) tokens.number(Shape.SHAPES, in);
    }

    private ByteReader nextShape(BitReader in) {
      return shape(nextShapeNumber(in));
    }

    /** The numbers of the shapes that have such an attribute, or do not tell. */
    BitSet shapesThatMayHave(Predicate<byte[]> attribute) {
      BitSet found = new BitSet();
      for (int number = 0; number < shapes.length; number++) {
        for (ByteReader shape = shape(number); shape.hasMore() && !found.get(number); ) {
          int step = shape.unsignedByte();
          int argument = shape.varInt();
          switch (step) {
            case Shape.BLOB_ROW, Shape.TEXT_ROW -> found.set(number);
            case Shape.ATTRIBUTE -> found.set(number, attribute.test(names.get(argument)));
            case Shape.LITERAL -> shape.skip(argument);
            default -> {}
          }
        }
      }
      return found;
    }

    private ByteReader shape(int number) {
      ByteReader all = new ByteReader(bytes).backTo(shapes[number]);
      int length = all.varInt();
      return new ByteReader(bytes, all.position(), length);
    }

    private Stamp readStamp(BitReader in, boolean hasLead) {
      int origin = (int) tokens.number(Shape.ORIGINS, in);
      long usn = tokens.number(Shape.FIRST_USNS + origin, in);
      long time = tokens.number(Shape.TIMES, in);
      long version = hasLead ? time + tokens.number(Shape.VERSION_LEADS, in) : time;
      return new Stamp(version, time, origins.get(origin), usn + trend.at(time));
    }

    /** 0 unless the next row is a blob. */
    int blobLength(BitReader in) {
      ByteReader shape = nextShape(in);
      return shape.unsignedByte() == Shape.BLOB_ROW ? shape.varInt() : 0;
    }

    /** Passes over a row. */
    void skip(BitReader in) {
      for (ByteReader shape = nextShape(in); shape.hasMore(); ) {
        int step = shape.unsignedByte();
        int argument = shape.varInt();
        switch (step) {
          case Shape.BLOB_ROW -> tokens.blob(Shape.BLOBS, in);
          case Shape.READ_STAMP -> readStamp(in, argument != 0);
          case Shape.READ_VERSION -> tokens.number(Shape.OTHER_NUMBERS, in);
          case Shape.LITERAL -> shape.skip(argument);
          case Shape.NUMBER -> tokens.number(argument, in);
          case Shape.TEXT_ROW, Shape.RAW, Shape.COUNTED, Shape.VALUE, Shape.VALUE_WITH_ID ->
              tokens.skipText(argument, in);
          default -> {}
        }
      }
    }
  }

  private final BlockInput file;
  private final ByteWriter out = new ByteWriter(384);
  private final ByteWriter attributes = new ByteWriter(256);
  private final ByteWriter values = new ByteWriter(128);
  private final ByteWriter text = new ByteWriter(128);
  private final ByteWriter rdn = new ByteWriter();
  private final TimeText timeText = new TimeText();
  private final List<Stamp> stamps = new ArrayList<>();
  private byte @Nullable [] openAttribute;

  RowDecoder(BlockInput file) {
    this.file = file;
  }

  byte[] decode(long id, Tables tables, BitReader in) {
    PartModel tokens = tables.tokens;
    out.clear();
    attributes.clear();
    stamps.clear();
    for (ByteReader shape = tables.nextShape(in); shape.hasMore(); ) {
      int step = shape.unsignedByte();
      int argument = shape.varInt();
      switch (step) {
        case Shape.BLOB_ROW -> {
          return file.readCompressed(tokens.blob(Shape.BLOBS, in));
        }
        case Shape.TEXT_ROW -> {
          tokens.text(argument, in, out);
          return out.toArray();
        }
        case Shape.READ_STAMP -> stamps.add(tables.readStamp(in, argument != 0));
        case Shape.READ_VERSION -> {
          Stamp of = stamps.get(argument);
          long version = tokens.number(Shape.OTHER_NUMBERS, in);
          stamps.add(new Stamp(version, of.timeMillis(), of.origin(), of.originUsn()));
        }
        case Shape.LITERAL -> out.raw(shape.array(), shape.skip(argument), argument);
        case Shape.STAMP -> stamps.get(argument).write(out);
        case Shape.SECONDS_OF_STAMP -> out.varLong(EntryState.secondsOf(stamps.get(argument)));
        case Shape.UUID_OF_STAMP -> writeUuid(stamps.get(argument));
        case Shape.NUMBER -> out.varLong(tokens.number(argument, in));
        case Shape.RAW -> tokens.text(argument, in, out);
        case Shape.COUNTED -> {
          ByteWriter counted = argument == Shape.RDNS ? rdn : text;
          tokens.text(argument, in, counted.clear());
          out.bytes(counted);
        }
        case Shape.ATTRIBUTE -> nextAttribute(tables.names.get(argument));
        case Shape.VALUE -> {
          tokens.text(argument, in, text.clear());
          addValue(text.array(), 0, text.size());
        }
        case Shape.VALUE_WITH_ID -> {
          tokens.text(argument, in, text.clear());
          Shape.writeNumberOf(id, text);
          addValue(text.array(), 0, text.size());
        }
        case Shape.VALUE_OF_RDN -> addValue(rdn.array(), argument, rdn.size() - argument);
        case Shape.VALUE_OF_STAMP ->
            addValue(timeText.of(stamps.get(argument).timeMillis()), 0, TimeText.LENGTH);
        case Shape.END_OF_ATTRIBUTES -> {
          nextAttribute(null);
          out.bytes(attributes);
        }
        default -> throw new MalformedException("unknown step " + step + " in a row's shape");
      }
    }
    return attributes.clear().bytes(out).toArray();
  }

  private void writeUuid(Stamp add) {
    UUID uuid = EntryId.uuid(add.origin(), add.originUsn());
    out.fixed64(uuid.getMostSignificantBits()).fixed64(uuid.getLeastSignificantBits());
  }

  private void addValue(byte[] bytes, int from, int length) {
    int at = values.extend(BerHeader.sizeFor(length));
    BerHeader.write(values.array(), at, OCTET_STRING, length);
    values.raw(bytes, from, length);
  }

  private void nextAttribute(byte @Nullable [] name) {
    if (openAttribute != null) {
      Ber.append(openAttribute, values, attributes);
    }
    values.clear();
    openAttribute = name;
  }
}
