package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.index.UpperRdns;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.function.Consumer;

/** The keys of a claim to a name, and of a member value that is kept as a name. */
public final class NameKeys {
  private NameKeys() {}

  public static void claim(long id, Name name, KeyValueBatch batch) {
    batch.append(
        Family.NAMES, Keys.name(name.parent(), name.normalizedRdn()), Ids.encode(new long[] {id}));
  }

  /** The index key by which a search finds the group of the value under {@code key}. */
  public static byte[] posting(byte[] key) {
    return Keys.posting(Keys.memberNameTerm(Keys.kindOf(key), Keys.memberKeyOf(key)), groupOf(key));
  }

  /** All the index keys of the last word on that value. Only {@link #posting} is ever removed. */
  public static void ofMember(byte[] key, NamedMember member, Consumer<byte[]> keys) {
    MemberKind kind = Keys.kindOf(key);
    long group = groupOf(key);
    if (member.present()) {
      keys.accept(posting(key));
      UpperRdns.keys(kind, Keys.memberKeyOf(key), group, keys);
      if (kind.namesEntries()
          && Postings.entryAbove(Keys.memberKeyOf(key)) instanceof byte[] above) {
        keys.accept(Keys.posting(Keys.memberNameTerm(kind, above), group));
      }
    } else if (isDangling(kind, member)) {
      keys.accept(Keys.posting(Keys.removedMemberNamesTerm(group, kind), group));
    }
  }

  /** Whether readers of members by reference have to mind it. */
  static boolean isDangling(MemberKind kind, NamedMember member) {
    return kind.namesEntries() && (member.present() || Spellings.isWaiting(member.value()));
  }

  private static long groupOf(byte[] key) {
    return Keys.numberAt(key, 0) & Long.MAX_VALUE;
  }
}
