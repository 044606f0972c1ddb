package dev.ratchet.store;

import java.util.Arrays;

/** Takes a scan of the base, and shows its visitor the keys of the levels above among them. */
final class OverlaidScan implements KeyValue.Visitor {
  private record Joined(Family family, KeyValue below, KeyValue above) implements KeyValue {
    @Override
    public byte[] key() {
      return above.key();
    }

    @Override
    public byte[] value() {
      return family.join(key(), below.value(), above.value());
    }
  }

  private final Family family;
  private final KeyScan above;
  private final byte[] end;
  private final KeyValue.Visitor visitor;
  private boolean moreAbove;
  private boolean stopped;
  private long passed;

  OverlaidScan(Family family, KeyScan above, byte[] end, KeyValue.Visitor visitor) {
    this.family = family;
    this.above = above;
    this.end = end;
    this.visitor = visitor;
    advance();
  }

  @Override
  public boolean visit(KeyValue below) {
    byte[] key = moreAbove ? below.key() : Database.NONE;
    while (moreAbove) {
      int order = Arrays.compareUnsigned(above.key(), key);
      if (order > 0) {
        break;
      } else if (!show(order == 0 ? new Joined(family, below, above) : above)) {
        return false;
      }
      advance();
      if (order == 0) {
        return true;
      }
    }
    return show(below);
  }

  /** Once the base has no more keys. */
  void finish() {
    while (!stopped && moreAbove && show(above)) {
      advance();
    }
  }

  long passed() {
    return passed;
  }

  private boolean show(KeyValue at) {
    passed++;
    stopped = !visitor.visit(at);
    return !stopped;
  }

  private void advance() {
    moreAbove = above.next() && Arrays.compareUnsigned(above.key(), end) < 0;
  }
}
