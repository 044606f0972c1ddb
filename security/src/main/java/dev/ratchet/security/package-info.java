/** Who a caller is, what they may read and write, and the record of what they did. */
package dev.ratchet.security;
