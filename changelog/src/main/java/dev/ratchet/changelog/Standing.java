package dev.ratchet.changelog;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.change.Name;

/** Where a consumer's copy has an entry, or last had it. */
record Standing(long parent, String rdn, boolean live) {
  static Standing of(Name name, boolean live) {
    return new Standing(name.parent(), name.rdn(), live);
  }

  static Standing shown(Entry entry) {
    return new Standing(entry.parentId(), entry.dn().rdn().toString(), true);
  }

  Standing living(boolean other) {
    return new Standing(parent, rdn, other);
  }

  static Standing read(ByteReader in) {
    return new Standing(in.varLong(), in.text(), in.flag());
  }

  void write(ByteWriter out) {
    out.varLong(parent).text(rdn).flag(live);
  }
}
