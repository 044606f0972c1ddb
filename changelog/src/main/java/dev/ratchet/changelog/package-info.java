/**
 * Numbers the history's events for {@code cn=changelog}, so that a number means one change on every
 * server. See journal/numbering-the-changes.md.
 */
package dev.ratchet.changelog;
