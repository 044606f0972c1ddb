/** Links to other servers, the streams of changes on them, and questions put over them. */
package dev.ratchet.replication.link;
