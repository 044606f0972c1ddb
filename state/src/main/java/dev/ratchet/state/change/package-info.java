/** What a replicated change says, and its bytes. Nothing here depends on the schema. */
package dev.ratchet.state.change;
