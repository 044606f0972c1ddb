/** What a load measured, as files that can be merged, and as reports in text or JSON. */
package dev.ratchet.bench.result;
