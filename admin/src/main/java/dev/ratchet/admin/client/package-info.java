/**
 * Questions put to a whole cluster at once, for the command line and for the servers themselves.
 */
package dev.ratchet.admin.client;
