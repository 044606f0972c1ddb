package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Sha256;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/**
 * Adds an entry that nobody asked for by name, and that a command makes when it first needs it.
 * Every server derives the same entryUUID, so two such adds merge into one entry instead of
 * conflicting, and each value goes by its own stamp.
 */
public final class FirstUse {
  private FirstUse() {}

  public static ParsedWrite.Add add(Dn dn, List<Mod> mods, Directory directory) {
    return add(dn.normalized(), dn, mods, directory);
  }

  /** Adds with the same {@code purpose} make one entry, whatever names they give it. */
  public static ParsedWrite.Add add(String purpose, Dn dn, List<Mod> mods, Directory directory) {
    // An earlier one that was renamed or deleted stays an entry of its own.
    for (int earlier = 0; ; earlier++) {
      UUID uuid = uuid(directory.domainSid() + " " + earlier + " " + purpose);
      if (directory.get(uuid) == null && !CopyIdentity.isUsed(EntryId.copied(uuid, 0), directory)) {
        return new ParsedWrite.Add(dn, mods, new ParsedWrite.Original(uuid, EntryId.NONE, false));
      }
    }
  }

  /** It has the form that marks an entry as made in this cluster. */
  private static UUID uuid(String text) {
    ByteBuffer hash = ByteBuffer.wrap(Sha256.newDigest().digest(text.getBytes(UTF_8)));
    return EntryId.uuid(new RunId(hash.getLong(), hash.getLong()), 0);
  }
}
