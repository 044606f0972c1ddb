package dev.ratchet.directory.change;

/**
 * An {@link Op.Mention} as it was applied. It says nothing of values above its change's version.
 */
public record Reference(Op.Mention op, long version) {}
