package dev.ratchet.security.route;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Types;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.PermissiveGuard;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ServerWrite;
import java.util.Arrays;
import java.util.List;

/** Lets a cut of the change log follow only the one that it was made from. */
record CutGuard(ServerWrite.NextCut cut) implements PermissiveGuard {
  @Override
  public List<Mod> amend(Entry config, List<Mod> mods) throws Refusal {
    byte[] latest = config.first(Types.CHANGE_LOG_CUT.attr());
    if (!Arrays.equals(ServerWrite.NextCut.digest(latest), cut.follows())) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, "another cut has come first");
    }
    return mods;
  }
}
