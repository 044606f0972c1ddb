package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Says what edits overwrite, in the terms that the owner's notices use. */
public final class Cells {
  private Cells() {}

  /** What a change writes with its own stamp, in the entries that are asked for. */
  public static List<Cell> of(Change change, LongPredicate entries) {
    byte[] payload = change.payload();
    List<Cell> cells = new ArrayList<>(0);
    Payload.forEach(
        new ByteReader(payload),
        new PlainOp(),
        (id, start, end, _) -> {
          if (entries.test(id)) {
            Op op = Payload.readOp(id, new ByteReader(payload, start, end - start));
            if (op instanceof Op.Rename rename && rename.given() == null) {
              cells.add(name(id));
            }
            ChangeSize.editsOf(op).stream()
                .filter(Cells::hasChangesStamp)
                .forEach(edit -> cells.add(of(id, edit)));
          }
        });
    return cells;
  }

  /** Whether it writes values, and has no version of its own. */
  static boolean hasChangesStamp(Edit edit) {
    return edit.step() == null
        && switch (edit) {
          case Edit.Replace _, Edit.NamingValue _ -> true;
          case Edit.Value it -> it.version() == null;
          case Edit.Member it -> it.version() == null;
          case Edit.MemberName it -> it.version() == null;
          default -> false;
        };
  }

  /** Null for an edit that only keeps books. */
  static @Nullable String attributeOf(Edit edit) {
    return switch (edit) {
      case Edit.Replace it -> it.attribute();
      case Edit.Restate it -> it.attribute();
      case Edit.Value it -> it.attribute();
      case Edit.NamingValue it -> it.attribute();
      case Edit.Member it -> it.kind().attribute();
      case Edit.MemberName it -> it.kind().attribute();
      default -> null;
    };
  }

  static Cell of(long id, Edit edit) {
    return switch (edit) {
      case Edit.Replace it -> whole(id, it.attribute());
      case Edit.Value it -> value(id, it.attribute(), it.value());
      case Edit.NamingValue it -> value(id, it.attribute(), it.value());
      case Edit.Member it -> new Cell(id, hash(it.kind().attribute()), it.target());
      case Edit.MemberName it -> value(id, it.kind().attribute(), it.key());
      default -> throw new IllegalArgumentException("the edit has no cell: " + edit);
    };
  }

  static Cell all(long id) {
    return new Cell(id, Cell.ALL, Cell.ALL);
  }

  /** The entry's name and parent. */
  static Cell name(long id) {
    return whole(id, "dn");
  }

  static Cell whole(long id, String attribute) {
    return new Cell(id, hash(attribute), Cell.ALL);
  }

  static Cell value(long id, String attribute, byte[] value) {
    return new Cell(id, hash(attribute), Removals.hash(value));
  }

  private static long hash(String attribute) {
    return Removals.hash(attribute.toLowerCase(Locale.ROOT).getBytes(UTF_8));
  }
}
