package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;

/** The tokens of one meaning in a part that is being written. */
sealed interface Column permits NumberColumn, TextColumn {
  /** Once all tokens are added: chooses the forms, and writes them for {@link PartModel}. */
  void writeModel(ByteWriter out);

  /** After that, once for each token in turn. */
  void encodeNext(BitWriter out);
}
