/** How servers prove who they are: the cluster secret and its rotation, keys and certificates. */
package dev.ratchet.peer.trust;
