package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;

/** Where a part's pages lie. They follow each other without gaps. */
final class PageTable {
  private final long offset;
  private final int[] starts;

  static void write(List<Extent> pages, ByteWriter out) {
    out.varLong(pages.getFirst().offset()).list(pages, (page, to) -> to.varLong(page.length()));
  }

  PageTable(ByteReader in) {
    offset = in.varLong();
    starts = new int[in.count() + 1];
    for (int page = 1; page < starts.length; page++) {
      starts[page] = starts[page - 1] + in.varInt();
    }
  }

  int count() {
    return starts.length - 1;
  }

  Extent get(int page) {
    return new Extent(offset + starts[page], starts[page + 1] - starts[page]);
  }
}
