package dev.ratchet.write;

import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the version that a write's edits of one stored attribute must pass. */
final class OverwrittenVersion {
  private OverwrittenVersion() {}

  /** An edit of single values leaves out the other values, whose versions may be much newer. */
  static long of(Entry entry, Attr attr, List<Edit> edits) {
    long ofAll = entry.version(attr.name());
    if (!(entry.state().attribute(attr.name()) instanceof StampedValues set)
        || !hasOneIdentity(attr.type())
        || Forgetting.mayBeUnderWay(set)) {
      return ofAll;
    }
    Set<ByteBuffer> edited = new HashSet<>();
    for (Edit edit : edits) {
      if (!(edit instanceof Edit.Value one)) {
        return ofAll;
      }
      edited.add(entry.schema().identity(attr.type(), one.value()));
    }
    long version = set.replaced() instanceof Stamp replaced ? replaced.version() : 0;
    for (StampedValues.Element word : set.elements()) {
      if (word.naming() || edited.contains(entry.schema().identity(attr.type(), word.value()))) {
        version = Math.max(version, word.stamp().version());
      }
    }
    return Math.max(version, set.condensed().highestVersion());
  }

  /** Not so if its rule can change, or if what a value means depends on versions. */
  private static boolean hasOneIdentity(AttributeType type) {
    return type.id() >= 0
        && !type.holdsNames()
        && !type.operational()
        && !type.equals(BoundUrls.ATTR.type());
  }
}
