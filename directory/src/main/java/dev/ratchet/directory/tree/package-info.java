/**
 * Where each entry is shown. Name conflicts, orphans and move cycles are never repaired by writes:
 * they are derived here from the stamped names, so the order of arrival cannot matter.
 */
package dev.ratchet.directory.tree;
