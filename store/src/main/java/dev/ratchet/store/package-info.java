/** RocksDB, its key layout and the cache in front of it. Nothing here knows the conflict rules. */
package dev.ratchet.store;
