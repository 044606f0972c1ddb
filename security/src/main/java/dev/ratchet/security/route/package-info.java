/**
 * The one way that a write takes to the server that makes it: {@link
 * dev.ratchet.security.route.Route}.
 */
package dev.ratchet.security.route;
