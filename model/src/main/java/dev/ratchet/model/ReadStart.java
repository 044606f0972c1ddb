package dev.ratchet.model;

/**
 * A moment before a request reads anything.
 *
 * @param commonUsn the {@link ReplicaHandle#commonUsn} of that moment
 */
public record ReadStart(PassedWrites passedSince, long commonUsn) {}
