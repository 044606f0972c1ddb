/** Links between servers, which carry messages, calls and files. */
package dev.ratchet.peer;
