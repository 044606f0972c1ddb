package dev.ratchet.directory.published;

/**
 * What one batch of changes alters, as far as caches and long searches must know. Each list may
 * hold too much, never too little.
 *
 * @param usn that of its last change
 * @param entries those whose records it writes
 * @param editedOnlyInMembers those in which only members by reference change, in order. Unlike the
 *     others, this list may hold too little, and never too much.
 * @param links for each edit of a member by reference, its group and then its target
 * @param unindexed the entries that it takes index keys from
 * @param reshapes whether it may change the names of entries that it does not write
 * @param unlisted whether it may change the members, groups or named values of entries that it does
 *     not write
 * @param takesNames whether an entry may get a name that had no holder
 * @param regroups whether it may change anyone's groups, or any name
 * @param configures whether it writes an entry outside the base
 */
public record BatchEffects(
    long usn,
    long[] entries,
    long[] editedOnlyInMembers,
    long[] renamed,
    long[] deleted,
    long[] links,
    long[] unindexed,
    boolean undeletes,
    boolean reshapes,
    boolean unlisted,
    boolean takesNames,
    boolean regroups,
    boolean configures,
    TextChanges texts) {}
