package dev.ratchet.archive.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/** A full server, as an archive reaches it. */
public record Source(String name, String site, String url, boolean keepsHistory) {
  static Source read(ByteReader in) {
    return new Source(in.text(), in.text(), in.text(), in.flag());
  }

  void write(ByteWriter out) {
    out.text(name).text(site).text(url).flag(keepsHistory);
  }
}
