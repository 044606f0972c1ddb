package dev.ratchet.directory.migrate;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Mends a flaw of old data by ordinary writes. Two servers may do so at once. */
public interface Repair {
  /** Adds or deletes values. It is no fault if that is so already. */
  record Values(boolean add, Attr attr, List<byte[]> values) {}

  /**
   * One modify, which fails if its entry has been renamed.
   *
   * @param backdated whether it loses to every write that its server has not seen. Another server
   *     may have made it already, and a client may have undone that since.
   * @param ifUnchanged whether it also fails if the entry has changed
   */
  record Mending(Entry entry, List<Values> edits, boolean backdated, boolean ifUnchanged) {}

  /** Makes a write, and waits for it. */
  interface Mender {
    ResultCode make(Mending mending) throws InterruptedException, ExecutionException;
  }

  /** The entries that may have the flaw, or null if they cannot be found yet. */
  long @Nullable [] suspects();

  /** For any entry. False if it is worth trying again. */
  boolean mend(Entry entry, Mender mender) throws InterruptedException, ExecutionException;
}
