package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The operations that give a live entry another name, once that is known to be free. */
final class NewName {
  private final Entry target;
  private final Name name;
  private final List<Op> others = new ArrayList<>();
  private final long seenVersion;
  private final long lastLeft;

  NewName(Entry target, Name name, Reads reads) throws Refusal {
    this.target = target;
    this.name = name;
    boolean soleName = reads.requireNoLookAlike(name.parent(), Rdn.of(name.rdn()), target.id());
    // A change of letter case also stamps the name anew, and must not lose it to an old rival.
    others.addAll(reads.marksForFreeing(target));
    NameRecords records = new NameRecords(reads.directory());
    lastLeft = NameRecords.lastLeft(target.id(), target.hasChildren(), reads.directory());
    records.rename(target, name);
    others.addAll(records.ops());
    if (soleName) {
      others.add(new Op.HeldName(target.id(), name, 0, Op.HeldName.Event.SOLE_NAME));
    }
    others.addAll(NameRecords.ifFirstMove(target, reads));
    seenVersion = Math.max(target.nameStamp().version(), records.seenVersion());
  }

  /** What becomes of the values of the name that an entry gives up. */
  static List<Mod> leaving(Entry target, boolean deletesValues, Reads reads) throws LDAPException {
    Schema schema = reads.directory().schema();
    List<Mod> mods = new ArrayList<>();
    if (target.conflicted()) {
      // The loser of a name conflict shows a marked value in place of its plain one.
      mods.addAll(RdnRules.values(Mod.Kind.DELETE, target.dn().rdn(), schema));
    }
    for (Mod value : RdnRules.values(Mod.Kind.DELETE, Rdn.of(target.name().rdn()), schema)) {
      // One that stays is stamped again, since it may have been there only for the old name.
      if (target.conflicted() || reads.stamping().byValue(value.attr().type())) {
        mods.add(new Mod(Mod.Kind.ADD, value.attr(), value.values()));
      }
      if (deletesValues) {
        mods.add(value);
      }
    }
    return mods;
  }

  /** An entry from Active Directory stores the value of its RDN as its name. */
  static void followInName(Entry target, Rdn rdn, List<Mod> mods) {
    Attr attr = target.schema().attr("name");
    List<byte[]> held = target.values(attr);
    if (held.size() == 1
        && ValueList.indexOf(attr, held, Rdn.of(target.name().rdn()).avas().getFirst().value()) == 0
        && mods.stream().noneMatch(mod -> mod.attr().equals(attr))) {
      mods.add(new Mod(Mod.Kind.REPLACE, attr, List.of(rdn.avas().getFirst().value())));
    }
  }

  long seenVersion() {
    return seenVersion;
  }

  long versionToPass() {
    return lastLeft;
  }

  /** The first has the edits. */
  List<Op> ops(List<Edit> edits) {
    return Stream.concat(Stream.of(new Op.Rename(target.id(), name, edits)), others.stream())
        .toList();
  }
}
