package dev.ratchet.bench.history;

/** An entry was seen with an ID, which is an entryUUID or an objectSid. */
public record IdSighting(String dn, String id) {}
