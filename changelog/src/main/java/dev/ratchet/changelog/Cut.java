package dev.ratchet.changelog;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The head of one step of the numbering, which gives the numbers from {@code first} to {@code last}
 * their meanings. It may have none.
 *
 * @param timeline of the cluster, which a whole restore changes
 * @param index how many cuts lie before it since the log began
 * @param start the number with which the log began
 * @param wholeMillis the time of the last cut whose {@link Frontier} is whole, and no mere step
 * @param earlier a few of those before it, oldest first. The last is the one just before.
 */
public record Cut(
    long timeline,
    long index,
    long start,
    long first,
    long last,
    long wholeMillis,
    boolean isWhole,
    List<Link> earlier) {
  /** A cut's index and last number, and the change that made it. */
  public record Link(long index, long last, RunId origin, long usn) {}

  record Body(Frontier frontier, List<Item> items) {}

  public static Cut decode(byte[] stored) {
    return read(new ByteReader(stored));
  }

  private static Cut read(ByteReader in) {
    long timeline = in.fixed64();
    long index = in.varLong();
    long start = in.varLong();
    long first = in.varLong();
    long last = in.varLong();
    List<RunId> runs = in.list(RunId::read);
    return new Cut(
        timeline,
        index,
        start,
        first,
        last,
        in.varLong(),
        in.flag(),
        in.list(from ->
            new Link(
                index - from.varLong(),
                last - from.varLong(),
                runs.get(from.varInt()),
                from.varLong())));
  }

  static Body bodyOf(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    var _ = read(in);
    try (InputStream packed = new InflaterInputStream(new ByteArrayInputStream(in.rest()))) {
      ByteReader body = new ByteReader(packed.readAllBytes());
      return new Body(Frontier.read(body), body.list(Item::read));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] encode(Body body) {
    List<RunId> runs = earlier.stream().map(Link::origin).distinct().toList();
    ByteWriter head = new ByteWriter().fixed64(timeline).varLong(index).varLong(start);
    head.varLong(first).varLong(last).list(runs, RunId::write).varLong(wholeMillis).flag(isWhole);
    head.list(
        earlier,
        (link, to) ->
            to.varLong(index - link.index)
                .varLong(last - link.last)
                .varLong(runs.indexOf(link.origin))
                .varLong(link.usn));
    ByteWriter plain = new ByteWriter();
    body.frontier.write(plain);
    plain.list(body.items, Item::write);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(head.toArray());
    try (OutputStream packed = new DeflaterOutputStream(out)) {
      packed.write(plain.array(), 0, plain.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /**
   * Those of the next cut. They thin out with age, so that any cut is a logarithmic number of steps
   * away.
   */
  List<Link> linksAfter(Link own) {
    return Stream.concat(earlier.stream(), Stream.of(own))
        .filter(link -> link.index % Long.highestOneBit(index + 1 - link.index) == 0)
        .toList();
  }
}
