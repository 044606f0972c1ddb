package dev.ratchet.transfer.file;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;

/** What a server asks of a source. The answer is the files' bytes, in this order. */
record FileRequest(boolean betweenSites, List<Rest> files) {
  /** A file from some byte on. */
  record Rest(String name, long from) {}

  static FileRequest read(ByteReader in) {
    return new FileRequest(in.flag(), in.list(each -> new Rest(each.text(), each.varLong())));
  }

  ByteWriter encode() {
    return new ByteWriter()
        .flag(betweenSites)
        .list(files, (rest, out) -> out.text(rest.name).varLong(rest.from));
  }
}
