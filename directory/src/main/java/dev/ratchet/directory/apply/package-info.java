/**
 * Everything that writes to an open store. A change is appended to its entries without reading
 * them; the reading, folding and removal of stale keys is done later, at a low pace.
 */
package dev.ratchet.directory.apply;
