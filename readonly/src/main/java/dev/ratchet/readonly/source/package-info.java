/** What a full server does for the read-only servers that follow it. It trusts none of them. */
package dev.ratchet.readonly.source;
