package dev.ratchet.security.signin;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * The counts of wrong passwords as bytes, which a read-only server trades with its source and keeps
 * on its disk. Changes are numbered from 1, anew in each run. Any thread.
 */
public final class GuessExchange {
  /** The accounts that changed up to that number. Without any, there are no bytes. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Page(byte[] bytes, long lastChange) {}

  private static final int GUESSES_A_PAGE = 1000;

  private final GuessCounts counts;
  private final Consumer<GuessSheet> merge;

  GuessExchange(GuessCounts counts, Consumer<GuessSheet> merge) {
    this.counts = counts;
    this.merge = merge;
  }

  public long lastChange() {
    return counts.lastChange();
  }

  public Page all() {
    return page(0, _ -> true, Integer.MAX_VALUE);
  }

  /** The first of those accounts that have changed since. */
  public Page after(long change, LongPredicate accounts) {
    return page(change, accounts, GUESSES_A_PAGE);
  }

  private Page page(long change, LongPredicate accounts, int room) {
    List<GuessSheet> sheets = new ArrayList<>();
    long reached = change;
    for (int left = room;
        left > 0 && counts.changeAfter(reached) instanceof Map.Entry<Long, Long> next; ) {
      reached = next.getKey();
      if (accounts.test(next.getValue())) {
        sheets.add(counts.sheet(next.getValue()));
        left -= 1 + sheets.getLast().guesses().size();
      }
    }
    return new Page(
        sheets.isEmpty() ? new byte[0] : new ByteWriter().list(sheets, GuessSheet::write).toArray(),
        reached);
  }

  /** Takes what a page says of those accounts. It reads the store. */
  public void take(byte[] page, LongPredicate accounts) {
    if (page.length > 0) {
      new ByteReader(page)
          .list(GuessSheet::read).stream().filter(it -> accounts.test(it.account())).forEach(merge);
    }
  }
}
