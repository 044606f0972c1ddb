/** Links between servers: the cluster's credentials, the message transport and the seed copy. */
package dev.ratchet.peer;
