/**
 * One entry's replicated state and its bytes. States merge in any order, any number of times, to
 * the same result, so a change is stored as a small state appended to the entry without reading it.
 */
package dev.ratchet.state;
