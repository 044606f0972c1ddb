package dev.ratchet.server;

import dev.ratchet.directory.storage.StoreCheck;
import dev.ratchet.disk.DamagedState;
import java.nio.file.Path;
import java.util.List;

/**
 * A state that could not be mended from its own files.
 *
 * @param entries its store's directory
 * @param badTables the files in there that fail their checksums
 */
record DamagedData(DamagedState state, Path entries, List<StoreCheck.Table> badTables) {}
