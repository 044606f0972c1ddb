/**
 * An LDAP client that carries a session across failover, so that it reads its own saved writes and
 * never reads backward. Start with {@link dev.ratchet.client.SessionClient}.
 */
package dev.ratchet.client;
