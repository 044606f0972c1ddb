# The journal

Each entry records one design decision: the problem, the options with their numbers, what went wrong, and why one was chosen. An entry
describes the code as it was then, and its figures are of that time. The [manual](../README.md#manual) describes today's product.

[The bug notes](bugs/README.md) have a page for each bug: who found it, how it showed, its cause, the fix and the test.
Release 0.1.0 is commit `00a0859`, 0.2.0 is `cc4b563`, 0.3.0 is `2e25cff`, 0.4.0 is `f2036d9`, 0.5.0 is `6a917e87`, 0.6.0 is `c6c84ed5`, 0.7.0 is `0f2e2250`, and 0.8.0 is `4d9e2021`.

To learn why the protocol is as it is, read the first two entries, and then those on [members](site-members-and-rounds.md), [the gate](gate-asks-the-site.md) and [saving alone](saving-alone.md).

**A decision still holds unless its line here, and the status at its top, say what replaced it.** When you add an entry, add its line here. If you build two designs,
commit the loser too, remove it in the next commit, and name that commit's subject in the entry. Some older entries name losers that have no commit.

## Replication and safety

- [The core's state is a fold of the journal](core-state-is-a-fold.md)
- [One question serves the gate, lists, pools, voters and trims](one-question.md)
- [Saved in two sites](saved-in-two-sites.md). Partly replaced by [saving-alone](saving-alone.md).
- [Read leases within a site](read-leases.md). Replaced by [site-members-and-rounds](site-members-and-rounds.md).
- [One rule for leases](one-rule-for-leases.md). Replaced by [site-members-and-rounds](site-members-and-rounds.md).
- [Clocks that run at other rates](clock-rates.md)
- [A server without the cluster's time](without-the-time.md)
- [The survivor of a cluster of two](survivor-of-two.md)
- [Waits for an operator that we could not remove](waits-that-no-rule-ends.md)
- [Cut off by progress, and detours](progress-and-detours.md). Partly replaced by [saving-alone](saving-alone.md).
- [WAN lines with a long round trip](long-lines.md). Partly replaced by [saving-alone](saving-alone.md).
- [What a refusing site shows](what-a-refusing-site-shows.md). Replaced by [saving-alone](saving-alone.md).
- [What an expiry may and may not do](expiry.md). Partly replaced by [site-members-and-rounds](site-members-and-rounds.md).
- [Narrower excuses in the simulator, and what still fails](narrower-excuses.md). Replaced by [site-members-and-rounds](site-members-and-rounds.md).
- [A reverted witness asks its wards](wards.md). Partly replaced by [gate-asks-the-site](gate-asks-the-site.md).
- [Two limits that we could not lift](forgotten-grants.md). Replaced by [lost-voters](lost-voters.md).
- [What a write costs its site](write-rounds.md). Replaced by [site-members-and-rounds](site-members-and-rounds.md).
- [Naming a run when a snapshot replays everything](naming-a-run.md)
- [What a start must hear](evidence-for-a-start.md). Replaced by [gate-asks-the-site](gate-asks-the-site.md).
- [A witness list that only a clone kept](lost-witness-list.md). Partly replaced by [gate-asks-the-site](gate-asks-the-site.md).
- [Restoring the whole directory](whole-restores.md). Partly replaced by [one-time](one-time.md).
- [Damage: keep what is sound, and give up the rest only for a copy that covers it](damage.md)
- [A reserve of IDs for a site that is cut off](id-reserve.md)
- [A topology with no election, and vectors that forget](topology.md). Partly replaced by [sites-by-distance](sites-by-distance.md).
- [What has gone must stop costing](churn.md)
- [What 100,000 retired runs cost](retired-runs.md)
- [One pinned certificate, BoringSSL, and a seed copy that corrupted files](peer-links.md). Partly replaced by [rotating-the-secret](rotating-the-secret.md) and [one-transfer](one-transfer.md).
- [Founding again without a second import](founding-again.md)
- [The time that dates a change](agreed-clock.md). Replaced by [one-time](one-time.md).
- [Faults from our own records that stand](faults-that-stand.md). Partly replaced by [shared-guesses](shared-guesses.md).
- [Two losses that were said to have no fix](two-arguments-checked.md). Replaced by [one-owner](one-owner.md) and [gate-asks-the-site](gate-asks-the-site.md).
- [An absent mate stays a witness for a minute](absent-mate.md). Replaced by [gate-asks-the-site](gate-asks-the-site.md) and [standby-witness](standby-witness.md).
- [Two remedies for sites that were built, and lost](two-site-remedies-that-lost.md). Partly replaced by [saving-alone](saving-alone.md).
- [A site's members, their leases, and one vector for each round](site-members-and-rounds.md). Partly replaced by [a-panel-grants-short-leases](a-panel-grants-short-leases.md).
- [The gate asks a group of the site](gate-asks-the-site.md)
- [When a site saves alone](saving-alone.md). Partly replaced by [deputies](deputies.md).
- [Large writes wait for the line before they are journaled](pacing-large-writes.md)
- [Voters that are lost, removed or forgetful](lost-voters.md)
- [One time for the cluster, and none for restores](one-time.md)
- [An upgrade goes a site at a time](upgrading-by-site.md). Partly replaced by [one-release-back](one-release-back.md).
- [One unseen revert, and both parts of a split site](unseen-revert-and-rescues.md)
- [Deputies: a remote witness without the voters](deputies.md)
- [Linking sites by distance](sites-by-distance.md)
- [What grows with the fleet, and with its age](fleet-size-and-age.md)
- [Rounds go by confirmation, and only the root pauses](rounds-by-confirmation.md)
- [Servers that are always a little slow](stragglers.md)
- [A stalled mate stays on the witness list](standby-witness.md)
- [Which timers are in `Timing`](timers-and-their-order.md)
- [A ticket to found the cluster once](founding-ticket.md)
- [Witness lists that stand until they are named](lists-that-stand.md)
- [Whose read-only server is it?](whose-read-only-server.md)
- [Running beside one release](one-release-back.md)
- [Holders that lag](holders-that-lag.md). Partly replaced by [leases-and-links-on-noisy-hosts](leases-and-links-on-noisy-hosts.md).
- [A quarter of the fleet was not ready](a-quarter-not-ready.md)
- [Leases and WAN links on noisy hosts](leases-and-links-on-noisy-hosts.md)
- [Disks from before a `reopen`](reopened-histories.md)
- [A panel grants short leases](a-panel-grants-short-leases.md)
- [Writes during a heal](writes-during-a-heal.md)
- [What a round waits for](what-a-round-waits-for.md). Partly replaced by [leases-and-links-on-noisy-hosts](leases-and-links-on-noisy-hosts.md).
- [The archive as a witness](archive-as-witness.md)
- [A moment from its changes](a-moment-from-its-changes.md)
- [One rule for every way of going back](going-back.md)

## Rejoining and catching up

- [A backlog as packed blocks](packed-journal.md). Partly replaced by [mounting-layers](mounting-layers.md).
- [A long catch-up as table files](catch-up-as-files.md). Replaced by [layers-in-the-store](layers-in-the-store.md).
- [A backlog in rounds of table files](bulk-rounds.md). Replaced by [replay-into-layers](replay-into-layers.md).
- [Making a round cheaper](rounds-from-bytes.md). Replaced by [replay-into-layers](replay-into-layers.md).
- [A backlog that can be checked](generated-backlog.md)
- [Sweeping: latest values for a disk that is older than the journal](sweeping.md). Replaced by [mounting-layers](mounting-layers.md).
- [Replay or copy, when a server is far behind](replay-or-copy.md). Replaced by [mounting-layers](mounting-layers.md).
- [Seeding at the disk's speed](seeding-speed.md). Partly replaced by [one-transfer](one-transfer.md).
- [What thirty clones cost everyone else](thirty-clones.md). Partly replaced by [mounting-layers](mounting-layers.md).
- [How much backlog may go ahead of a client's write](admission.md)
- [Healing in bulk](healing-in-bulk.md). Replaced by [mounting-layers](mounting-layers.md).
- [Draining a backlog beside clients](draining.md). Partly replaced by [a-site-mounts-together](a-site-mounts-together.md).
- [Round trips between a revert and a saved write](gate-round-trips.md)
- [From process start to a saved write](start-up.md)
- [A replay in a new process](cold-replay.md). Partly replaced by [minute-behind](minute-behind.md).
- [A minute behind, on a cold machine](minute-behind.md). Partly replaced by [layers-in-the-store](layers-in-the-store.md).
- [The worst seconds of a revert, and the heap](heap-and-huge-pages.md)
- [Catching up by mounting a peer's layers](mounting-layers.md). Partly replaced by [one-transfer](one-transfer.md).
- [Warming the code at the gate](warm-up.md). Partly replaced by [a-warm-port](a-warm-port.md).
- [The first rejoins by layers at full size](first-rejoin-by-layers.md). Replaced by [rejoin-at-the-links-speed](rejoin-at-the-links-speed.md).
- [The figures of catching up by replay](figures-of-replay.md). Replaced by [mounting-layers](mounting-layers.md).
- [One transfer for layers and seeds](one-transfer.md)
- [A site mounts together](a-site-mounts-together.md). Partly replaced by [a-heal-in-one-mount](a-heal-in-one-mount.md).
- [The first measured heals and clones](first-heals-by-layers.md). Partly replaced by [aftermath-of-a-mount](aftermath-of-a-mount.md).
- [The seconds just after a mount](just-after-a-mount.md). It replaces the explanation by an emptied cache in the entry above.
- [A rejoin at the link's speed](rejoin-at-the-links-speed.md)
- [Filling the link, whatever its delay](filling-the-link.md)
- [A port that opens warm](a-warm-port.md). It replaces the timing in [warm-up](warm-up.md), and the popular entries in [cold-reads](cold-reads.md).
- [Clones that give way](clones-give-way.md)
- [What a mount's survey costs](cost-of-a-survey.md)
- [The aftermath of a large mount](aftermath-of-a-mount.md). It replaces the pace of upkeep in [just-after-a-mount](just-after-a-mount.md) and [first-heals-by-layers](first-heals-by-layers.md).
- [A heal in one mount](a-heal-in-one-mount.md). It replaces the grace in [a-site-mounts-together](a-site-mounts-together.md).
- [Merging a backlog once, and early](merging-a-backlog-once.md). It replaces the shares of merges and the fold in [aftermath-of-a-mount](aftermath-of-a-mount.md).

## Writes

- [The journal has files of its own](journal-files.md)
- [Streaming to the witness during the local fsync](send-before-fsync.md)
- [The write path costs wake-ups, not work](wake-ups.md)
- [Checking writes without stalling the sequencer](write-checks.md). Partly replaced by [hiding-a-tree](hiding-a-tree.md).
- [Applying a change without reading its entry](blind-writes.md). Partly replaced by [layers-in-the-store](layers-in-the-store.md).
- [Keeping up with the tidying debt](tidying-debt.md). Replaced by [layers-in-the-store](layers-in-the-store.md).
- [Small writes beside a load of photos](large-values.md)
- [What a change costs a serving server](cost-of-a-change.md). Partly replaced by [layers-in-the-store](layers-in-the-store.md).
- [A write is stamped only while someone waits for it](abandoned-writes.md). Partly replaced by [late-writes](late-writes.md).
- [Pipelined updates wait only for those that they overlap](pipelined-writes.md)
- [One server makes all conditional writes](one-owner.md)
- [How a stalled server judges a write for the owner](late-writes-for-the-owner.md)
- [A write that has waited must be proven to have no rival](late-writes.md)
- [Plain writes get a place among the conditional ones](ordering-plain-writes.md). Replaced by [one-order-of-writes](one-order-of-writes.md).
- [Values that stay unique across masters](unique-values.md)
- [What a password reset costs](cost-of-a-write.md)
- [A large site that is short of processors](rounds-when-processors-are-short.md)
- [A write has one date, wherever it waits](one-date-for-a-write.md)
- [What the owner's wave waits for](what-a-wave-waits-for.md)
- [A deposed owner's last writes](deposed-owners.md)
- [The versions of a conditional write's members, names and secrets](least-versions.md). Replaced by [one-order-of-writes](one-order-of-writes.md).
- [One route to the owner](one-route.md). Partly replaced by [one-route-for-writes](one-route-for-writes.md).
- [A large tree delete lists its entries](listing-a-tree.md)
- [An undelete claims a name, but gives none](undelete-claims-a-name.md)
- [Remembering the numbers of deleted entries](numbers-of-deleted-entries.md)
- [One route for writes](one-route-for-writes.md)
- [One order of writes](one-order-of-writes.md)
- [Waiting for a slow site](waiting-for-a-slow-site.md)
- [A write's way through a large site](a-writes-way.md)
- [Spending less on each change and request](spending-less-on-a-change.md)
- [Which collector a server runs](which-collector.md)
- [The replica's thread reads and writes its links](links-on-the-replicas-thread.md)

## The store and conflicts

- [Keys, compression and the cache: 40M entries in 20 GB](entry-ids.md)
- [Where the disk goes at 40M entries](disk-at-forty.md)
- [Conflicts that are derived, and never repaired](derived-tree.md)
- [Merging by value](merging-by-value.md)
- [Forgetting removed values while a server is absent](forgetting-and-absent-servers.md)
- [Tombstones that can be undone](tombstones.md)
- [Following names](following-names.md). Replaced by [bound-names](bound-names.md).
- [Binding values to the entries that they name](bound-names.md)
- [Values that are written before their entries](waiting-values.md). Partly replaced by [what-an-edit-meant](what-an-edit-meant.md).
- [What a definition used to be](former-definitions.md). Partly replaced by [what-an-edit-meant](what-an-edit-meant.md).
- [One entry for an entryUUID](one-key-a-uuid.md)
- [Bounds in bytes of heap](bounds-in-bytes.md)
- [One history of what each batch changed](store-history.md). Partly replaced by [one-moment](one-moment.md).
- [Reading a group at one moment](one-moment.md). Partly replaced by [wear](wear.md).
- [What a poll must see](what-a-poll-must-see.md)
- [Member lists are kept, and patched from a log](member-lists.md)
- [The substring index](substring-index.md)
- [The built-in schema is a table in code, and names ignore added schema](schema-as-a-table.md). Partly replaced by [names-and-rules](names-and-rules.md).
- [Reads that do not wear out](wear.md)
- [Recording what an edit meant](what-an-edit-meant.md)
- [A large tree delete as one small change](hiding-a-tree.md)
- [Names that one rule tells apart and another does not](names-and-rules.md)
- [Layers as the store's upper levels](layers-in-the-store.md). Partly replaced by [rejoin-at-the-links-speed](rejoin-at-the-links-speed.md).
- [The layer file stores only the bits that vary](layer-file.md)
- [Old layers lose what newer ones beat](stripping-layers.md). Partly replaced by [rejoin-at-the-links-speed](rejoin-at-the-links-speed.md).
- [An import numbers its entries in tree order](import-in-tree-order.md)
- [The cost of replaying a backlog into layers](replay-into-layers.md)
- [What outdates a cache](what-outdates-a-cache.md)

## Reads and the LDAP front end

- [epoll, not io_uring; BoringSSL, not the JDK](ldap-transport.md)
- [One token read a turn, and one read at a time on a connection](ldap-turns.md)
- [What a search costs, and which collector](cost-of-a-search.md)
- [Reads that need the disk](cold-reads.md). Partly replaced by [share-of-disk-reads](share-of-disk-reads.md).
- [The first seconds of serving, at 40M entries](first-seconds.md)
- [Which read shortcuts pay](read-shortcuts.md)
- [The first few of many](first-few.md)
- [Long searches](long-searches.md). Partly replaced by [hiding-a-tree](hiding-a-tree.md).
- [The lookup tail at half load](lookup-tail.md)
- [What lookups queue behind](background-work.md)
- [Background work on Linux's idle policy](spare-time.md)
- [One budget for what clients make the server hold](client-memory.md)
- [A cookie for any server](change-feed.md)
- [What an overloaded server refuses](overload.md)
- [When a read leaves the network thread, and what the token costs](share-of-disk-reads.md)
- [Sorting from an index](sorting-from-an-index.md)
- [Dynamic groups are a view of the caller's](dynamic-groups.md)
- [Active Directory's attributes are views](active-directory-views.md)
- [A sign-in need not wait for its groups' other members](reads-of-busy-groups.md)
- [Where a slow request's time went](slow-requests.md)
- [What a lookup costs when the directory outgrows the cache](terms-in-the-cache.md)
- [Compressing cached entries](packed-cache.md)
- [What a sign-in costs](cost-of-a-sign-in.md)
- [What sign-ins wait for when a server dies](what-a-failover-waits-for.md)
- [Naming the index that a search lacks](unindexed-searches.md)
- [Dereferencing, virtual lists and proxies](deref-lists-and-proxies.md)
- [Sending clients away](sending-clients-away.md)
- [Fair shares of connections](fair-shares-of-connections.md)
- [Feeding accounts that time closes](feeding-accounts-that-time-closes.md)
- [Numbers that mean one change on every server](numbering-the-changes.md)
- [A record says what a search would say](views-in-the-change-log.md)
- [A full read is later than its number](a-full-read-is-later-than-its-number.md)
- [When the change log stops a reader](stopping-a-reader.md)
- [What a server spends beyond its cache](reads-beyond-the-cache.md)

## Security

- [Roles, and a lockout that cannot stop the hospital](access-and-lockout.md). Partly replaced by [shared-guesses](shared-guesses.md).
- [Read rules beside roles](read-rules.md)
- [What a rule's scope means](bound-scopes.md)
- [Judging a write by its effects](checking-effects.md)
- [A lockout loses to a permanent lock](lock-versions.md). Partly replaced by [lockouts-apart](lockouts-apart.md).
- [Password history and policies for groups, without an order](password-policies.md)
- [One time for every refused sign-in, and a bound on hashes](refusal-time.md)
- [Which Argon2id, and how repeat sign-ins stay fast](argon2.md). Partly replaced by [argon2-roofline](argon2-roofline.md).
- [Real password hashes: the cost of one, and whose turn it is](argon2-roofline.md). Partly replaced by [argon2-on-vectors](argon2-on-vectors.md).
- [Taking trust away from a running cluster](rotating-the-secret.md). Partly replaced by [secret-after-a-revert](secret-after-a-revert.md).
- [Guesses count on all servers](shared-guesses.md)
- [A lockout is kept apart from the permanent lock](lockouts-apart.md)
- [Other servers' bars take effect, or are refused](foreign-state.md). Partly replaced by [active-directory-views](active-directory-views.md).
- [A sign-in upgrades a fast hash](hash-upgrades.md)
- [Recognising an upgraded hash](recognising-an-upgraded-hash.md)
- [A value that names a hidden entry is hidden](hidden-names.md)
- [An audit line is written before its answer](audit-before-answer.md)
- [One password for binds, Kerberos and wifi](one-password.md)
- [One-time codes on many masters](one-time-codes.md)
- [A revert to before a removal gets the secret again](secret-after-a-revert.md)
- [A removal rotates the secret without the servers that are away](secret-for-absent-servers.md)
- [A key and its certificate change together](last-good-pair.md)
- [Narrow roles, and a page that goes by them](delegation-and-the-desk.md)
- [Backups that only their keys' holders can read](encrypted-backups.md)
- [Argon2id on Java's vectors](argon2-on-vectors.md)
- [The audit log over syslog](audit-to-syslog.md)
- [Certificates and Kerberos tickets on servers that are reverted and cloned](certificates-and-tickets.md)
- [Memberships that end at a set time](memberships-that-end.md)
- [One merge rule for a membership and its end](one-rule-for-ends.md)
- [A dynamic group follows the directory](bound-urls.md)
- [Read-only servers](read-only-servers.md)
- [One definition of "barred", and one of "secret"](one-definition-of-barred.md)
- [Which account a name means](which-account-a-name-means.md)
- [Who may change how an account signs in](who-may-change-a-sign-in.md)
- [Which values give a right](bound-values.md)
- [Keys follow their password, and codes their token](keys-and-codes-follow-their-source.md)
- [Revocation lists, authorities and keytabs](certificates-and-keytabs.md)
- [One count of guesses, with the read-only servers](guesses-at-read-only-servers.md)
- [Commands that act as a person](commands-as-people.md)
- [One gate for hidden values and audit lines](one-gate-for-hidden-values.md)
- [The audit of reads](audited-reads.md)
- [An encrypted volume](encrypted-volume.md)

## Operating and migrating

- [A token for VMware, Hyper-V and libvirt](token-sources.md)
- [The package and the token in a real guest](real-guest.md)
- [What operators are told, and the commands for maintenance](operator-signals.md)
- [What status can tell that no server can](seeing-a-split.md)
- [An admin port that slow clients cannot take down](admin-port.md)
- [Comparing replicas while they take writes](comparing-under-load.md)
- [Verify, backup and export: each reads everything once](whole-copies.md)
- [Undo](undo.md). Partly replaced by [one-plan](one-plan.md).
- [Import: our own LDIF reader, one pass, and half the processor time](import.md)
- [Export gathers groups by sorting](export-groups.md)
- [What an import bars and hides](what-an-import-bars.md). Partly replaced by [carrying-policies-over](carrying-policies-over.md).
- [Following the old server](cutover.md)
- [Following both sides](following-both-sides.md)
- [The launcher and the lab](launcher-and-lab.md)
- [`recover` makes one plan](one-plan.md)
- [A backup has every site's writes, or says which it lacks](copies-from-every-site.md)
- [What an import makes of policies, dynamic groups and repeated definitions](carrying-policies-over.md). Partly replaced by [dynamic-groups](dynamic-groups.md).
- [A default token that is right on a stock guest](finding-the-token.md)
- [The weekly routine without hands](hands-free-routine.md)
- [One maintenance at a time](one-maintenance-at-a-time.md)
- [Knowing that syslog has delivered a line](confirming-syslog.md)
- [Repairing from a damaged store's layers](salvaged-layers.md)
- [Recording what a write kept](what-a-write-kept.md)
- [History and undo](history-and-undo.md). Partly replaced by [history-in-blocks](history-in-blocks.md) and [undo-by-one-rule](undo-by-one-rule.md).
- [Moving in from Active Directory and 389-ds](way-in-from-active-directory.md)
- [Settings that are given once](cluster-settings.md)
- [The history in blocks](history-in-blocks.md)
- [A start-up cache on another JDK](renewing-the-start-up-cache.md)
- [Setting up a fleet](setting-up-a-fleet.md)
- [A shorter manual](short-manual.md). Partly replaced by [a-manual-by-reader](a-manual-by-reader.md).
- [What proves that `follow` is in step](proof-of-being-in-step.md)
- [Undo by one rule](undo-by-one-rule.md)
- [What the help desk's page may claim, and to whom](what-the-desks-page-may-claim.md)
- [The archive](archive.md)
- [Comparing over many layers](comparing-over-layers.md)
- [A manual sorted by its reader](a-manual-by-reader.md). It replaces the word limit of [short-manual](short-manual.md).

## Testing and measuring

- [The simulator: replayed memory, aimed faults, and what it found](simulator.md)
- [A model test for the store](store-model-test.md)
- [Layered packages, and the old and new names of classes](package-layout.md)
- [Fuzzing the parsers](fuzzing.md)
- [What the comparison with slapd found](differential-test.md)
- [Auditing groups, copies and backlogs while servers fail](audit-under-faults.md)
- [Auditing whole sites, freezes and flipped bits](audit-sites-and-damage.md). Partly replaced by [audit-by-the-network](audit-by-the-network.md).
- [Running size, load and faults together](large-trials.md). Partly replaced by [trial-steps](trial-steps.md).
- [Auditing power cuts, the feed and the stages of a catch-up](audit-power-and-stages.md)
- [Checking every answer without a copy of the directory](checking-every-answer.md)
- [How much of a latency is the load generator's](measuring-the-generator.md)
- [What the fixes of 0.5.0 cost in speed](cost-of-0.5.0.md)
- [The baseline](baseline.md)
- [The figures of 0.3.0](figures-of-0.3.0.md)
- [Modules by job, and one of each](modules-by-job.md)
- [Three tiers of tests](test-tiers.md)
- [The audit judges by the network, and not by the servers](audit-by-the-network.md)
- [What the exact rules cost in speed](cost-of-exact-rules.md)
- [The large trials up to release 0.5.0](figures-of-0.5.0.md)
- [The figures of release 0.6.0](figures-of-0.6.0.md)
- [The figures of 0.8.0](figures-of-0.8.0.md)
- [The figures of serving up to release 0.5.0](serving-figures-to-0.5.0.md)
- [Serving beside 0.5.0](serving-beside-0.5.0.md)
- [The first trials of the new design on many machines](first-trials-of-the-fleet.md)
- [A trial as steps that anyone can repeat](trial-steps.md)
- [The fleet at full size](the-fleet-at-full-size.md)
- [What the servers add to a sign-in in the fleet](the-fleets-tail.md)
- [What a turn of the core costs, and so a seed](cost-of-a-turn.md)
- [What the checks excuse](what-the-checks-excuse.md)
- [Where the time goes](where-the-time-goes.md): a site of 23 and the whole fleet, against their limits
- [The final check of 0.6.0](final-check-of-0.6.0.md)
- [The final check of 0.7.0](final-check-of-0.7.0.md)
- [The final check of 0.8.0](final-check-of-0.8.0.md)
- [What the fixes of 0.7.0 cost in speed](cost-of-the-fixes-of-0.7.0.md)
- [What the fixes of 0.8.0 cost in speed](cost-of-the-fixes-of-0.8.0.md)
- [One model of the directory](one-model.md)
- [Making a trial cheap, and hard to lose](a-trial-that-is-hard-to-lose.md)
