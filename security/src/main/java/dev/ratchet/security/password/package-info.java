/** The formats of userPassword values. */
package dev.ratchet.security.password;
