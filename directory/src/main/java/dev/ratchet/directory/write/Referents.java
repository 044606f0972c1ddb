package dev.ratchet.directory.write;

import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Removals;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.MemberTexts;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.schema.Dn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** The entries that a client's write names in managers, owners and other DN values. */
final class Referents {
  /** Each makes an op, once the ID of the written entry is known. */
  private final List<LongFunction<Op.Mention>> mentions = new ArrayList<>(0);

  private Referents() {}

  static Referents of(List<Mod> mods, Reads reads) {
    Referents referents = new Referents();
    for (Mod mod : mods) {
      if (Catalog.followsNames(mod.attr().type()) && !reads.stamping().firstFormat()) {
        for (byte[] value : mod.values()) {
          if (Dn.parseOrNull(value) instanceof Dn dn
              && reads.directory().get(dn) instanceof Entry entry) {
            long target = entry.id();
            long dnHash = hash(dn);
            referents.mentions.add(
                mod.kind() == Mod.Kind.DELETE
                    ? id -> new Op.Unrefer(id, target, mod.attr().name(), null)
                    : id -> new Op.Refer(id, target, dnHash));
          }
        }
      }
    }
    return referents;
  }

  static long hash(Dn dn) {
    return Removals.hash(MemberTexts.key(dn));
  }

  /** The write, and after it what its values name. */
  List<Op> following(Op write) {
    List<Op> ops = new ArrayList<>(1 + mentions.size());
    ops.add(write);
    mentions.forEach(mention -> ops.add(mention.apply(write.id())));
    return ops;
  }
}
