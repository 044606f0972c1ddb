/**
 * What clients were told, and one checker for each of the five promises.
 *
 * <p>Each key has one writing session, which waits for every answer. A write with an unknown
 * outcome may take effect at any later time, so no checker concludes anything from one.
 */
package dev.ratchet.bench.history;
