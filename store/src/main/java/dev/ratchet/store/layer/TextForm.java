package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Texts of one length: a template, and an alphabet for each position at which they differ. A text's
 * letters are the digits of mixed-radix numbers, so a decimal digit takes 3.3 bits and one of
 * base64 takes 6. Each number is stored as a binary fraction, so reading needs no division.
 *
 * <pre>
 * form:     bits (2 bytes), length, template, number of chunks, chunks
 * chunk:    bits, number of positions, positions
 * position: place, radix - 1, then 1 and the alphabet, or 0 if it runs up from the template's byte
 * </pre>
 */
final class TextForm {
  private static final int WORDS_A_POSITION = 256 / Long.SIZE;
  private static final long MAX_CHUNK_PRODUCT = 1L << 31;

  private final byte[] template;

  /** For each position, the set of bytes seen there. Empty while all texts equal the template. */
  private long[] seen = {};

  /** For each word of {@link #seen}, the letters in its position's earlier words. */
  private short[] lettersBefore = {};

  private int[] radixes = {};
  private final List<Chunk> chunks = new ArrayList<>(0);

  private record Chunk(int[] positions, long product, int bits) {}

  TextForm(byte[] first) {
    template = first;
  }

  void admit(byte[] bytes, int from) {
    if (seen.length == 0) {
      if (Arrays.equals(template, 0, template.length, bytes, from, from + template.length)) {
        return;
      }
      seen = new long[WORDS_A_POSITION * template.length];
      admit(template, 0);
    }
    for (int position = 0; position < template.length; position++) {
      see(position, bytes[from + position] & 0xFF);
    }
  }

  private void see(int position, int letter) {
    seen[WORDS_A_POSITION * position + (letter >>> 6)] |= 1L << letter;
  }

  /** Ends the admitting of so many texts, and returns the form's bytes. */
  ByteWriter finish(int texts) {
    lettersBefore = new short[seen.length];
    radixes = new int[seen.length / WORDS_A_POSITION];
    byte[][] alphabets = new byte[radixes.length][];
    Arrays.setAll(alphabets, position -> chooseAlphabet(position, texts));
    cutIntoChunks();
    int bits = 0;
    for (Chunk chunk : chunks) {
      bits += chunk.bits;
    }
    ByteWriter out = new ByteWriter().unsignedByte(bits >>> 8).unsignedByte(bits);
    out.unsignedByte(template.length).raw(template).unsignedByte(chunks.size());
    for (Chunk chunk : chunks) {
      out.unsignedByte(chunk.bits).unsignedByte(chunk.positions.length);
      for (int position : chunk.positions) {
        out.unsignedByte(position).unsignedByte(radixes[position] - 1);
        out.flag(alphabets[position].length > 0).raw(alphabets[position]);
      }
    }
    return out;
  }

  /** Returns none, and takes all letters from the lowest to the highest, where that costs less. */
  private byte[] chooseAlphabet(int position, int texts) {
    int firstWord = WORDS_A_POSITION * position;
    BitSet letters =
        BitSet.valueOf(Arrays.copyOfRange(seen, firstWord, firstWord + WORDS_A_POSITION));
    int lowest = letters.nextSetBit(0);
    int size = letters.cardinality();
    double savedBytes =
        texts * Math.log((double) (letters.length() - lowest) / size) / Math.log(256);
    byte[] alphabet = new byte[savedBytes > size ? size : 0];
    for (int letter = lowest, next = 0; letter < letters.length(); letter++) {
      if (alphabet.length == 0) {
        see(position, letter);
      } else if (letters.get(letter)) {
        alphabet[next++] = (byte) letter;
      }
    }
    template[position] = (byte) lowest;
    for (int word = firstWord; word < firstWord + WORDS_A_POSITION; word++) {
      lettersBefore[word] = (short) radixes[position];
      radixes[position] += Long.bitCount(seen[word]);
    }
    return alphabet;
  }

  private void cutIntoChunks() {
    int[] varying = new int[radixes.length];
    for (int position = 0; position < radixes.length; ) {
      long product = 1;
      int count = 0;
      for (;
          position < radixes.length && product * radixes[position] <= MAX_CHUNK_PRODUCT;
          position++) {
        if (radixes[position] > 1) {
          product *= radixes[position];
          varying[count++] = position;
        }
      }
      if (count > 0) {
        chunks.add(new Chunk(Arrays.copyOf(varying, count), product, BitWriter.width(product - 1)));
      }
    }
  }

  void encode(byte[] bytes, int from, BitWriter out) {
    for (int i = 0; i < chunks.size(); i++) {
      Chunk chunk = chunks.get(i);
      long number = 0;
      for (int position : chunk.positions) {
        int letter = bytes[from + position] & 0xFF;
        int word = WORDS_A_POSITION * position + (letter >>> 6);
        int digit = lettersBefore[word] + Long.bitCount(seen[word] & ((1L << letter) - 1));
        number = number * radixes[position] + digit;
      }
      boolean exact = chunk.product == 1L << chunk.bits;
      out.write(exact ? number : Math.ceilDiv(number << chunk.bits, chunk.product), chunk.bits);
    }
  }

  /** The size of each text of the form that begins at {@code start}. */
  static int bits(byte[] model, int start) {
    return (model[start] & 0xFF) << 8 | (model[start + 1] & 0xFF);
  }

  static void decode(byte[] model, int start, BitReader in, ByteWriter out) {
    int length = model[start + 2] & 0xFF;
    int first = out.size();
    byte[] text = out.raw(model, start + 3, length).array();
    int at = start + 3 + length;
    for (int chunks = model[at++] & 0xFF; chunks > 0; chunks--) {
      int bits = model[at++];
      long fraction = in.read(bits);
      for (int positions = model[at++]; positions > 0; positions--) {
        int place = first + (model[at] & 0xFF);
        int radix = (model[at + 1] & 0xFF) + 1;
        fraction *= radix;
        int digit = (int) (fraction >>> bits);
        fraction &= (1L << bits) - 1;
        at += 3;
        if (model[at - 1] == 0) {
          text[place] = (byte) (text[place] + digit);
        } else {
          text[place] = model[at + digit];
          at += radix;
        }
      }
    }
  }
}
