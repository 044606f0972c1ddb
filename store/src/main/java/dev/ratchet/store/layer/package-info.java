/**
 * A layer's file: rows by entry ID and named sections of sorted keys, written once and read in
 * place.
 *
 * <p>Rows and keys are cut into <i>tokens</i>, each a number or a short text in some <i>column</i>.
 * A <i>part</i> holds tens of thousands of rows or keys. Within it each column's tokens are grouped
 * into <i>forms</i>, and a token is stored as its form's code and the bits that vary within that
 * form. A part has a model that lists its forms, a directory, and <i>pages</i> of a few dozen rows
 * or keys. Each of those is a <i>block</i> with its own checksum. A footer lists the parts.
 */
package dev.ratchet.store.layer;
