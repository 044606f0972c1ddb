package dev.ratchet.transfer.storage;

import dev.ratchet.disk.DamagedState;
import dev.ratchet.store.StoreCheck;
import java.nio.file.Path;
import java.util.List;

/**
 * A state that could not be mended from its own files.
 *
 * @param entries its store's directory
 * @param badTables the files in there that fail their checksums
 * @param patienceMillis how long to wait for a copy before the files are read again, since a disk's
 *     errors can pass
 */
public record DamagedData(
    DamagedState state, Path entries, List<StoreCheck.Table> badTables, long patienceMillis) {}
