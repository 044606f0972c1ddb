/**
 * The load engine: sessions that sign in, look up and write, fail over as real clients do, and
 * check every answer. Each event loop has its own sessions and recording, and shares nothing.
 */
package dev.ratchet.bench.load;
