package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;

/** Writes one {@link RowPart}. */
final class RowPartWriter {
  private static final int MAX_ROWS = 1 << 16;

  /** A lookup passes over half of them, and each page costs about six bytes. */
  private static final int ROWS_A_PAGE = 32;

  private final BlockOutput file;
  private final PartEncoder tokens;
  private final RowEncoder encoder;
  private final ByteWriter gaps = new ByteWriter();
  private final ByteWriter rowsByPage = new ByteWriter();
  private final long firstId;
  private long lastId;
  private int rows;
  private int rowsInPage;

  RowPartWriter(BlockOutput file, long firstId) {
    this.file = file;
    this.firstId = firstId;
    lastId = firstId;
    tokens = new PartEncoder(file);
    encoder = new RowEncoder(tokens);
  }

  void add(long id, byte[] row) {
    if (rowsInPage == ROWS_A_PAGE || tokens.pageIsFull()) {
      endPage();
    }
    gaps.varLong(id - lastId);
    lastId = id;
    encoder.encode(id, row);
    rowsInPage++;
    rows++;
  }

  private void endPage() {
    tokens.endPage();
    rowsByPage.unsignedByte(rowsInPage);
    rowsInPage = 0;
  }

  boolean isFull() {
    return rows == MAX_ROWS || tokens.isFull();
  }

  void finish(ByteWriter footer) {
    endPage();
    ByteWriter model = new ByteWriter();
    ByteWriter directory = new ByteWriter();
    encoder.finish(model, directory);
    directory.varLong(firstId).bytes(rowsByPage).raw(gaps.array(), 0, gaps.size());
    footer.varLong(firstId).varLong(lastId);
    file.writeCompressed(directory.toArray()).write(footer);
    file.writeCompressed(model.toArray()).write(footer);
  }
}
