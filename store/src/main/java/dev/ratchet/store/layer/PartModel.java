package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/** Reads the tokens that a {@link PartEncoder} wrote, given their columns in the same order. */
final class PartModel {
  private final NumberColumn.Model[] numbers;
  private final TextColumn.Model[] texts;

  PartModel(ByteReader in) {
    numbers = new NumberColumn.Model[in.count()];
    for (int column = 0; column < numbers.length; column++) {
      if (in.flag()) {
        numbers[column] = new NumberColumn.Model(in);
      }
    }
    texts = new TextColumn.Model[in.count()];
    for (int column = 0; column < texts.length; column++) {
      if (in.flag()) {
        texts[column] = new TextColumn.Model(in);
      }
    }
  }

  long number(int column, BitReader in) {
    return numbers[column].decode(in);
  }

  void text(int column, BitReader in, ByteWriter out) {
    texts[column].decode(in, out);
  }

  void skipText(int column, BitReader in) {
    texts[column].skip(in);
  }

  Extent blob(int column, BitReader in) {
    return new Extent(number(column, in), Math.toIntExact(number(column, in)));
  }
}
