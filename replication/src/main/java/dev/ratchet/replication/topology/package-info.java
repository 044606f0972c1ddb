/** Which servers follow each other, apart from witnesses: an eager tree, and lazy spare links. */
package dev.ratchet.replication.topology;
