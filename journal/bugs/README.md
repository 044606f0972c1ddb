# The bug notes, by area

`scripts/index_bugs.py` writes this page, and goes by the words of each note's name.
[Known issues](../../docs/known-issues.md) lists the bugs that are open.

## Backups, restores and the archive

- [A second `reopen` of the same old disks looks like the first to the archive](a-second-reopen-is-unknown-to-the-archive.md)
- [Beside an archive that acts as a person, restored disks open](archive-as-a-person-opens-restored-disks.md)
- [The archive drops no old file until it has a new backup](archive-drops-nothing-without-a-new-backup.md)
- [A short stop of the archive beside the weekly reverts leaves a gap](archive-gets-a-gap-from-weekly-reverts.md)
- [A removal shuts the archive out, and a power cut then closes every server](archive-is-shut-out-by-a-removal.md)
- [The archive's log gave only the first reason why it was behind](archive-logs-only-its-first-reason.md)
- [The archive tells of lost writes wrongly, in three ways](archive-tells-losses-wrongly.md)
- [An archive with a new key is restored by neither key](archive-with-a-new-key-is-restored-by-neither.md)
- [A backup is encrypted only to the first key of a file](backup-is-encrypted-to-the-first-key-of-a-file.md)
- [A backup of a site with full disks lacked the other site's writes](backup-of-a-full-site-lacks-saved-writes.md)
- [A backup of a mistaken restore shut out the real servers](backup-of-a-mistaken-restore-shuts-out-the-real-servers.md)
- [A server that was opened for reads spoke for its site](backup-of-a-server-opened-for-reads-passes-as-complete.md)
- [A backup of a server that was behind lacked saved writes](backup-of-a-server-that-is-behind-lacks-saved-writes.md)
- [A backup of an isolated server lacked saved writes](backup-of-an-isolated-server-lacks-saved-writes.md)
- [A backup on a cut-off host took the side without most voters](backup-on-a-cut-off-host-takes-the-side-without-most-voters.md)
- [A backup lacked what was saved beyond a cut, and exited 0](backup-picks-a-cut-off-site-and-lacks-saved-writes.md)
- [A backup repaired nobody after a maintenance night](backup-repairs-nobody-after-a-maintenance-night.md)
- [Damage before an archive's backup makes that backup unusable](damage-before-a-backup-spoils-it.md)
- [A damaged server repaired itself from before a whole restore](damaged-restored-server-joins-the-old-epoch.md)
- [An archive with an empty or old folder opens restored disks](empty-archive-opens-restored-disks.md)
- [`fork` and `remove` checked too little](fork-and-remove-checked-too-little.md)
- [Real clients trusted a fork](fork-is-trusted-by-real-clients.md)
- [A fork kept the real credentials](fork-keeps-the-real-credentials.md)
- [A fork on a removed host never opened](fork-on-removed-host-never-opens.md)
- [A fork kept the real cluster's collector](fork-sends-to-the-real-collector.md)
- [A killed fork could not be run again](killed-fork-cannot-be-run-again.md)
- [A killed restore blocked its rerun](killed-restore-blocks-its-rerun.md)
- [A late answer puts a later write into a restore](late-answer-puts-a-later-write-into-a-restore.md)
- [Numbers could repeat after whole restores](numbers-repeat-after-whole-restores.md)
- [An old disk dropped a restore's numbers from the note](old-disk-drops-a-restores-numbers-from-the-note.md)
- [Old disks opened and closed beside a restore](old-disks-open-and-close-beside-a-restore.md)
- [Old disks could repeat the numbers of a restore that was given up](old-disks-repeat-the-numbers-of-a-restore.md)
- [Old disks served after a restore and a rotation](old-disks-serve-after-restore-and-rotation.md)
- [Old disks served again after meeting a restore](old-disks-serve-again-after-meeting-a-restore.md)
- [0.4.0 misread a backup of format 3](old-program-misreads-a-new-backup.md)
- [`readmit NAME` was refused after a whole restore](readmit-forgets-names-after-a-whole-restore.md)
- [A rehearsed restore closed the live servers](rehearsed-restore-closes-live-servers.md)
- [A `reopen` that ended the wait for the archive skipped no numbers](reopen-without-the-archive-skips-no-numbers.md)
- [A restarted archive opened a restored site](restarted-archive-opens-a-restored-site.md)
- [A whole restore brought back a rotated secret](restore-brought-back-a-rotated-secret.md)
- [A restore does not list the removal of a member that was named early](restore-does-not-list-an-early-member.md)
- [A restore from the archive did not list an expiry that it undid](restore-does-not-list-an-undone-expiry.md)
- [A restore drops a removed site's writes in silence](restore-forgets-a-removed-site.md)
- [A restore lacks saved writes after the clocks were ahead](restore-lacks-writes-after-clocks-were-ahead.md)
- [A restore left the hashes readable to all](restore-leaves-hashes-readable-to-all.md)
- [A restore of all disks passed unremarked](restore-of-all-disks-passes-unremarked.md)
- [A restore to a time that came twice keeps the bad change](restore-to-a-time-that-came-twice.md)
- [A restored disk that started after the `reopen` kept its invocation ID](restored-disk-that-misses-the-reopen-keeps-its-id.md)
- [A restored site opens because a cut-off site serves](restored-site-opens-because-another-serves.md)
- [A second restore lost to one whose clock was ahead](second-restore-loses-to-a-fast-clock.md)
- [Servers restored from another server's image signed in deleted users](servers-restored-from-another-image-sign-in-deleted-users.md)
- [Servers that were reverted to just after a restore signed in deleted users](servers-reverted-to-just-after-a-restore-sign-in-deleted-users.md)
- [A site that was restored from an old template opened without its writes](site-restored-from-an-old-template-opens-without-its-writes.md)
- [The status's date for old snapshots ignored whole restores](status-dates-snapshots-without-whole-restores.md)
- [Two restores at once both succeeded](two-restores-at-once-both-succeed.md)
- [A whole restore had more than its backup showed](whole-restore-differs-from-its-backup.md)
- [A whole restore forgets that there is an archive](whole-restore-forgets-the-archive.md)
- [A whole restore went on beside serving servers of an older release](whole-restore-goes-on-beside-servers-of-an-older-release.md)
- [A whole restore never opened on a server that the backup listed as removed](whole-restore-on-a-readmitted-host-never-opens.md)
- [A whole restore without a configuration never opened on a removed server](whole-restore-without-configuration-never-opens.md)

## Clocks

- [Each server decided the time by itself](each-server-has-its-own-time.md)
- [A clock that was once ahead stopped all trims](journal-is-never-trimmed-after-a-clock-was-ahead.md)
- [One slewed clock ran a cut-off site ahead](one-slewing-clock-runs-a-cut-off-site-ahead.md)
- [A power cut after a correction of the clocks kept all servers closed](power-cut-after-a-clock-correction.md)
- [A slow answer let a wrong clock date writes](slow-answer-lets-a-wrong-clock-date-writes.md)
- [Two servers without the time wait for a mount](two-servers-without-the-time-wait-for-a-mount.md)
- [Two sites that disagree on the time save nothing](two-sites-that-disagree-on-the-time-save-nothing.md)
- [Two slow clocks dated a third server's writes an hour back](two-slow-clocks-backdate-a-right-servers-writes.md)

## Commands and the status

- [The balancer kept clients on a cut-off server](balancer-keeps-clients-on-cut-off-server.md)
- [The balancer never fell back for LDAPS](balancer-recipe-for-ldaps-never-falls-back.md)
- [A balancer with a removed server's name had no ready server](balancer-with-a-removed-servers-name-has-no-ready-server.md)
- [Command gives up on a queued write](command-gives-up-on-a-queued-write.md)
- [Two consoles gave two entries one unique value](commands-give-two-entries-a-unique-value.md)
- [Commands refused a bare host name](commands-refuse-a-bare-host-name.md)
- [Commands took different forms of ISO 8601](commands-take-different-forms-of-time.md)
- [Commands that leave no line](commands-that-leave-no-line.md)
- [The configuration file cut a quoted value at `#`, and took two peers for one](config-cuts-a-quoted-value-at-a-hash.md)
- [A drain closed the last ready servers](drain-closes-the-last-ready-servers.md)
- [`drain --end` said that no server was drained](drain-end-says-none-is-drained.md)
- [A drain left only servers with full disks](drain-leaves-only-servers-with-full-disks.md)
- [A drain of a shared name drained another server](drain-of-a-shared-name-drains-another-server.md)
- [`drain` called a revert safe that left a site closed](drain-says-safe-but-reverted-mate-stays-closed.md)
- [Drains at once closed every server](drains-at-once-close-every-server.md)
- [An ended init could not be run again](ended-init-blocks-its-rerun.md)
- [An ended `maintain` left its command running](ended-maintain-leaves-its-command-running.md)
- [A failing expiry raised no alarm, and stopped the groups after it](failing-expiry-raises-no-alarm.md)
- [A killed init could not be run again](killed-init-blocks-its-rerun.md)
- [The libvirt hook kept the token for a disk that is passed through](libvirt-hook-keeps-token-for-passed-through-disk.md)
- [`maintain --resume` went on beside a live run](maintain-resumes-a-run-that-is-still-going.md)
- [A maintenance that had waited ended a failed run's drain](maintain-that-waited-ends-a-failed-runs-drain.md)
- [`maintain --without` never ran with a dead server](maintain-without-a-dead-server-never-runs.md)
- [One stall made a clone fail `/ready`](one-stall-makes-a-clone-fail-ready.md)
- [`open-for-reads` opened nothing on a drained server](open-for-reads-on-a-drained-server-opens-nothing.md)
- [A paused maintenance and its successor could wait for each other](paused-maintain-and-its-successor-wait-for-each-other.md)
- [Readmit let back either of two servers with one name](readmit-of-a-shared-name-lets-another-server-back.md)
- [A readmitted server loses a value after half a million removals](readmitted-server-loses-a-value-after-half-a-million-removals.md)
- [A readmitted server's saved value vanished](readmitted-servers-saved-value-vanishes.md)
- [A refused drain opened servers that another had called safe](refused-drain-reopens-a-drained-server.md)
- [A server that was behind passed `/ready` until a client failed](server-that-is-behind-passes-ready-until-a-client-fails.md)
- [The status and `show` tell hidden values](status-and-show-tell-hidden-values.md)
- [The status called a closed server serving, and offered to remove one that was up](status-calls-a-closed-server-serving.md)
- [The status hid a server's damage during each try of a copy](status-hides-damage-during-each-copy.md)
- [The status misreported whether all servers had been down](status-misreported-an-outage-of-all.md)
- [A test read the log before it was written](status-says-cut-off-before-the-log.md)
- [Of two `init`s at once, the loser deleted the winner's secret](twin-init-deletes-the-winners-secret.md)
- [Two clusters under the same credentials raised no alarm](two-clusters-under-one-credential-raise-no-alarm.md)
- [An unreadable token ended a drain](unreadable-token-ends-a-drain.md)
- [`verify` said Identical while clients were shown something else](verify-misses-what-clients-are-shown.md)
- [`verify` waited in silence for a machine that had vanished](verify-waits-for-a-vanished-machine.md)

## Conditional writes and unique values

- [A starved owner kept its role, and slow witnesses theirs](a-starved-owner-kept-its-role.md)
- [An abandoned write at the owner undid a reset](abandoned-write-at-the-owner-undoes-a-reset.md)
- [A source with no writes does not notice that it loses packets](an-idle-source-does-not-notice-lost-packets.md)
- [An open intent counts as given up](an-open-intent-counts-as-given-up.md)
- [An assertion on uSNChanged lost updates](assertion-on-usn-loses-updates.md)
- [An assertion saw old memberships](assertion-sees-old-memberships.md)
- [A write's assertion saw two entries at different moments](assertion-sees-two-entries-at-different-moments.md)
- [Two assertions on memberOf both succeeded](assertions-on-memberof-both-succeed.md)
- [Two entries got one unique value, with or without a cut](both-sides-of-a-cut-give-one-unique-value.md)
- [A notice of busy hid saved writes](busy-notice-hides-saved-writes.md)
- [A clean stop of the owner left a write in doubt](clean-stop-leaves-a-notice-open.md)
- [A new secret kept the old token's drift](conditional-new-secret-keeps-the-old-tokens-drift.md)
- [A conditional rename overwrote a saved rename](conditional-rename-overwrites-a-saved-rename.md)
- [During an upgrade, a conditional write beat a plain one that it never saw](conditional-write-beats-a-plain-one-during-an-upgrade.md)
- [A conditional write beat a plain one that it never saw](conditional-write-beats-a-plain-one-that-it-never-saw.md)
- [A conditional write beats a plain write that waited](conditional-write-beats-a-plain-write-that-waited.md)
- [A conditional write missed a plain one, or left a second value](conditional-write-misses-a-plain-one.md)
- [A conditional write of a URL, a timed member or the configuration beat an unseen plain one](conditional-write-of-a-url-beats-an-unseen-plain-one.md)
- [A crashed server's write undid a reset that asserted `pwdChangedTime`](conditional-write-without-a-notice.md)
- [Conditional writes wait for a server that loses packets (open)](conditional-writes-wait-for-a-lossy-leaf.md)
- [A deposed owner's delete undid a conditional write](deposed-owners-delete-undoes-a-conditional-write.md)
- [A deposed owner's write overwrote its successor's](deposed-owners-write-overwrites-its-successors.md)
- [A stalled owner held up reads of unrelated entries](doubt-makes-unrelated-reads-busy.md)
- [Forgetting removals undid a conditional write](forgetting-removals-undoes-a-conditional-write.md)
- [A group's owner took an administrator's second factor](group-owner-takes-an-administrators-second-factor.md)
- [During an upgrade, the owner refused writes for those ahead in its queue](half-upgraded-owner-refuses-writes-for-those-ahead-in-its-queue.md)
- [An idle limit that was set with an assertion barred everyone](idle-limit-set-with-an-assertion-bars-everyone.md)
- [Increments on two servers lose some](increments-on-two-servers-lose-some.md)
- [A write that waited through a short freeze undid a newer one](late-write-passes-when-in-doubt.md)
- [A notice of a limit hid saved writes](limit-notice-hides-saved-writes.md)
- [A notice of unavailable hid a success that was held back](notice-hides-a-held-success.md)
- [One hung disk stopped every conditional write](one-hung-disk-stops-every-conditional-write.md)
- [A unique rule in `cn=LostAndFound` stopped restricting](orphaned-unique-rule-stops-restricting.md)
- [The owner made the write of a client that had left](owner-makes-the-write-of-a-client-that-has-left.md)
- [The owner took two writes that exclude each other](owner-takes-a-plain-write-that-its-open-intent-excludes.md)
- [An owner that was alone ignored a site in reach](owner-that-is-alone-ignores-a-site-in-reach.md)
- [An owner's stalled disk gave two entries a unique value](owners-stalled-disk-gives-two-entries-a-unique-value.md)
- [Other servers' conditional writes exhausted the owner's heap](passed-on-writes-exhaust-the-owner.md)
- [A photo on a slow line let a false assertion delete an entry](photo-on-a-slow-line-lets-a-false-assertion-delete-an-entry.md)
- [A photo on the line to the owner gave two entries a unique value](photo-on-the-line-to-the-owner-gives-two-entries-a-unique-value.md)
- [A pipelined assertion missed the write before it](pipelined-assertion-overtakes-the-write-it-names.md)
- [A pipelined handover of a unique value was refused](pipelined-handover-of-a-unique-value-is-refused.md)
- [A plain write hid an open intent from later conditions](plain-write-hides-an-open-intent.md)
- [A later write's read control showed a write in doubt (fixed)](read-control-shows-a-write-in-doubt.md)
- [A restart forgets a write in doubt](restart-forgets-a-doubted-write.md)
- [A restart stops conditional writes while a voter is down](restart-stops-conditional-writes-while-a-voter-is-down.md)
- [Resting clones delay other servers' conditional writes](resting-clones-delay-conditional-writes.md)
- [A repair's mount kept intents that were enacted](salvaged-mount-kept-enacted-intents.md)
- [A search and a refusal rest on a write in doubt](search-and-refusal-rest-on-a-doubted-write.md)
- [A search missed a group while its member was swapped](search-misses-group-during-member-swap.md)
- [A short freeze refused every waiting swap](short-freeze-refuses-every-waiting-swap.md)
- [A cut of 7 s gave two entries a unique value](short-wan-cut-gives-two-entries-a-unique-value.md)
- [A stalled line to the owner reversed a pipeline](stalled-line-to-the-owner-reverses-a-pipeline.md)
- [A swap beat a replace that the same server took](swap-beats-a-replace-that-the-same-server-took.md)
- [A crashed server's unanswered write undoes later conditional writes](timed-out-write-of-a-crashed-server-undoes-later-conditional-writes.md)
- [A unique rule let an earlier replace erase a later add](unique-rule-lets-an-earlier-replace-erase-a-later-add.md)
- [A unique rule with no index stopped sign-ins](unique-rule-without-an-index-stops-sign-ins.md)
- [A voter that was reverted unseen elected a second owner](voter-reverted-unseen-elects-a-second-owner.md)
- [A write that waited for the next owner undid a newer one](write-that-waits-for-the-owner-undoes-a-newer-one.md)
- [A write under two owners' notices was read too early (fixed)](write-under-two-owners-notices-is-read-too-early.md)

## Following an old directory

- [A member whom follow copied never got the group's role](follow-copies-members-who-get-no-role.md)
- [Follow cut off clients whose password was clear text](follow-cuts-off-clients-with-clear-text-passwords.md)
- [`follow` deletes past `--max-deletes` after its account loses a right](follow-deletes-past-max-deletes-after-losing-a-right.md)
- [Follow deleted the people of a unit that was renamed during a comparison](follow-deletes-unit-renamed-during-comparison.md)
- [Follow deleted everything that its account could not read](follow-deletes-what-it-cannot-read.md)
- [Follow dropped the groups of an account that was added again](follow-drops-groups-of-recreated-account.md)
- [`follow` drops the first second factor](follow-drops-the-first-second-factor.md)
- [`follow` left some dynamic groups without members](follow-empties-dynamic-group-with-its-own-url-attribute.md)
- [`follow` ended connections for a lockout that was over](follow-ends-connections-for-a-lockout-that-is-over.md)
- [`follow` erases passwords while its account lacks a right](follow-erases-passwords-while-its-account-lacks-a-right.md)
- [Follow gave two entries one entryUUID](follow-gives-two-entries-one-entryuuid.md)
- [`follow` holds back a leaver for entries that it never had](follow-holds-back-a-leaver-for-entries-that-it-never-had.md)
- [Follow ignored a rename of letter case](follow-ignores-rename-of-letter-case.md)
- [follow was silent about a new account's hidden password](follow-is-silent-about-a-new-accounts-hidden-password.md)
- [`follow` keeps a password after a second forced reset](follow-keeps-a-password-after-a-second-forced-reset.md)
- [`follow` kept a leaver in a dynamic group](follow-keeps-leaver-in-dynamic-group.md)
- [`follow` kept a leaver in a group of groups](follow-keeps-leaver-in-nested-group.md)
- [Follow kept leavers who had once been added in Ratchet](follow-keeps-leavers-after-the-way-back.md)
- [follow kept a lock that a reset had lifted](follow-keeps-lock-after-password-reset.md)
- [Follow kept a locked account open beside a refused value](follow-keeps-locked-account-open-beside-a-refused-value.md)
- [Follow left an entry in the wrong unit](follow-leaves-entry-in-wrong-unit.md)
- [`follow` left the password policies as they were imported](follow-left-policies-behind.md)
- [Follow let an expired password sign in](follow-lets-expired-password-sign-in.md)
- [`follow` never copied a subentry that was added before it started](follow-misses-a-new-subentry.md)
- [`follow` misses a reload of 389-ds](follow-misses-a-reload-of-389.md)
- [Follow said "In step" after a whole restore, or with its server frozen](follow-misses-a-whole-restore.md)
- [`follow` missed its own write that landed late](follow-misses-its-own-write-that-lands-late.md)
- [`follow` missed the referrers of a rename that landed late](follow-misses-the-referrers-of-a-late-rename.md)
- [`follow` compared for ever, and copied nothing below a glue entry](follow-never-copies-entries-below-glue.md)
- [Follow never settled swapped names](follow-never-settles-swapped-names.md)
- [Follow never settled swapped numbers](follow-never-settles-swapped-numbers.md)
- [`follow` of a small 389-ds deletes what a lost right hides](follow-of-a-small-389-deletes-what-a-lost-right-hides.md)
- [`follow` of a small 389-ds lifts every lockout](follow-of-a-small-389-lifts-every-lockout.md)
- [`follow` opened expired accounts if their policy was a subentry](follow-opens-expired-accounts-if-the-policy-is-a-subentry.md)
- [Follow refused a server with a Kerberos policy](follow-refuses-server-with-kerberos-policy.md)
- [A rename by follow uncovered a hidden unit](follow-rename-uncovers-hidden-subtree.md)
- [Follow wrote outdated copies](follow-retry-gives-leavers-group-to-namesake.md)
- [`follow` says "In step" behind a backlog, and after a reload of 389-ds](follow-says-in-step-behind-a-backlog.md)
- [Follow said "In step" on a dead connection](follow-says-in-step-on-dead-connection.md)
- [`follow` says "In step" over changes that were made in Ratchet](follow-says-in-step-over-changes-made-in-ratchet.md)
- [Follow missed the values below an empty entry](follow-says-in-step-while-members-below-an-empty-entry-differ.md)
- [`follow` said "In step" while a stand-in still named a renamed person](follow-says-in-step-while-refint-values-differ.md)
- [`follow` shows a unit that an `aci` hides](follow-shows-a-unit-that-an-aci-hides.md)
- [Follow stopped at a large group](follow-stops-at-large-group.md)
- [`follow` voids tickets of the new password](follow-voids-tickets-of-the-new-password.md)
- [Follow could write to a namesake](follow-writes-to-a-namesake.md)
- [An import and `follow` drop a stored `isMemberOf`](import-and-follow-drop-a-stored-ismemberof.md)
- [A restarted `follow` said "In step" while a write of its last run could still land](restarted-follow-forgets-its-unsure-write.md)
- [Two leaders of a heal followed each other for ever](two-heal-leaders-follow-each-other.md)

## Groups, and values that name entries

- [An add to `member` erased a renewal in `uniqueMember`](add-to-member-erases-a-renewal-in-unique-member.md)
- [An add to member revives an ended uniqueMember](add-to-member-revives-an-ended-unique-member.md)
- [Adding a group of people with photos killed every server](adding-a-group-of-people-with-photos-kills-servers.md)
- [Adding a large group ended the server](adding-a-large-group-kills-server.md)
- [A backlog of group edits ended a server at every start](backlog-of-group-edits-kills-server-at-every-start.md)
- [A busy group's owners were edited under old names](busy-group-edits-owners-under-stale-names.md)
- [A delete misses a URL that was written back under another name](delete-misses-a-url-written-back-under-another-name.md)
- [Deleting the owner of many devices stalled sign-ins](deleting-owner-of-many-devices-stalls-sign-ins.md)
- [`user disable` proved that a group was barred](disable-proves-that-a-group-is-barred.md)
- [A dynamic group is emptied by a rename of its unit](dynamic-group-is-emptied-by-a-rename-of-its-unit.md)
- [A dynamic group with a loose URL is silently empty](dynamic-group-with-a-loose-url-is-silently-empty.md)
- [The end of a removed membership ends the next one](end-of-a-removed-membership-ends-the-next-one.md)
- [An ended member keeps a class from being removed](ended-member-keeps-a-class-from-being-removed.md)
- [An extension is lost to an edit of another end](extension-of-a-membership-is-lost-to-an-edit-of-another-end.md)
- [A group with a schema fault took no new member](faulty-group-takes-no-new-member.md)
- [Giving a membership an end undoes its removal](giving-a-membership-an-end-undoes-its-removal.md)
- [A read of a group showed half of a modify](group-read-shows-half-of-a-modify.md)
- [The help desk lists no group that has a person with a UID](groups-lack-a-unique-member-with-a-uid.md)
- [An imported member went to the later of two namesakes](imported-member-goes-to-the-later-namesake.md)
- [An imported member with an option was not found](imported-member-with-an-option-is-not-found.md)
- [An imported membership never ends](imported-membership-never-ends.md)
- [An imported owner lost her group to a second owner](imported-owner-loses-the-group-to-a-co-owner.md)
- [In-chain lookups among dynamic groups stall sign-ins](in-chain-lookups-among-dynamic-groups-stall-sign-ins.md)
- [Searches missed a member with an unusual name, and one with an option](indexed-member-search-misses-groups.md)
- [A large group after a long former name closed every server](large-group-after-a-long-former-name-closes-every-server.md)
- [A later delete of a URL is lost after a rename](later-delete-of-a-url-is-lost-after-a-rename.md)
- [A later namesake took a group that was written before its member](later-namesake-takes-a-late-members-group.md)
- [A leaver stays in a dynamic group for clients that cache](leaver-stays-in-a-dynamic-group-for-clients-that-cache.md)
- [A leaver stayed in a POSIX group after two heals in turn](leaver-stays-in-posix-group-after-heals-in-turn.md)
- [A start hung with an empty log](log-manager-deadlocks-a-start.md)
- [Long member URLs kill every server](long-member-urls-kill-every-server.md)
- [LostAndFound was lost as a member, and missed by filters](lost-and-found-as-a-member-is-lost.md)
- [A mailing list counted as a security group](mailing-list-counts-as-a-security-group.md)
- [A manager named nobody after renames in two sites](manager-dangles-after-two-renames.md)
- [Many memberships that end stall sign-ins](many-memberships-that-end-stall-sign-ins.md)
- [A member below two crossed moves showed as another entry](member-below-crossed-moves-shows-as-another-entry.md)
- [A rename in another site ended a member and revived an owner](member-ends-if-renamed-in-another-site.md)
- [A member list mixed two names of a unit](member-list-mixes-names-during-unit-rename.md)
- [A member stayed behind when an empty unit was renamed](member-stays-behind-when-empty-ou-is-renamed.md)
- [A member with a UID was taken for plain text](member-with-a-uid-taken-for-plain-text.md)
- [A `member;lang-de` of 0.4.0 could not be removed by itself](member-with-an-option-cannot-be-removed.md)
- [A member with an option from 0.4.0 was not found](member-with-an-option-is-not-found.md)
- [Memberships ended by a guessed time](memberships-end-by-a-guessed-time.md)
- [A past owner's namesake got the group](namesake-of-a-past-owner-gets-the-group.md)
- [An old end hid a member who was added under her next name](old-end-hides-a-member-who-was-added-under-her-next-name.md)
- [One fast clock at a start ended memberships for good](one-fast-clock-at-a-start-ends-memberships-for-good.md)
- [One removal made a group of namesakes slow to read](one-removal-makes-a-group-of-namesakes-unreadable.md)
- [Renaming a unit with many text members ended the server](ou-rename-with-many-text-members-kills-server.md)
- [A list of owners mixed two names of a unit](owner-list-mixes-names-during-unit-rename.md)
- [An owner who was saved under her next name was removed](owner-saved-before-a-rename-is-removed-after-it.md)
- [Pages of a dynamic group's members ended early](pages-of-a-dynamic-group-end-early.md)
- [A permissive member edit lost to an older one](permissive-member-edit-loses-to-older-one.md)
- [A post-read showed the members of another time](post-read-shows-removed-memberuid.md)
- [Ranges missed a member who was written again](ranges-miss-a-member-who-is-written-again.md)
- [Ranges of a dynamic group skipped a member](ranges-of-a-dynamic-group-skip-a-member.md)
- [Ranges skipped a member when another left](ranges-skip-a-member-when-another-leaves.md)
- [Ranges skipped members when the last ones sent were made again](ranges-skip-members-when-the-last-sent-are-made-again.md)
- [Readers of a large group whose members name no entry ended the server](readers-of-a-large-group-of-text-members-kill-server.md)
- [Remove leaves a member under her second uid](remove-leaves-a-member-under-her-second-uid.md)
- [A removed owner came back after thousands more removals](removed-owner-returns-after-thousands-more-removals.md)
- [Removing one member ended another across a cut](removing-one-member-ends-another-across-a-cut.md)
- [A rename after an undone rename dropped an owner](rename-after-an-undone-rename-drops-an-owner.md)
- [A rename changed a group's members after the clocks were put back](rename-after-clocks-are-put-back-changes-members.md)
- [A rename brought back an owner that had just been replaced](rename-brings-back-owner-on-one-server.md)
- [A rename erased an owner that a replace had just kept](rename-erases-owner-on-one-server.md)
- [A rename let an old removal end another member](rename-lets-an-old-removal-end-another-member.md)
- [A rename made an account a group's owner](rename-makes-an-account-a-groups-owner.md)
- [A long rename missed a manager that was saved while it ran](rename-misses-manager-saved-meanwhile.md)
- [A rename to a rare kanji empties a dynamic group](rename-to-a-rare-kanji-empties-a-dynamic-group.md)
- [Renames in two sites erased an added owner](renames-erase-an-added-owner.md)
- [The renewal of an ended membership is refused](renewing-an-ended-membership-is-refused.md)
- [A repeated add in a cut makes an ended membership last](repeated-add-in-a-cut-makes-an-ended-membership-last.md)
- [Replacing late members loaded every photo](replacing-late-members-loads-every-photo.md)
- [A restart just after the upgrade keeps an imported member for good](restart-just-after-the-upgrade-keeps-an-imported-member-for-good.md)
- [A search missed an entry while its owner was renamed](search-misses-entry-while-its-owner-is-renamed.md)
- [A search missed a match through text members or nested groups](search-misses-group-by-text-or-nesting.md)
- [A search missed a group during its member's rename](search-misses-group-during-member-rename.md)
- [A unit's second delete dropped a waiting member](second-delete-of-a-unit-drops-a-waiting-member.md)
- [A site had no agreed list of members](sites-had-no-agreed-members.md)
- [A third site's repeated add ended a new membership](third-sites-repeat-ends-a-new-membership.md)
- [A member was lost when three servers raced a rename](three-servers-race-a-rename-and-lose-a-member.md)
- [Two edits of a dynamic group passed one "unchanged since"](two-edits-of-a-dynamic-group-pass-one-unchanged-since.md)
- [A unique rule on sign-in names refused a private group](unique-logon-names-refuse-a-private-group.md)
- [A `uniqueMember` with a UID was plain text](unique-member-with-a-uid-is-plain-text.md)
- [A unit's rename revived a manager who had just been deleted](unit-rename-revives-deleted-manager-on-one-server.md)
- [A URL that follows a space is ignored](url-after-a-space-is-ignored.md)

## ID numbers

- [An assigned number repeated one that was set by hand](assigned-number-repeats-one-set-by-hand.md)
- [An indexed range missed an entry with two numbers](indexed-range-misses-entry-with-two-numbers.md)
- [A new account got the number of an imported leaver](new-account-gets-the-number-of-an-imported-leaver.md)
- [Numbers repeated after a voter's revert that nothing detected](numbers-repeat-after-an-unseen-revert.md)
- [One write used up every number in the directory](one-write-uses-up-every-number.md)
- [After a `reopen`, two entries had one number](reopen-gave-two-entries-one-number.md)
- [Two clients got one number from a counter](two-clients-get-one-number.md)

## Import and export

- [Backups and exports left no line in the audit log](backup-and-export-leave-no-audit-line.md)
- [A lockout that had ended on the old server barred the account](ended-lockout-of-the-old-server-bars-the-account.md)
- [An export and an import bar everyone as dormant](export-and-import-bar-everyone-as-dormant.md)
- [An export and import brought back an old token's drift](export-and-import-bring-back-an-old-tokens-drift.md)
- [An export and import dropped the site's own attributes](export-and-import-drop-own-attributes.md)
- [An export and an import give a leaver's number to a new person](export-and-import-give-a-leavers-number-to-a-new-person.md)
- [An export and an import made an administrator](export-and-import-grant-a-role.md)
- [An import opened a conflict's loser](export-and-import-open-a-conflict-loser.md)
- [An export and import revived a deleted password](export-and-import-revive-a-deleted-password-of-the-old-directory.md)
- [An export deleted a folder of the operator's](export-deletes-the-operators-own-folder.md)
- [An export did not load with slapadd](export-does-not-load-with-slapadd.md)
- [An export failed at its end, beside another that began](export-fails-beside-another.md)
- [An export failed now and then with a NullPointerException](export-fails-on-many-groups.md)
- [An export for OpenLDAP let barred accounts in](export-for-openldap-lets-barred-accounts-in.md)
- [An export forgot a deleted token](export-forgets-a-deleted-token.md)
- [The export of a backup that lacks a site exits 0](export-of-a-partial-backup-exits-0.md)
- [An export of a running server's files damaged them](export-of-a-running-servers-files-damages-it.md)
- [An export of a crashed server lacked its last writes](export-of-crashed-server-lacks-saved-writes.md)
- [An export of photos ended the server](export-of-photos-kills-server.md)
- [An export outlasted its administrator](export-outlasts-its-administrator.md)
- [An export with a timed group does not load in OpenLDAP](export-with-a-timed-group-does-not-load.md)
- [An export with a group of two classes did not load with `slapadd`](export-with-rfc2307bis-group-does-not-load.md)
- [`export --no-config` and an import lifted every running lockout](export-without-config-and-import-lift-a-lockout.md)
- [An export without the configuration shortened a lockout](export-without-config-shortens-a-lockout.md)
- [An import bars accounts past an idle limit that was off](import-bars-accounts-past-an-idle-limit-that-was-off.md)
- [An import barred accounts that the old server admitted](import-bars-an-admitted-account.md)
- [An import dropped a real domain's password policy](import-drops-a-real-domains-policy.md)
- [An import missed a fine-grained policy if the export had no memberOf](import-misses-a-policy-whose-group-shows-only-member.md)
- [An import showed a secret whose definition was deleted](import-of-an-export-shows-a-retired-secret.md)
- [An import opened an account that was locked at the epoch](import-opens-account-locked-at-the-epoch.md)
- [An import opened an account whose time for grace sign-ins was over](import-opens-account-whose-grace-period-is-over.md)
- [An import shows what OpenLDAP's access lines hid](import-shows-what-openldaps-access-lines-hid.md)
- [An import takes an export that is cut short](import-takes-an-export-that-is-cut-short.md)
- [No server gave a backup when every disk was full](no-backup-or-export-when-every-disk-is-full.md)
- [A piped import stopped at a late first sign-in](piped-import-stops-at-a-late-first-sign-in.md)
- [A removal from a server of 0.6.0 kept the secret during an upgrade](removal-from-an-old-server-keeps-the-secret-during-an-upgrade.md)
- [An upgrade stranded the read-only servers of a rebuilt cluster](upgrade-strands-the-read-only-servers-of-a-cluster-made-from-an-export.md)

## Memory, disks and the store

- [A flush returned before its writes were durable](a-flush-returned-before-it-was-durable.md)
- [A repair of old groups read the whole directory on every server](a-repair-reads-the-whole-directory.md)
- [A site of two waits for a mate that hangs over its layers (open)](a-site-of-two-waits-for-a-mate-that-hangs-over-its-layers.md)
- [An abandoned copy could keep a disk full](abandoned-copy-keeps-a-disk-full.md)
- [Closing a store that had just been opened could hang for good](closing-a-store-just-opened-hangs.md)
- [Damage behind the gate was never found](damage-behind-the-gate-is-never-found.md)
- [A damaged server refused copies that lacked nothing](damaged-fresh-copy-refuses-every-copy.md)
- [A damaged server refused every copy, long after a `reopen`](damaged-server-refused-every-copy-after-a-reopen.md)
- [A compaction's dictionary buffer filled the block cache](dictionary-buffer-fills-the-block-cache.md)
- [A disk that its journal had filled never resumed](disk-filled-by-its-own-journal-never-frees.md)
- [A disk from before a reopen removed a serving server](disk-from-before-a-reopen-removes-a-serving-server.md)
- [A disk that hung on a control record stopped a site of two](disk-hangs-on-a-control-record.md)
- [Ended runs stayed on the heap for ten seconds](ended-runs-stay-on-the-heap-for-ten-seconds.md)
- [The exchange of tables stopped at a bad sector](exchange-of-tables-stops-at-a-bad-sector.md)
- [A finished tree delete counted as unfinished after a purge](finished-tree-delete-counts-as-unfinished-after-a-purge.md)
- [A full disk did not trim while any server was down](full-disk-does-not-trim-while-a-server-is-down.md)
- [A server that started on a full disk kept its folded layers](full-disk-keeps-folded-layers.md)
- [A server with a full disk was stale once its mate had restarted](full-disk-server-is-stale-after-its-mate-restarts.md)
- [A full disk stayed full while a discarded clone was listed](full-disk-waited-for-a-discarded-clone.md)
- [A heal with many indexed values killed a site](heal-with-many-indexed-values-kills-a-site.md)
- [A hung store stopped the writes of a site of two](hung-store-stops-writes-in-a-site-of-two.md)
- [Large writes piled up in every server's heap](large-writes-pile-up-in-every-heap.md)
- [Layers said more than their changes did](layers-say-more-than-their-changes.md)
- [A lone server that was resumed from memory signed in a deleted user](lone-server-resumed-from-memory-signs-in-a-deleted-user.md)
- [Many ranges in one read kill a server](many-ranges-in-one-read-kill-a-server.md)
- [Missed large writes ended a server for good](missed-large-writes-kill-a-server-for-good.md)
- [A monitor can hold the admin port's threads, and much memory](monitor-holds-the-admin-ports-threads-and-memory.md)
- [Mounts kept tombstones from being purged](mounts-keep-tombstones-from-being-purged.md)
- [One delete killed the smaller servers at every start](one-delete-kills-smaller-servers-at-every-start.md)
- [One failed write stopped the store for good](one-failed-write-stops-the-store-for-good.md)
- [One slow disk cut off a whole site](one-slow-disk-stops-a-whole-site.md)
- [A passing read error could leave all servers closed](passing-read-error-leaves-all-servers-damaged.md)
- [A repair and its suspect witness waited for each other](repair-and-suspect-witness-wait-for-each-other.md)
- [A repair gave up saved writes that were sound in its own journal](repair-gives-up-writes-that-it-had-shown.md)
- [A repair replaced a table by another server's different one](repair-overwrites-a-damaged-table.md)
- [A repair journaled a change without its cause](repair-trusts-the-run-of-a-copied-summary.md)
- [A repaired server cannot open a reverted mate](repaired-server-cannot-open-a-reverted-mate.md)
- [A restarted server never asked a slow mate for its lease](restarted-server-never-asks-a-slow-disk-mate-for-leases.md)
- [A revert past a new disk and a removal stayed closed](revert-past-a-new-disk-and-a-removal-stays-closed.md)
- [A slow disk at the gate exhausted memory](slow-disk-at-the-gate-exhausts-memory.md)
- [A stalled disk left sign-ins unanswered](stalled-disk-leaves-sign-ins-unanswered.md)
- [Stalling disks keep changing the lists](stalling-disks-keep-changing-the-lists.md)
- [A sweep left two servers with different `createTimestamp`s](sweep-leaves-two-creation-times.md)
- [A sweep waits a second for a helper, and then goes without it](sweep-waits-on-a-closed-link.md)
- [Sweeps kept tombstones from being purged](sweeps-keep-tombstones-from-being-purged.md)
- [Tidying photos ended every server for good](tidying-photos-kills-servers-for-good.md)
- [An unreadable sector was never repaired](unreadable-sector-is-never-repaired.md)
- [A value written beside a redefinition showed as a stored reference](write-beside-a-redefinition-shows-stored-references.md)

## Names, merging and tree deletes

- [A million removals fill an entry while a server is down](a-million-removals-fill-an-entry-while-a-server-is-down.md)
- [An alias stopped sign-ins by name](alias-with-her-uid-stops-sign-ins-by-name.md)
- [A certificate survived its removal](certificate-survives-its-removal.md)
- [Counting conflicts held every conflicted entry at once](counting-conflicts-reads-every-photo.md)
- [A DNS constraint missed a host name in the cn](dns-constraint-misses-a-host-name-in-the-cn.md)
- [Many escapes made a name cost the square of its length](escapes-make-a-name-quadratic.md)
- [Values that named a large unit kept its old name](large-ou-rename-leaves-values-that-name-it.md)
- [A large tree delete showed half done](large-tree-delete-shows-half-done.md)
- [An entry came back after a large tree delete](large-tree-delete-spares-a-leaver-moved-in-a-cut.md)
- [A large tree delete takes an entry that had moved out](large-tree-delete-takes-an-entry-that-had-moved-out.md)
- [A later delete lost to another spelling of its value](later-delete-loses-to-other-spelling.md)
- [A later removal lost to a value that was written before its entry](later-removal-loses-to-value-written-before-its-entry.md)
- [A lift went to the next holder of the account's name](lift-goes-to-the-next-holder-of-a-name.md)
- [A long former name closed a server that caught up by layers](long-former-name-closes-a-server-that-mounts.md)
- [A losing rename took a value that was added by itself](losing-rename-takes-a-value-that-was-added-by-itself.md)
- [A subtree's administrator moved an entry to a name that differs in case](move-to-a-name-that-differs-in-case.md)
- [Hidden entries and accounts showed that they exist](names-show-through-values-and-the-control.md)
- [An orphan inherited the name of the orphan that had beaten it](orphan-loser-inherits-the-name.md)
- [An orphan could be moved out of hiding](orphan-moved-out-of-hiding.md)
- [A renamed account kept its old name](renamed-account-keeps-its-old-name.md)
- [Renaming an orphan of crossed moves turned the tree over](renaming-an-orphan-of-crossed-moves-turns-the-tree-over.md)
- [Servers that resumed together repeated a run's name](servers-that-resume-together-repeat-a-name.md)
- [Renaming a small unit stalled sign-ins](small-ou-rename-stalls-sign-ins.md)
- [A name that came by a sweep had no index key](swept-name-has-no-index-key.md)
- [Two spellings of one value both showed](two-spellings-both-show.md)
- [Unseen witness lists undid a removal](unseen-lists-undo-a-removal.md)
- [An edit was lost after many removals in another site](value-lost-after-many-removals.md)

## Passwords and sign-ins

- [Resetting the administrator's password changed another account](admin-reset-hits-another-account.md)
- [An authority signed in beyond its own limits](authority-signs-in-beyond-its-own-limits.md)
- [A banned password with a stray space banned nothing](banned-password-with-a-stray-space-bans-nothing.md)
- [A bar from before the upgrade was lost](bar-from-before-the-upgrade-is-lost.md)
- [A bar slipped past its translation](bar-slips-past-its-translation.md)
- [A write that barred an account did nothing](bars-without-effect.md)
- [A card that was released from hold stayed refused](card-that-is-released-from-hold-stays-refused.md)
- [A sign-in with a code destroyed the password](code-hashed-with-the-password.md)
- [A code that was used at OpenLDAP worked again](code-used-at-openldap-works-again.md)
- [A code worked again after its token was added anew](code-works-again-after-its-token-is-added-anew.md)
- [A code worked again for the token's other account](code-works-again-for-the-tokens-other-account.md)
- [A connection worked again after a lockout, or a disable that it had not met](connection-outlasts-a-bar.md)
- [An idle connection outlasted a disable in another site](connection-outlasts-a-disable-in-another-site.md)
- [Authorities that certified each other signed nobody in](cross-signed-authorities-sign-nobody-in.md)
- [A damaged password request resets the caller's own password](damaged-password-request-resets-the-callers-own.md)
- [Two clients took one lock by a delete and an add](delete-and-add-of-a-text-lets-two-clients-take-one-lock.md)
- [Deleting a token let the password in alone](deleted-token-lets-the-password-in-alone.md)
- [Disable proved that a group with a password was barred](disable-proves-that-a-group-with-a-password-is-barred.md)
- [A disabled account's connection worked again](disabled-accounts-connection-works-again.md)
- [A constraint on DNS names refused people's cards](dns-constraint-refuses-every-persons-card.md)
- [A domain's policy bars an account that has its own](domain-policy-bars-account-with-a-policy-of-its-own.md)
- [Each server gave its own sign-in of grace](each-server-gives-its-own-grace-sign-in.md)
- [Each side of a cut takes a one-time code](each-side-of-a-cut-takes-one-code.md)
- [An earlier lift erased a later lockout](earlier-unlock-erases-later-lockout.md)
- [A lockout that had ended came back](ended-lockout-returns.md)
- [Passwords and a recovery key that were saved on Windows were misread](files-from-windows-are-misread-as-passwords.md)
- [A first password meets only the general policy](first-password-meets-only-the-general-policy.md)
- [FreeRADIUS took a hash for the password](freeradius-takes-a-hash.md)
- [The server refused the password that it chose](generated-password-is-too-short.md)
- [Each server counted guesses by itself](guesses-counted-apart.md)
- [An upgraded hash ended the sign-in of a user who changed her password](hash-upgrade-ends-a-sign-in.md)
- [A hash upgrade refused the change of password that followed it](hash-upgrade-refuses-the-change-of-password-that-follows-it.md)
- [A hash upgrade shortened the password history](hash-upgrade-shortens-the-password-history.md)
- [A hashed password erased the NT hash sent just before](hashed-password-erases-the-nt-hash-sent-just-before.md)
- [A hashed reset kept the old NT hash](hashed-reset-keeps-the-old-nt-hash.md)
- [An idle limit stopped the whole Kerberos realm](idle-limit-stops-the-whole-kerberos-realm.md)
- [A thread without a core held the cache's lock](idle-thread-held-the-caches-lock.md)
- [An imported token that had drifted was refused](imported-token-that-drifted-is-refused.md)
- [Joining a policy with an idle limit barred an active account](joining-an-idle-policy-bars-an-active-account.md)
- [Kerberos and wifi keys outlived their password](keys-outlive-their-password.md)
- [A keytab with SHA-2 keys closed the connection](keytab-with-sha2-keys-closes-the-connection.md)
- [A keytab without its old keys was refused](keytab-without-its-old-keys-is-refused.md)
- [A large revocation list ended every server](large-revocation-list-kills-every-server.md)
- [A later lock lost to an earlier unlock](later-lock-loses-to-an-earlier-unlock.md)
- [A later password lost to a server whose clock was ahead](later-password-loses-to-fast-clock.md)
- [A lockout among other edits beat a later reset, and a permanent lock](lockout-among-other-edits-beats-a-reset-and-a-lock.md)
- [A lockout as a cut began ended no connection at a read-only server](lockout-as-a-cut-begins-ends-no-connection.md)
- [A lockout held only on the servers that were upgraded first](lockout-holds-only-where-it-was-merged-anew.md)
- [A lockout in one site outlasted a later reset in another](lockout-outlasts-a-later-reset.md)
- [A lockout still outlasted a later reset, after `follow` had lifted an older one](lockout-still-outlasts-a-later-reset.md)
- [A lockout that was saved late outlasted a later reset](lockout-that-is-saved-late-beats-a-reset.md)
- [A losing reset kept working on wifi](losing-reset-keeps-working-on-wifi.md)
- [A moved WAN link costs a reader its token](moved-wan-link-costs-a-reader-its-token.md)
- [A new uid took another account's sign-in name](new-uid-takes-another-accounts-sign-in-name.md)
- [An NT hash outlives a hashed reset](nt-hash-outlives-a-hashed-reset.md)
- [An older server's lockout lost to an earlier removal of a permanent lock](older-servers-lockout-loses-to-a-removal.md)
- [One refusal shows that an account with a costly hash exists](one-refusal-shows-that-an-account-with-a-costly-hash-exists.md)
- [One request flushed the password history](one-request-flushes-the-password-history.md)
- [One reset connection ended a starting server](one-reset-connection-ends-a-starting-server.md)
- [An administrator's own new password went to another account](own-password-goes-to-the-next-holder-of-a-name.md)
- [Password Modify refused u:ann](password-modify-refuses-a-uid.md)
- [Password resets of people with photos ended the server](password-resets-of-people-with-photos-kill-server.md)
- [A password was written over a connection in the clear](password-write-crosses-in-the-clear.md)
- [PBKDF2 refused a password that was not UTF-8](pbkdf2-refuses-latin-1-password.md)
- [A permanent lock in another spelling did not lock](permanent-lock-in-another-spelling.md)
- [A password policy whose class was stored as an OID was ignored](policy-with-its-class-as-an-oid-is-ignored.md)
- [The last of 400 guesses signed in](remembered-password-overtakes-lockout.md)
- [A removed permanent lock erased a later lockout](removed-permanent-lock-erases-a-later-lockout.md)
- [A rename joined a milder policy](rename-joins-a-milder-policy.md)
- [Repeated locks let an older password win](repeated-locks-let-an-older-password-win.md)
- [A reset that lifted a lockout was two changes](reset-and-lift-are-two-changes.md)
- [A reset was refused after an unrelated edit](reset-is-refused-after-an-unrelated-edit.md)
- [A restart in a cut barred an entry that had no write in doubt](restart-in-a-cut-bars-a-saved-entry.md)
- [A revocation list that was cut short was dropped in silence](revocation-list-that-is-cut-short-is-silently-dropped.md)
- [A new password expired with the old one](rotated-password-expires-with-the-old-one.md)
- [A second idle limit that returns bars active accounts](second-idle-limit-that-returns-bars-active-accounts.md)
- [A second password did not count against dormancy](second-password-does-not-count-against-dormancy.md)
- [A second password ended connections after a hash upgrade](second-password-ends-connections-after-a-hash-upgrade.md)
- [A second password evaded the policy](second-password-evades-the-policy.md)
- [A second uid stopped a sign-in name, and nothing listed it](second-uid-stops-a-sign-in-name-unlisted.md)
- [SessionClient was refused its own new password](session-client-is-refused-its-own-new-password.md)
- [Four sign-in rules took a sign for the fact](sign-in-rules-that-trusted-too-much.md)
- [A slewed clock kept a lease for longer than its hold](slewing-clock-outlasts-the-hold-on-its-lease.md)
- [A stored sign-in name was given twice beside a private group](stored-sign-in-name-is-given-twice-beside-a-private-group.md)
- [Sweep hides a revert that kept its token](sweep-hides-a-revert-that-kept-its-token.md)
- [A ticket's holder could not set a first password](ticket-holder-cannot-set-a-first-password.md)
- [A ticket signed in as a namesake](ticket-signs-in-as-a-namesake.md)
- [Token changes exhausted the heap](token-changes-exhaust-the-heap.md)
- [A token with a longer step never signed in](token-with-a-longer-step-never-signs-in.md)
- [Two resets each showed a password](two-resets-each-show-a-password.md)
- [A typo that overtakes a sign-in locks the account](typo-that-overtakes-a-sign-in-locks-the-account.md)
- [Typos from before an upgrade locked an account everywhere](typos-from-before-an-upgrade-lock-an-account.md)
- [An upgrade forgot a revocation list in PKCS #7](upgrade-forgets-a-pkcs7-revocation-list.md)
- [`user password` misread a file from Windows](user-password-misreads-a-file-from-windows.md)

## Read-only servers

- [An assertion on uSNChanged lost an update at a read-only server](assertion-on-usn-loses-an-update-at-a-read-only-server.md)
- [An assertion on uSNChanged never held at a read-only server](assertion-on-usn-never-holds-at-a-read-only-server.md)
- [A backup of a read-only server was dated today](backup-of-read-only-server-is-dated-today.md)
- [A clock jump closed a read-only server whose source guessed](clock-jump-closes-a-read-only-server-whose-source-guesses.md)
- [A clock jump moved a cut-off read-only server's time](clock-jump-moves-a-cut-off-read-only-servers-time.md)
- [A read-only clone that was cut off was forgotten](cut-off-read-only-clone-was-forgotten.md)
- [A cut-off read-only server kept the password of an ended member](cut-off-read-only-server-keeps-the-password-of-an-ended-member.md)
- [A cut-off read-only server said 52 outside the logon hours](cut-off-read-only-server-says-unavailable-outside-logon-hours.md)
- [`user disable --wait` passed while a removed read-only server signed the account in](disable-passes-while-a-removed-read-only-server-signs-in.md)
- [Leaving a discarded read-only clone out of `maintain` left out its original too](discarded-read-only-clone-takes-the-original-out-of-maintenance.md)
- [`drain --end` left a read-only server closed](drain-end-leaves-the-clinic-closed.md)
- [The first write at a read-only server signed in again](first-write-at-a-read-only-server-signs-in-again.md)
- [A full read-only server raises no alarm](full-read-only-server-raises-no-alarm.md)
- [A given-up server erased a read-only server of the restored cluster](given-up-server-erases-a-read-only-server-of-the-restored-cluster.md)
- [Sign-ins of grace count twice at a read-only server](grace-sign-ins-count-twice-at-a-read-only-server.md)
- [During an upgrade, a read-only server refused a client's own pipeline](half-upgraded-read-only-server-refuses-a-clients-own-pipeline.md)
- [An LDAP delete of an enrolment hid a read-only server](ldap-delete-of-an-enrolment-hides-a-read-only-server.md)
- [The lockout of a cut-off site misses its read-only server](lockout-of-a-cut-off-site-misses-its-read-only-server.md)
- [A server that was only open for reads was ready](lone-read-only-server-is-ready.md)
- [A read-only server of the last release was shut out, and signed in deleted users](old-read-only-server-is-shut-out-and-signs-in-deleted-users.md)
- [A paused read-only server turned its time back](paused-read-only-server-turns-its-time-back.md)
- [A photo on a clinic's line gave two entries a unique value](photo-on-a-clinics-line-gives-two-entries-a-unique-value.md)
- [A photo on a clinic's line still stopped conditional writes](photo-through-a-clinic-stops-conditional-writes.md)
- [A proxy at a read-only server acts for an account whose password is locked](proxy-at-a-read-only-server-acts-for-a-locked-password.md)
- [A read-only clone was ready with its original's certificate](read-only-clone-is-ready-with-a-certificate-for-another.md)
- [`read-only remove` missed a server that had just been cut off](read-only-remove-misses-a-server-that-was-just-cut-off.md)
- [A read-only server outlived a whole restore that did not know it](read-only-server-enrolled-after-the-backup-outlives-a-whole-restore.md)
- [A read-only server followed a fork](read-only-server-follows-a-fork.md)
- [A read-only server forgot a site that it had followed](read-only-server-forgot-a-site.md)
- [A read-only server was sent a secret that had once been plain](read-only-server-gets-a-secret-that-was-once-plain.md)
- [A read-only server ignored logon hours that had no definition](read-only-server-ignores-logon-hours-without-a-definition.md)
- [A read-only server kept a wrong boot time through a cut](read-only-server-keeps-a-wrong-boot-time-through-a-cut.md)
- [A read-only server kept its folded layers for good](read-only-server-keeps-folded-layers-for-good.md)
- [A read-only server locked out for typos that were not in a row](read-only-server-locks-out-for-typos-that-were-not-in-a-row.md)
- [A read-only server purged a tombstone early, and differed for good](read-only-server-purges-early-and-differs-for-good.md)
- [A read-only server said that nobody has a password](read-only-server-says-nobody-has-a-password.md)
- [A read-only server showed some values of an undefined attribute](read-only-server-shows-some-undefined-values.md)
- [A read-only server took a dynamic group, and held nobody's password](read-only-server-takes-a-dynamic-group-and-holds-nobody.md)
- [A read-only server with a full disk stayed closed after a restart](read-only-server-with-a-full-disk-stays-closed-after-a-restart.md)
- [A relayed sign-in spent its code twice](relayed-sign-in-spends-its-code-twice.md)
- [A removed read-only server with a full disk erased nothing](removed-read-only-server-with-a-full-disk-erases-nothing.md)
- [A read-only server that a `reopen` had forgotten went on signing people in](reopen-forgot-a-read-only-server.md)
- [A replaced read-only server failed the checks for three days](replaced-read-only-server-fails-disable-for-three-days.md)
- [A restart in a cut lifts a read-only server's lockout](restart-in-a-cut-lifts-a-read-only-servers-lockout.md)
- [A sign-in at a read-only server did not end the count of guesses](sign-in-at-a-read-only-server-does-not-end-the-count-of-guesses.md)
- [A sign-in at a read-only server outlives a password that was beaten](sign-in-at-a-read-only-server-outlives-a-beaten-password.md)
- [SIGTERM cut off a write at a read-only server](sigterm-cuts-off-a-write-at-a-read-only-server.md)
- [A slow answer turned a read-only server's time back](slow-answer-turns-a-read-only-servers-time-back.md)
- [A source without the time turned a read-only server's time back](source-without-the-time-turns-a-read-only-servers-time-back.md)
- [A stall hid the number of a relayed write](stall-hides-the-number-of-a-relayed-write.md)
- [The status hid a read-only server's troubles](status-hides-a-read-only-servers-troubles.md)
- [A suspended read-only server ignored a right guess](suspended-read-only-server-ignores-a-right-guess.md)
- [`verify` failed when a read-only server changed its source](verify-fails-when-a-read-only-server-changes-its-source.md)
- [A write that a read-only server had passed on undid a reset](write-relayed-by-a-read-only-server-undoes-a-reset.md)

## Recover and undelete

- [An alias keeps the help desk from undeleting its person](alias-keeps-the-help-desk-from-undeleting-its-person.md)
- [A bulk heal with an undelete hid new entries](bulk-heal-with-an-undelete-hides-new-entries.md)
- [The change log began again for a large undelete](change-log-begins-again-for-a-large-undelete.md)
- [The change log missed a rename that an undelete had not seen](change-log-misses-a-rename-that-an-undelete-had-not-seen.md)
- [A clone from the middle of a tree delete erased its undelete](clone-from-the-middle-of-a-tree-delete-erases-its-undelete.md)
- [A cut during a tree delete erased its undelete](cut-during-a-tree-delete-erases-its-undelete.md)
- [Forgetting removed values undid a rename and an undelete](forgetting-removals-undoes-a-rename-and-an-undelete.md)
- [A killed recover left the unpacked backup behind](killed-recover-leaves-the-unpacked-backup.md)
- [A manager stayed in LostAndFound after an undelete](manager-stays-in-lost-and-found-after-an-undelete.md)
- [The recover of 0.4.0 failed on an upgraded server](old-recover-fails-on-an-upgraded-server.md)
- [An overruled undelete handed a membership to a stranger](overruled-undelete-left-a-value-waiting.md)
- [A purge forgot what an undelete cannot carry](purge-forgets-what-an-undelete-cannot-carry.md)
- [Recover added again an entry that was deleted while it ran](recover-adds-again-an-entry-deleted-while-it-runs.md)
- [A recovery added again an entry that the bin still had](recover-adds-again-what-the-bin-could-undelete.md)
- [Recover and history trusted a server that was open only for reads](recover-and-history-trust-a-server-opened-for-reads.md)
- [Recover and undo gave a leaver's POSIX group to a namesake](recover-and-undo-give-a-leavers-posix-group-to-a-namesake.md)
- [Recover could not add an emptied group again](recover-cannot-add-an-emptied-group-again.md)
- [`recover` cannot bring back an orphan](recover-cannot-bring-back-an-orphan.md)
- [A large group could not be recovered](recover-cannot-refill-a-large-group.md)
- [`recover` cannot swap back two unique values that a class requires](recover-cannot-swap-back-two-required-unique-values.md)
- [Recover could not swap unique values back](recover-cannot-swap-unique-values-back.md)
- [Recover could not turn back a ring whose number an outsider shares](recover-cannot-turn-back-a-ring.md)
- [Recover could not undo swapped numbers](recover-cannot-undo-swapped-numbers.md)
- [`recover` disables an enabled account](recover-disables-an-enabled-account.md)
- [Recovering a group dropped members who were renamed meanwhile](recover-drops-members-who-are-renamed-meanwhile.md)
- [A recover's dry run named the wrong action](recover-dry-run-misreports.md)
- [A dry run of `recover` passes numbers that are taken](recover-dry-run-passes-taken-numbers.md)
- [Recover erases an attribute that was renamed](recover-erases-an-attribute-that-was-renamed.md)
- [A recover erased another site's undelete](recover-erases-an-undelete-of-another-site.md)
- [Recovering erased values whose definition was deleted](recover-erases-values-whose-definition-is-deleted.md)
- [Recover failed on a long memberURL](recover-failed-on-a-long-value.md)
- [A recovery gave a renamed member's place to a newcomer](recover-gives-a-late-members-place-to-a-namesake.md)
- [Recover gives a name to a conflict's loser](recover-gives-a-name-to-the-conflicts-loser.md)
- [`recover` made a newcomer an administrator](recover-gives-a-role-to-a-namesake.md)
- [Recover gave a waiting member's place to a namesake](recover-gives-a-waiting-members-place-to-a-namesake.md)
- [Recover ignored the option of a named attribute](recover-ignored-an-attributes-option.md)
- [Recover was refused over a password's class](recover-is-refused-over-a-passwords-class.md)
- [Recover left a renumbered entry deleted](recover-leaves-a-renumbered-entry-deleted.md)
- [A recovery brought back a role from after the backup](recover-leaves-a-role-given-since-the-backup.md)
- [A recover left a lost second factor off, and said nothing](recover-leaves-a-stripped-token-off-in-silence.md)
- [`recover` left a token's drift void](recover-leaves-a-tokens-drift-void.md)
- [`recover` leaves an account deleted for a value that the backup lacks](recover-leaves-an-account-deleted-for-a-value-that-the-backup-lacks.md)
- [`recover` leaves an end that was added since the backup](recover-leaves-an-end-that-was-added-since-the-backup.md)
- [`recover` leaves deleted an entry whose later name is taken](recover-leaves-deleted-an-entry-whose-later-name-is-taken.md)
- [`recover` left the end of a member that changed its attribute](recover-leaves-the-end-of-a-member-that-changes-attribute.md)
- [A recover made a timed membership permanent](recover-makes-a-timed-membership-permanent.md)
- [The recover of a large group dropped an end](recover-of-a-large-group-drops-an-end.md)
- [The recover of one of Active Directory's attributes did nothing](recover-of-a-named-view-does-nothing.md)
- [Recover opens a conflict's loser](recover-opens-a-conflict-loser.md)
- [`recover` removed a second factor](recover-removes-a-second-factor.md)
- [Recover renamed a value of the entry's own name](recover-renames-a-value-of-the-entrys-own-name.md)
- [A recovery chose the older of two tombstones](recover-skips-the-bin-after-an-upgrade.md)
- [A second recover skipped the recycle bin](recover-skips-the-bin-second-time.md)
- [Recovering cn=config stripped a rule's scope](recover-strips-a-rules-scope.md)
- [A recover stripped the parameters of a token that it kept](recover-strips-the-parameters-of-a-kept-token.md)
- [A recover in each of two cut-off sites repeated unique IDs](recover-twice-repeats-unique-ids.md)
- [Recovering a rule ended a scope that had been deleted during the backup](recover-unbinds-a-scope-that-was-in-the-bin.md)
- [Recover woke a dormant account](recover-woke-a-dormant-account.md)
- [Recover did not follow a renamed class](recover-writes-a-renamed-class-by-its-old-name.md)
- [`recover` wrote one attribute's values into another](recover-writes-values-into-another-attribute.md)
- [A recovered loser takes a waiting member](recovered-loser-takes-a-waiting-member.md)
- [A recovered password left the thief's wifi key](recovered-password-leaves-the-thiefs-wifi-key.md)
- [A server that had lagged failed `/ready` for twice as long (fixed)](recovered-server-fails-ready-twice-as-long.md)
- [Two recovers at once repeated entryUUIDs](recovers-at-once-repeat-unique-ids.md)
- [Remarks end the undelete passes of recover early](remarks-end-recovers-undelete-passes.md)
- [A second undelete took back a rename and a number](second-undelete-takes-back-a-rename-and-a-number.md)
- [A short lifetime purged what another server could still undelete](short-lifetime-purges-what-another-server-undeletes.md)
- [Sweeps erased an undeleted entry on every server](sweep-erases-an-undeleted-entry-on-every-server.md)
- [An undelete and an add both got a unique value](undelete-and-add-both-get-a-unique-value.md)
- [An undelete gave a name to a conflict's loser](undelete-gives-name-to-conflict-loser.md)
- [An undeleted group lacked the members that it had listed before they existed](undelete-loses-members-added-first.md)
- [Undelete made a loser of an entry that was none](undelete-makes-a-loser-of-one-that-is-none.md)
- [An undelete missed a server that had purged the tombstone](undelete-misses-a-purged-tombstone.md)
- [An undelete missed a server that had purged the tombstone](undelete-misses-server-that-purged.md)
- [The undelete of an old unit took a live member's group](undelete-of-an-old-unit-takes-a-live-members-group.md)
- [An undelete of the administrators' group promotes others](undelete-of-the-administrators-group-promotes-others.md)
- [An undelete revived an expired membership](undelete-revived-a-purged-members-expired-membership.md)
- [An undelete revived a leaver who was deleted just before the mistake](undelete-revives-a-leaver-deleted-just-before.md)
- [A second undelete revived leavers](undelete-run-twice-revives-leavers.md)
- [An undelete took an administrator's certificate name](undelete-takes-an-administrators-certificate-name.md)
- [An undelete uncovered a hidden unit](undelete-uncovers-hidden-subtree.md)
- [An undeleted group lacked a member who had been renamed](undeleted-group-lacks-renamed-member.md)
- [Undeleting a huge group ended every server for good](undeleting-a-huge-group-kills-servers-for-good.md)
- [Undeleting people with photos ended servers for good](undeleting-photos-kills-servers-for-good.md)
- [Many undeletes of a unit made reads hang](waiting-value-hangs-reads-after-many-undeletes.md)

## Reverts and clones

- [A clone with its original's host name pushed the original through a hundred identities](a-clone-kept-its-originals-host-name.md)
- [A clone waited for another's whole fetch](a-clone-waited-for-a-whole-fetch.md)
- [A server that had once been a clone rested after a revert](a-reverted-clone-gave-way.md)
- [A server that stays behind keeps its port open](a-server-that-stays-behind-reopens-its-port.md)
- [Both sides of a partition trim, and never converge](both-sides-trim-after-an-unseen-revert.md)
- [Busy wan and site revert lose writes](busy-wan-and-site-revert-lose-writes.md)
- [A clone of the set-up image founded a second cluster](clone-of-the-set-up-image-founds-a-second-cluster.md)
- [A new clone waited for a discarded one](clone-waited-for-a-discarded-clone.md)
- [Clone waits for expired clones](clone-waits-for-expired-clones.md)
- [Clones that have left stay voters](clones-that-have-left-stay-voters.md)
- [Servers that are all put back from copies open without the later writes](copies-put-back-on-every-server-open.md)
- [Discarded clones stay voters after a restart](discarded-clones-stay-voters-after-a-restart.md)
- [Discarding clones of a torn copy stopped the site](discarding-clones-of-a-running-servers-copy-stops-the-site.md)
- [Every gate listed the fleet, and every turn read all the lists](every-gate-lists-the-fleet.md)
- [When every server is reverted, deleted users sign in](every-server-reverted-signs-in-deleted-users.md)
- [Expired clone keeps a server closed](expired-clone-keeps-a-server-closed.md)
- [Every discarded clone cost each server a dial a second, for ever](expired-clones-are-dialled-without-bound.md)
- [Clones that expired beyond a cut lost their saved edits](expired-clones-lose-saved-edits.md)
- [A first floor lacks what the gate fetched](first-floor-lacks-the-gates-changes.md)
- [A founder that was reverted to before its first start founded again](founder-reverted-to-before-its-first-start-founds-again.md)
- [Gateway without wan keeps its site cut off](gateway-without-wan-keeps-its-site-cut-off.md)
- [A lone server asked the witness of a lost run](lone-server-asks-the-witness-of-a-lost-run.md)
- [A new server missed the writes of clones that had expired](new-server-misses-expired-clones.md)
- [One server that was copied forward after a reopen closed all](one-server-copied-forward-after-a-reopen-closes-all.md)
- [A paged search put a live unit in LostAndFound](paged-search-puts-live-ou-in-lost-and-found.md)
- [The help desk does not find a person who was deleted with her unit](person-who-was-deleted-with-her-unit-is-not-found.md)
- [A reader without a witness answered once the writer had restarted](reader-without-a-witness-forgets-a-restarted-writer.md)
- [A `reopen` shut out a sound server, with its writes](reopen-shut-out-a-sound-server.md)
- [Servers stayed closed after a `reopen` beside an archive](reopened-servers-waited-again.md)
- [A restarted first server never founded the cluster](restarted-first-server-never-founds.md)
- [A revert of a paused server that was starting ended it](revert-of-a-paused-server-that-is-starting-ends-it.md)
- [A revert past a removal and a restart closed a pair](revert-past-a-removal-and-a-restart-close-a-pair.md)
- [A revert to before a readmission closed a pair](revert-to-before-a-readmission-closes-a-pair.md)
- [A reverted site opened on the word of voters that had been replaced](reverted-site-believes-replaced-voters.md)
- [A revert is called safe while a witness is cut off or frozen](safe-to-revert-with-a-cut-off-mate-stays-closed.md)
- [A site flapped between cut off and linked](site-flaps-beside-a-server-at-its-gate.md)
- [Site of clones diverges after a long cut](site-of-clones-diverges-after-a-long-cut.md)
- [A site that is reverted just after a heal loses new writes](site-revert-after-a-heal-loses-new-writes.md)
- [A site that is reverted to before the second site joined signs in deleted users](site-reverted-to-before-the-second-site-signs-in-deleted-users.md)
- [Clones on a starved host break their chain](starved-clones-break-their-chain.md)
- [Two gates wait for each other over a ward](two-gates-wait-over-a-ward.md)
- [Two reverts in turn lose a write](two-reverts-in-turn-lose-a-write.md)
- [Two reverts at once lose a new witness list](two-reverts-lose-a-new-witness-list.md)
- [A reverted witness forgot a ward that it had just taken on](witness-forgets-a-new-ward.md)

## Roles and read rules

- [An entry could be added below a hidden one](add-below-a-hidden-entry.md)
- [An add could name a hidden entry](add-names-a-hidden-entry.md)
- [An attribute that was unused at the import is not hidden](attribute-that-was-unused-at-the-import-is-not-hidden.md)
- [Clearing a limit that a rule never had voided the rule](clearing-a-limit-that-a-rule-never-had-voids-the-rule.md)
- [A comparison takes what is hidden for deleted](comparison-takes-hidden-for-deleted.md)
- [A count showed hidden entries](count-shows-hidden-entries.md)
- [A delegate could not delete a device in a wifi group](delegate-cannot-delete-a-device-in-a-wifi-group.md)
- [A delegate deleted an empty group that a read rule admitted](delegate-deletes-an-empty-admitted-group.md)
- [A delegate got an administrator's ticket](delegate-gets-an-administrators-ticket.md)
- [A delegate swapped an administrator's token](delegate-swaps-an-administrators-token.md)
- [Deleting a definition showed its secret values](deleted-definition-shows-secret.md)
- [An editor could not write back an unchanged mail](editor-cannot-write-back-an-unchanged-mail.md)
- [An editor of `mail` signed in as another account](editor-of-mail-signs-in-as-another-account.md)
- [Forgotten definitions hid a value of two joined attributes](forgotten-definitions-hide-a-value-of-joined-attributes.md)
- [A rule that forgot its removed scopes covered everything](forgotten-scopes-cover-everything.md)
- [A group's editor could switch off anyone's lockout](group-editor-grants-a-milder-policy.md)
- [A hidden member stopped a replace in a group with a policy](hidden-member-stops-a-replace-in-a-group-with-a-policy.md)
- [The history names a once hidden member after her delete](history-names-a-once-hidden-member-after-her-delete.md)
- [The history tells what read rules hide](history-tells-what-read-rules-hide.md)
- [The image of a removed clone gets the new secret](image-of-a-removed-clone-gets-the-new-secret.md)
- [An in-chain filter read hidden values](in-chain-filter-reads-hidden-values.md)
- [A key reader got an administrator's NT hash](key-reader-gets-an-administrators-nt-hash.md)
- [A large tree delete raced a move, and took an administrator](large-tree-delete-races-a-move-and-takes-an-administrator.md)
- [A large tree delete took an administrator who was moved in during a cut](large-tree-delete-takes-an-administrator-moved-in.md)
- [The later of two ends gives a role back](later-of-two-ends-gives-a-role-back.md)
- [Making a hidden attribute secret showed it to password readers](making-a-hidden-attribute-secret-shows-it-to-password-readers.md)
- [A server of the site was forgotten with its link](mate-is-forgotten-with-its-link.md)
- [memberOf shows the members that a rule hides](memberof-shows-the-members-that-a-rule-hides.md)
- [`memberUid` shows the name of a hidden entry](memberuid-shows-the-name-of-a-hidden-entry.md)
- [A failing modify compared a secret](modify-compares-a-secret.md)
- [A name conflict uncovered a hidden unit](name-conflict-uncovers-hidden-subtree.md)
- [A filter that named a standard rule matched nothing](named-rule-matches-nothing.md)
- [Narrowing a read rule twice opened everything](narrowed-read-rule-opens-everything.md)
- [Narrowing a role twice made a full administrator](narrowed-role-covers-everything.md)
- [A negated chain admitted a hidden member](negated-chain-admits-a-hidden-member.md)
- [A negated term on tokenGroups admits a member of a hidden group](negated-token-groups-admit-a-member-of-a-hidden-group.md)
- [A new equality rule brought back a value that was removed before format 4](new-rule-brings-back-an-old-removal.md)
- [A new secret inherited the old token's drift](new-secret-inherits-the-old-tokens-drift.md)
- [An operator rotates the cluster secret, or stops it from being replaced](operator-decides-over-the-cluster-secret.md)
- [An orphaned read rule stopped hiding](orphaned-read-rule-stops-hiding.md)
- [An owner joins the readers while a read rule is in the recycle bin](owner-joins-the-readers-while-a-read-rule-is-in-the-bin.md)
- [A new password was refused behind a photo](photo-on-a-slow-line-hides-the-next-sites-password-reset.md)
- [A proxy acted for accounts that could not sign in](proxy-acts-for-accounts-that-cannot-sign-in.md)
- [A proxy reset a principal that gets others' tickets](proxy-resets-a-principal-that-may-delegate.md)
- [Two edits on one server emptied a read rule](racing-edits-empty-a-read-rule.md)
- [A reader rule ignored its scope](reader-rule-ignores-its-scope.md)
- [Reading a role loaded every occupant's photo](reading-a-role-loads-every-occupants-photo.md)
- [A rename in another site uncovered a hidden unit](rename-in-a-cut-uncovers-hidden-subtree.md)
- [A rename joined an admitted group](rename-joins-a-read-rules-group.md)
- [A rename made a late member an administrator](rename-turns-dangling-member-into-administrator.md)
- [A renamed attribute escaped its read rule](renamed-attribute-escapes-its-read-rule.md)
- [A replace erased a hidden member who had just been added](replace-erases-a-hidden-member-who-was-just-added.md)
- [A role passed to the next holder of its scope's name](role-passes-to-next-holder-of-the-scopes-name.md)
- [A read rule hid nothing if another site had renamed its attribute](rule-misses-an-attribute-renamed-in-a-cut.md)
- [A read rule's scope could not be renamed](scope-of-a-read-rule-cannot-be-renamed.md)
- [A secret could name an entry](secret-names-an-entry.md)
- [A secret was readable if its definition had another name first](secret-under-a-second-name-is-readable.md)
- [The structural class showed a hidden class](structural-class-shows-a-hidden-class.md)
- [A subtree administrator deleted an admitted group](subtree-administrator-deletes-admitted-group.md)
- [A subtree administrator renamed an administrator](subtree-administrator-renames-administrators.md)
- [A subtree is open while a role's group is in the recycle bin](subtree-is-open-while-a-roles-group-is-in-the-bin.md)
- [A taken number named a hidden entry](taken-number-names-hidden-entry.md)
- [Two imported denials show what each hid](two-imported-denials-show-what-each-hid.md)
- [A wider rule on a subtype beat a deeper rule](wider-rule-on-subtype-beats-deeper-rule.md)

## Searches and the LDAP protocol

- [A source that read its layers slowly was kept](a-source-that-read-slowly-was-kept.md)
- [A compare-and-set that added first gave a number twice](compare-and-set-that-adds-first.md)
- [A compare saw half of a modify](compare-sees-half-of-a-modify.md)
- [Edits of a large netgroup stalled sign-ins](edits-of-a-large-netgroup-stall-sign-ins.md)
- [A read denied what a failed condition had just said](failed-condition-is-denied-by-the-next-read.md)
- [Large requests were never read](large-requests-are-never-read.md)
- [Large requests to the admin port ended a server](large-requests-end-a-server.md)
- [New sign-ins and ends met older features](new-sign-ins-and-ends-met-older-features.md)
- [A short pause behind photos stops sign-ins](pause-behind-photos-stops-sign-ins.md)
- [Post-read gave another server's uSNChanged](post-read-gives-another-servers-usn.md)
- [A post-read showed an old uSNChanged](post-read-shows-old-usn.md)
- [Forms that the RFCs allow, and few clients send, went wrong](rare-forms-of-requests-are-refused.md)
- [A read showed a write that never counted](read-shows-a-write-that-never-counts.md)
- [Reads walked what is kept for good, and held up the writer](reads-walk-what-is-kept-for-good.md)
- [A search with deleted entries repeated some and missed others](search-with-deleted-entries-repeats-and-misses.md)
- [A server that was opened for reads kept its old settings](server-opened-for-reads-ignores-refuse-and-saves-alone.md)
- [The session client went backward in a streamed search](session-client-goes-backward-in-a-streamed-search.md)
- [Session that only read is refused for ever](session-that-only-read-is-refused-for-ever.md)
- [Sorted pages give an entry out of order](sorted-pages-give-an-entry-out-of-order.md)
- [A substring search prepared a fresh value twice](substring-search-prepares-a-fresh-value-twice.md)
- [The survivor of two cannot read what was last written](survivor-of-two-cannot-read-what-was-last-written.md)

## Sites, leases and voters

- [A backlog of a few large changes crosses the WAN on every link](a-backlog-of-few-large-changes-crosses-on-every-link.md)
- [A busy relay makes a heal fetch twice](a-busy-relay-makes-a-heal-fetch-twice.md)
- [A heal began again and again](a-heal-begins-again-and-again.md)
- [A lossy server votes its only mate out](a-lossy-server-votes-its-only-mate-out.md)
- [A site of two waited for a newcomer's fetch](a-site-of-two-waits-for-a-newcomers-fetch.md)
- [A site saved alone while another site was in reach](a-site-saves-alone-beside-a-reachable-site.md)
- [A stall or a new panel at a WAN cut holds up a server's reads (fixed)](a-stall-at-a-wan-cut-holds-up-reads.md)
- [A small backlog crossed the WAN twice at a heal](backlog-crossed-twice-at-a-heal.md)
- [A backlog crosses the WAN again for the history](backlog-crosses-again-for-the-history.md)
- [Broken WAN connection stops sign-ins behind photos](broken-wan-connection-stops-sign-ins-behind-photos.md)
- [A crash beside a slow site undid conditional writes](crash-beside-a-slow-site.md)
- [A cut-off site rejoined at every turn](cut-off-site-rejoins-at-every-turn.md)
- [A feed, the console and a long search showed a change before the site did](early-entries-show-a-change-before-the-site.md)
- [The end of a backlog held up writes](end-of-a-backlog-holds-up-writes.md)
- [Half of a site says busy after a power cut](half-of-a-site-says-busy-after-a-power-cut.md)
- [A large entry never crossed a slow WAN](large-entry-never-crosses-a-slow-wan.md)
- [Long WAN link flaps and stalls writes](long-wan-link-flaps-and-stalls-writes.md)
- [In a site of two, a server that loses packets can drop its healthy mate (open)](lossy-server-drops-its-healthy-mate.md)
- [One dead wan link cuts off a site that reaches another](one-dead-wan-link-cuts-off-a-site-that-reaches-another.md)
- [One server's timer waived the second site](one-timer-waives-the-second-site.md)
- [The last server to thaw accepted an old password](overlapping-pauses-leave-a-server-stale.md)
- [A paused mate made a lagging server stale](paused-mate-makes-a-lagging-server-stale.md)
- [Photos on a slow line stop sign-ins](photos-on-a-slow-line-stop-sign-ins.md)
- [A plain write of a cut-off site sets a counter back](plain-write-of-a-cut-off-site-sets-a-counter-back.md)
- [Reads went backward within a site](reads-went-backward-within-a-site.md)
- [Refusing site saves alone after an hour cut off](refusing-site-saves-alone-after-an-hour-cut-off.md)
- [Refusing site shows a doomed write after a pause](refusing-site-shows-a-doomed-write-after-a-pause.md)
- [Refusing site shows a write that it then loses](refusing-site-shows-a-write-that-it-then-loses.md)
- [A removed site opened again](removed-site-opens-again.md)
- [A restart of the source makes a backlog cross the WAN again](restart-of-the-source-makes-a-backlog-cross-again.md)
- [A restarted mate let a site save alone early](restarted-mate-lets-a-site-save-alone-early.md)
- [A reader missed what a restarted writer had saved](restarted-writers-lease-hides-its-last-run.md)
- [A second site got no voter after a death and a restart](second-site-gets-no-voter-after-a-death-and-a-restart.md)
- [Signs for a dead voter never end](signs-for-a-dead-voter-never-end.md)
- [A site of two saves nothing if one server was stopped as the cut began](site-of-two-saves-nothing-if-one-was-stopped-as-the-cut-began.md)
- [A site opens before it can stand a cut](site-opens-before-it-can-stand-a-cut.md)
- [Sites returned to a root that was still healing](sites-returned-to-a-healing-root.md)
- [Slower route keeps a site cut off and loses writes](slower-route-keeps-a-site-cut-off-and-loses-writes.md)
- [Two servers of a split site saved nothing](split-site-part-with-two-servers-saves-nothing.md)
- [An old password signed in with one path cut](stale-with-one-cut-path-and-a-short-pause.md)
- [Survivor of lost voters never converges](survivor-of-lost-voters-never-converges.md)
- [When half of a site died, every survivor closed its port](survivors-of-half-a-site-all-closed-their-ports.md)
- [A thawed server was stale if its mate had restarted](thawed-server-is-stale-after-its-mate-restarts.md)
- [A thawed server was stale if its mate had been down](thawed-server-is-stale-if-its-mate-was-down.md)
- [The end of a WAN link lost its mates, and kept the link](the-end-of-a-wan-link-lost-its-mates.md)
- [Three dead servers cut off another site](three-dead-servers-cut-off-another-site.md)
- [The time went back though a voter's clock was ahead](time-goes-back-though-a-voter-is-ahead.md)
- [A voter that is apart from its site does not vote](voter-apart-from-its-site-does-not-vote.md)
- [Live voters were dropped when the third site came back](voters-across-a-broken-line-are-dropped-when-the-third-returns.md)
- [Voters voted each other out across a broken line](voters-vote-each-other-out-across-a-broken-line.md)
- [A lease that named no write stood in for a writer](waived-lease-stands-in.md)
- [A WAN cut during a restart stops the mate's sign-ins](wan-cut-during-a-restart-stops-the-mates-sign-ins.md)
- [A cut of a quick WAN holds up a server's reads (fixed)](wan-cut-holds-up-reads-under-a-panel.md)

## Tests and tools

- [A test of audited reads hung in its client](a-test-of-audited-reads-hung-in-its-client.md)
- [The mutant of the new owner's wait was caught only by chance](an-owner-mutant-was-caught-by-chance.md)
- [The audit passed with a promise untried](audit-passed-with-a-promise-untried.md)
- [The checker missed a connection that died before its cut](checker-missed-a-connection-that-died-before-its-cut.md)
- [The demo failed sign-ins on two cores](demo-fails-on-two-cores.md)
- [The memory test read in the middle of its flood](memory-test-reads-in-the-middle-of-its-flood.md)
- [A proxy tested passwords through the history](proxy-tests-passwords-through-the-history.md)
- [The rehearsal's clients started too late](rehearsal-clients-started-too-late.md)
- [The upgrade's rehearsal failed if a site was slow to start](rehearsal-fails-if-a-site-is-slow-to-start.md)
- [The rehearsal of an upgrade meets a read-only server's new copy](rehearsal-meets-a-read-only-servers-new-copy.md)
- [The test of a second restore waited for an old note](restore-test-waited-for-an-old-note.md)
- [The seeds queued behind other tests](seeds-queued-behind-other-tests.md)
- [The short audit tried exports and backups only by chance](short-audit-tries-copies-only-by-chance.md)
- [The simulator expected a session to outlive its only site](simulator-expected-a-session-to-outlive-its-only-site.md)
- [The test of a cut-off site met a stall](site-test-met-a-stall.md)
- [The test of 389-ds failed where that server is installed](test-of-389-ds-fails-where-it-is-installed.md)
- [A test relied on how far ldapsearch scrolls](test-relied-on-how-far-ldapsearch-scrolls.md)
- [A test waited for a thread that missed its interrupt](test-waited-for-a-thread-that-missed-its-interrupt.md)
- [A test of thread priorities failed once tests ran side by side](tests-ran-on-lowered-threads.md)
- [The model's servers wrote by the machine's clock](the-models-servers-wrote-by-the-machines-clock.md)
- [A trial's snapshots lacked their run](trial-snapshots-lacked-their-run.md)
- [Two generated backlogs made a heal seem to go back](two-generated-backlogs-made-a-heal-seem-to-go-back.md)

## The audit log

- [The audit log was not synced](audit-log-is-not-synced.md)
- [The audit log could lose lines without saying so](audit-log-loses-lines-uncounted.md)
- [The audit log lost lines to a crash and to a flood](audit-log-loses-lines.md)
- [The audit log left out refusals](audit-log-omits-refusals.md)
- [Audited reads that leave no line](audited-reads-that-leave-no-line.md)
- [A dead collector and a restart lost audit lines](dead-collector-and-a-restart-lose-audit-lines.md)
- [A frozen audit disk blocked a network thread](frozen-audit-disk-blocks-a-network-thread.md)
- [Memberships told of audited attributes, and left no line](memberships-tell-of-audited-attributes-with-no-line.md)
- [One failed sign-in stops jq at its audit line](one-failed-sign-in-stops-jq-at-its-audit-line.md)
- [One large write stopped the audit collector](one-large-write-stops-the-audit-collector.md)
- [A restart lost audit lines for a hung collector](restart-loses-audit-lines-for-a-hung-collector.md)

## The cluster secret and servers' certificates

- [A renewal whose chain was cut short locked every TLS client out](a-chain-that-was-cut-short-was-served.md)
- [A clone got no certificate for its full name](clone-gets-no-certificate-for-its-full-name.md)
- [A clone of a removed server was ready with that server's certificate](clone-of-a-removed-server-is-ready-with-its-certificate.md)
- [A copied disk could give a reverted server a false secret](copied-disk-gives-a-reverted-server-a-false-secret.md)
- [Half a renewal passed the status, and stopped the next start](half-a-renewal-passes-the-status-and-stops-the-next-start.md)
- [An ended remove left the old secret for good](killed-remove-leaves-the-old-secret-for-good.md)
- [A server that died in a rotation closed all others when it returned](late-server-of-a-cut-rotation-closes-the-rest.md)
- [A power cut after a renewal kept the server down](power-cut-after-a-renewal-keeps-the-server-down.md)
- [A removal raised no alarm if the host supplied the secret](removal-raises-no-alarm-if-the-host-supplies-the-secret.md)
- [A removal that left the secret passed every check](removal-that-leaves-the-secret-passes-every-check.md)
- [A removed server got the secret after a reopen](removed-server-gets-the-secret-after-a-reopen.md)
- [A rerun of remove was refused while the old secret still worked](rerun-of-remove-is-refused-while-the-old-secret-works.md)
- [Reverts ended the alarm of an owed rotation](reverts-end-the-alarm-of-an-owed-rotation.md)
- [A rotation gave the secret to a holder of the old one](rotation-gives-the-secret-to-a-holder-of-the-old-one.md)
- [A rotation gave the new secret to the server that it left out](rotation-on-a-left-out-server-gives-it-the-secret.md)
- [A rotation shut out a server that was joining](rotation-shuts-out-a-joining-server.md)
- [A certificate of a week stopped all maintenance](short-lived-certificate-stops-all-maintenance.md)
- [A signer signed any listed name](signer-signs-any-listed-name.md)
- [A signer that could not sign said that all was well](signer-that-cannot-sign-says-all-is-well.md)
- [TLS 1.2 lacked forward secrecy, and P-521 was refused](tls-ciphers-and-p521.md)
- [Two rotations at once split the secret](two-rotations-split-the-secret.md)

## The console and the help desk

- [The console of a server at the gate gave up](console-at-the-gate.md)
- [The console called a password wrong that it could not judge](console-calls-an-unjudged-password-wrong.md)
- [The console's Delete removed the wrong person](console-deletes-the-wrong-person.md)
- [The console hid a refusal, merged values, and called a re-seed a revert](console-hides-refusals-and-values.md)
- [The console misreported the cluster](console-misreports-the-cluster.md)
- [The console's lists missed people](console-misses-people.md)
- [A rename in the console kept the conflict's mark](console-rename-keeps-the-conflicts-mark.md)
- [An ended console session worked again](console-session-comes-back.md)
- [A console write that waited out a freeze undid a newer one](console-write-undoes-newer-one-after-freeze.md)
- [The help desk's page adds a `member` to a group that goes by `memberUid`](desk-adds-a-member-to-an-extensible-posix-group.md)
- [During a cut, an account's card says that nothing bars it](desk-card-vouches-for-an-account-during-a-cut.md)
- [The help desk's page keeps a password that has been replaced](desk-page-keeps-a-replaced-password.md)
- [The help desk's page named no reason for a refusal](desk-page-names-no-reason-for-a-refusal.md)
- [The help desk's page showed hidden dates](desk-page-shows-hidden-dates.md)
- [An Enable and a Disable at once disagreed](enable-and-disable-at-once-disagree.md)
- [Enable lifted a permanent lock that the page never showed](enable-lifts-a-permanent-lock-that-the-page-never-showed.md)
- [Enable said "Enabled" and did nothing](enable-says-enabled-and-does-nothing.md)
- [Enable undid a disable that it never saw](enable-undoes-a-disable-that-it-never-saw.md)
- [The help desk could not reset someone who reads no more than it does](help-desk-cannot-reset-someone-who-reads-no-more.md)
- [The help desk is told to remove a healthy server](help-desk-is-told-to-remove-a-healthy-server.md)
- [The help desk read what a rule hides](help-desk-reads-what-a-rule-hides.md)
- [One account filled the console's sessions](one-account-fills-the-consoles-sessions.md)
- [Opening a large group's page ended the server](opening-a-large-group-in-the-console-kills-server.md)
- [The help desk's page lacks a person's dynamic groups](page-lacks-a-persons-dynamic-groups.md)
- [The scrub missed damage under cached pages](scrub-misses-damage-under-the-page-cache.md)
- [Small faults of the help desk's page](small-faults-of-the-help-desks-page.md)
- [Unlock lifts a permanent lock that the page never showed](unlock-lifts-a-permanent-lock-that-the-page-never-showed.md)

## The feed, the change log and polls

- [One odd value stopped an OpenLDAP consumer](accented-gecos-stops-openldap-consumer.md)
- [Any edit let a disabled account sign in on an OpenLDAP consumer](any-edit-opens-disabled-account-on-openldap.md)
- [The change log began again for ever after a `reopen`](change-log-began-again-for-ever.md)
- [The change log began again for a new attribute](change-log-begins-again-for-a-new-attribute.md)
- [The change log began again for a purged leaver](change-log-begins-again-for-a-purged-leaver.md)
- [A look at the root DSE began the change log](change-log-begins-for-any-look-at-the-root.md)
- [The change log's stand-in deletes told too much, and too little](change-log-deletes-under-a-stand-in.md)
- [The change log had modifies without edits](change-log-has-a-modify-without-edits.md)
- [The change log had hidden records that parsers refuse](change-log-has-hidden-records-that-parsers-refuse.md)
- [The change log was silent on a lifted read rule](change-log-is-silent-on-a-lifted-rule.md)
- [A reader's copy of the change log went wrong in silence](change-log-is-silent-when-sight-changes.md)
- [The change log was silent while it was stuck](change-log-is-silent-while-it-is-stuck.md)
- [The change log kept a conflict that only the full read saw](change-log-keeps-a-conflict-that-only-the-full-read-saw.md)
- [The change log kept a name that it had told early](change-log-keeps-a-name-that-it-told-early.md)
- [The change log kept a name that only the full read saw](change-log-keeps-a-name-that-only-the-full-read-saw.md)
- [The change log kept values that name an entry of the configuration](change-log-keeps-values-that-name-the-configuration.md)
- [The change log left a removed certificate in a copy](change-log-leaves-a-removed-certificate.md)
- [The change log misread some lower bounds](change-log-misreads-a-lower-bound.md)
- [The change log missed a new name below a unit that moved on](change-log-misses-a-name-below-a-unit-that-moves-on.md)
- [The change log missed a value that a losing rename took](change-log-misses-a-value-that-a-losing-rename-takes.md)
- [The change log missed the `name` that follows a rename](change-log-misses-the-name-that-follows-a-rename.md)
- [The change log said that a disabled account was enabled](change-log-says-that-a-disabled-account-is-enabled.md)
- [The change log showed hidden values once their unit had moved](change-log-shows-a-moved-units-values.md)
- [The change log showed hidden values after a move](change-log-shows-hidden-values-after-a-move.md)
- [The change log named a conflict's loser by the winner's name](change-log-tells-a-loser-by-its-winners-name.md)
- [The change log's attributes were indexed as references](change-log-types-were-indexed-as-references.md)
- [The change log used a name before it told of it](change-log-uses-a-name-before-telling-it.md)
- [A child of an alias stopped an OpenLDAP consumer](child-of-alias-stops-openldap-consumer.md)
- [A consumer kept the hash of an account that had ended](consumer-keeps-the-hash-of-an-ended-account.md)
- [Disabling by a flag stops an OpenLDAP consumer](disabling-by-flag-stops-an-openldap-consumer.md)
- [An edit ended a lockout on an OpenLDAP consumer](edit-opens-locked-out-account-on-openldap.md)
- [An ended lockout barred an account for ever on an OpenLDAP consumer](ended-lockout-bars-for-ever-on-openldap-consumer.md)
- [An end in the year 9999 barred an account on OpenLDAP](far-start-or-end-time-is-reversed-on-openldap.md)
- [A child overtook its parent's rename](feed-child-overtakes-parents-rename.md)
- [Feed consumers and conflicts ended the server](feed-consumers-and-conflicts-kill-server.md)
- [A fresh cookie missed a purged delete](feed-cookie-misses-purged-deletes.md)
- [The feed ignored a renamed caller's rights](feed-ignores-rights-after-callers-rename.md)
- [A feed kept hashes after a policy asked for codes](feed-keeps-hashes-after-a-code-is-required.md)
- [The feed left out the state of a domain's user](feed-leaves-out-the-state-of-a-domains-user.md)
- [The feed missed the entries of a new class](feed-misses-a-new-class.md)
- [The feed missed a right that began to count](feed-misses-a-right-that-starts-to-count.md)
- [The feed misses a URL whose base was renamed and deleted](feed-misses-a-url-whose-base-was-renamed-and-deleted.md)
- [The feed missed a URL whose unit lost its name](feed-misses-a-url-whose-unit-loses-its-name.md)
- [The feed missed changes that a filter sees through other entries](feed-misses-changes-to-computed-filter.md)
- [The feed missed deletes after a clock was put right](feed-misses-deletes-after-clock-is-put-right.md)
- [The feed missed a hash that a role had hidden](feed-misses-hash-after-role-ends.md)
- [The feed missed roles in memberOf](feed-misses-memberof-of-roles.md)
- [The feed missed changes of numSubordinates](feed-misses-numsubordinates.md)
- [The feed could mix two moments of a group](feed-mixes-two-moments-of-a-group.md)
- [The feed sent a certificate without ;binary](feed-sends-a-certificate-without-binary.md)
- [A feed that persists was treated as a search that ends](feeds-ignore-the-rules-for-long-searches.md)
- [A filtered OpenLDAP consumer fails at a unit's first person](filtered-openldap-consumer-fails-at-the-first-person-of-a-unit.md)
- [An OpenLDAP consumer with a filter filled with glue](filtered-openldap-consumer-fills-with-glue.md)
- [A filtered OpenLDAP consumer keeps glue when a renamed unit enters its result](filtered-openldap-consumer-keeps-glue-of-a-renamed-unit.md)
- [An imported lockout was open on an OpenLDAP consumer](imported-lockout-is-open-on-openldap-consumer.md)
- [An orphan stopped an OpenLDAP consumer](lost-and-found-stops-openldap-consumer.md)
- [A name that grows under NFKC stopped an OpenLDAP consumer](name-that-grows-under-nfkc-stops-openldap-consumer.md)
- [A newer OpenLDAP kept the feed's glue](newer-openldap-keeps-the-feeds-glue.md)
- [An odd name stopped an OpenLDAP consumer](odd-names-stop-openldap-consumer.md)
- [An OpenLDAP consumer deleted a live unit](openldap-consumer-deletes-live-parent.md)
- [An OpenLDAP consumer dropped edits of the naming attribute](openldap-consumer-drops-edits-of-naming-attribute.md)
- [An OpenLDAP consumer dropped a round at a delete of glue that had children](openldap-consumer-fails-at-a-delete-of-glue-with-children.md)
- [An OpenLDAP consumer fails once after some renames](openldap-consumer-fails-once-after-a-rename.md)
- [OpenLDAP ignored entries when clocks differed](openldap-consumer-ignores-entries-when-clocks-differ.md)
- [An OpenLDAP consumer keeps glue when many units swap names](openldap-consumer-keeps-glue-of-many-swapped-units.md)
- [An OpenLDAP consumer lost its cookie, and then ignored changes](openldap-consumer-loses-its-cookie.md)
- [A deleted unit kept its name in OpenLDAP](openldap-consumer-misses-rename-after-tree-delete.md)
- [OpenLDAP dropped a rename to a name that had been freed](openldap-consumer-misses-rename-to-freed-name.md)
- [An OpenLDAP consumer of a group kept deleted users](openldap-consumer-of-a-group-keeps-deleted-users.md)
- [An OpenLDAP consumer showed an entry that never existed](openldap-consumer-shows-a-stand-in.md)
- [An OpenLDAP consumer stops at a type that it lacks](openldap-consumer-stops-at-a-type-it-lacks.md)
- [A poll by time misses the catch-up of a start on a slow clock](poll-by-time-misses-a-start-on-a-slow-clock.md)
- [A poll by time missed changes after a start on a slow clock](poll-by-time-misses-changes-after-a-start-on-a-slow-clock.md)
- [A poll by time missed changes on a server whose clock was behind](poll-by-time-misses-changes-on-a-slow-clock.md)
- [A poll by time missed what a restore brought](poll-by-time-misses-what-a-restore-brought.md)
- [A poll missed a group whose member arrived as an orphan](poll-misses-a-group-whose-member-arrives-as-an-orphan.md)
- [A poll missed the names that conflicts give](poll-misses-conflict-and-orphan-names.md)
- [A poll missed the end of a conflict after a crash](poll-misses-conflict-that-a-replay-joins.md)
- [A poll missed the move of a deep value, and a scope's new name](poll-misses-deep-values-and-scopes.md)
- [A poll missed a member whose unit returned in another case](poll-misses-member-whose-unit-returns-in-another-case.md)
- [A poll missed a value that moved with the namesake of a renamed entry](poll-misses-move-below-the-namesake-of-a-renamed-entry.md)
- [A poll missed the move of an imported value that names no entry](poll-misses-move-of-imported-value.md)
- [A poll misses the entries below a moved unit](poll-misses-the-entries-below-a-moved-unit.md)
- [A poll missed the people of a unit in LostAndFound](poll-misses-the-people-of-a-unit-in-lost-and-found.md)
- [A poll missed the people of a unit that lost its name](poll-misses-the-people-of-a-unit-that-lost-its-name.md)
- [A poll missed the children of a unit that was moved into a hidden tree](poll-misses-unit-moved-into-a-hidden-tree.md)
- [A poll missed the changes that format 3 had not tidied](poll-misses-untidied-changes-after-an-upgrade.md)
- [A poll missed a value that moved with a childless entry](poll-misses-value-below-a-childless-entry.md)
- [A poll missed the values below a namesake that lost its name](poll-misses-values-below-a-namesake-that-loses-its-name.md)
- [A poll missed the values below a unit that was renamed and deleted at once](poll-misses-values-below-a-unit-that-is-renamed-and-deleted.md)
- [A poll by time missed changes after a read-only server's new copy](read-only-poll-by-time-misses-changes-after-a-new-copy.md)
- [A restart that mended a fast clock hid changes from a poll](restart-that-mends-a-fast-clock-hides-changes-from-a-poll.md)
- [A slow clock's cookie took a feed backward](slow-clocks-cookie-takes-a-feed-backward.md)
- [An OpenLDAP consumer that is stopped during a rename kept a user twice](stopped-openldap-consumer-duplicates-a-user.md)
- [Two cases of one value stop an OpenLDAP consumer](two-cases-of-one-value-stop-an-openldap-consumer.md)

## The order of writes

- [A busy attribute beat a later write](busy-attribute-beats-a-later-write.md)
- [A source's crash undid the last write of a pipeline](crash-of-a-source-undoes-the-last-write-of-a-pipeline.md)
- [Fast writes beat a later write](fast-writes-beat-a-later-write.md)
- [A pipeline's last response took the session back](last-response-of-a-pipeline-takes-the-session-back.md)
- [A delete that waited out a short freeze destroyed a newer write](late-delete-after-short-freeze-destroys-newer-write.md)
- [A late delete missed a newer removal of a member, or a lockout's lift](late-delete-misses-a-newer-removal-or-lift.md)
- [A late replace undid a newer member edit, and a late write ignored a failed refresh](late-replace-undoes-a-newer-member-edit.md)
- [A late rewrite of old members brought back a removed one](late-rewrite-brings-back-a-removed-member.md)
- [A write that waited out a short freeze landed on a namesake](late-write-lands-on-a-namesake.md)
- [A late write undid a newer one after the clocks were put back](late-write-undoes-newer-one-after-clocks-are-put-back.md)
- [An unlock was refused as overtaken by the lock before it](lock-lead-taken-for-a-newer-write.md)
- [A new copy was dated by the machine's clock](new-copy-is-dated-by-the-machines-clock.md)
- [An attribute's new first name froze its old values](new-first-name-of-attribute-freezes-old-values.md)
- [A write for the owner overtook the writes before it](passed-on-write-overtakes-its-pipeline.md)
- [A photo had other clients' pipelined writes refused](photo-refuses-other-clients-pipelines.md)
- [A pipeline could not hand on a name that comes from `uid`](pipeline-cannot-hand-on-a-name-that-comes-from-uid.md)
- [A pipelined new account lost its NT hash](pipelined-new-account-loses-its-nt-hash.md)
- [A unit's rename dropped a member that was added just before](pipelined-ou-rename-drops-saved-member.md)
- [A pipelined password escaped its group's policy](pipelined-password-escapes-its-groups-policy.md)
- [Pipelined reads arrived newer first](pipelined-reads-arrive-newer-first.md)
- [A rename or a delete missed a manager that was set just before](pipelined-rename-misses-manager.md)
- [A pipelined replace beside a hidden member was lost](pipelined-replace-beside-a-hidden-member-is-lost.md)
- [A pipelined unicodePwd was checked against the old password](pipelined-unicodepwd-is-checked-against-the-old-password.md)
- [A pipelined URL overtakes the rename of its base](pipelined-url-overtakes-the-rename-of-its-base.md)
- [A request that the network delays undoes a newer write](request-that-the-network-delays-undoes-a-newer-one.md)
- [A reset that waited out a short freeze undid a newer one](reset-after-short-freeze-undoes-newer-one.md)
- [Four ways past the guard against short freezes](second-late-write-undoes-a-newer-password.md)
- [A server of 0.5.0 runs beside newer ones](server-of-0.5.0-runs-beside-newer-ones.md)
- [A server's own write refuses a waiting delete](servers-own-write-refuses-a-waiting-delete.md)
- [A short freeze refused writes that had no rival](short-freeze-refuses-writes-with-no-rival.md)
- [A split site let a frozen write undo a newer one](split-site-lets-a-frozen-write-undo-a-newer-one.md)
- [When the two oldest servers freeze together, writes wait for half a second](the-two-oldest-freeze-together.md)
- [An unanswered write undid the next of its pipeline](unanswered-write-undoes-the-next-of-its-pipeline.md)
- [A waiting add of a key outlived a newer replace](waiting-add-of-a-key-outlives-a-newer-replace.md)
- [A waiting delete erased a newer, saved edit](waiting-delete-erases-a-newer-saved-edit.md)
- [A waiting delete takes a newer member with it](waiting-delete-takes-a-newer-member.md)
- [A waiting end undid a newer removal of the end](waiting-end-undoes-a-newer-removal-of-the-end.md)
- [A waiting tree delete took newer entries](waiting-tree-delete-takes-newer-entries.md)
- [A waiting write borrowed a newer version](waiting-write-borrows-a-version.md)
- [A waiting write landed on a newer namesake](waiting-write-lands-on-a-newer-namesake.md)
- [A write just after a pause that no clock shows was dated early](write-after-a-hidden-pause-is-dated-early.md)
- [The write of a client that had closed undid a newer one](write-of-closed-client-undoes-newer-one.md)
- [A write that waited in a pipeline undid a newer one](write-that-waits-in-a-pipeline-undoes-a-newer-one.md)
- [A write that waited out a freeze of 30 ms undid a newer one](write-that-waits-out-a-short-freeze-undoes-a-newer-one.md)

## The schema

- [An attribute took no value while a server was down](attribute-takes-no-value-while-a-server-is-down.md)
- [A write with ;binary undid another site's certificate edits](binary-option-undoes-other-sites-certificate-edits.md)
- [A definition could not be deleted as it is published](definition-cannot-be-deleted-as-published.md)
- [A definition that changed during a cut made a value show as a stored reference](definition-changed-in-a-cut-shows-stored-references.md)
- [A definition took effect after its batch could be read](definition-holds-after-its-batch-is-read.md)
- [A class that was respelt as its OID could not be deleted](deleted-class-stays-under-its-other-name.md)
- [A deleted value returned after a new first name](deleted-value-returns-after-a-new-first-name.md)
- [A new first name in a cut kept replaced values](new-first-name-in-a-cut-keeps-replaced-values.md)
- [A new first name in a cut merged two single values](new-first-name-in-a-cut-merges-two-replaces.md)
- [A new first name of an attribute lost concurrent edits](new-first-name-of-an-attribute-loses-concurrent-edits.md)
- [A site's own class was not found if given by its OID](own-class-given-by-oid-is-not-found.md)
- [Three entries had one name in a site's own attribute](own-naming-attribute-gives-three-entries-one-name.md)
- [A naming attribute of one's own ignores case](own-naming-attribute-ignores-case.md)
- [A partition took the definition of a DN attribute, and nothing said so](partition-took-a-definition-unlisted.md)
- [The published schema broke RFC 4512](published-schema-breaks-rfc-4512.md)
- [A definition clashed with its own stand-in](real-definition-clashes-with-its-own-stand-in.md)
- [Real schema files were refused, or partly ignored](real-schema-files-are-refused.md)
- [A redefined attribute showed its stored references](redefined-attribute-shows-stored-references.md)
- [A rename just after an attribute's definition missed its values](rename-just-after-definition-misses-values.md)
- [A DN attribute that was renamed in two steps lost its values](renamed-dn-attribute-shows-stored-references.md)
- [A definition that a read rule names could not be deleted](ruled-definition-cannot-be-deleted.md)

## Undo and the history

- [The help desk's history showed deleted hidden names](desk-history-shows-deleted-hidden-names.md)
- [`drain` of two servers failed if both kept the history](drain-of-two-fails-if-both-keep-the-history.md)
- [`drain` passed both keepers, and the history was lost](drain-passes-both-keepers-and-the-history-is-lost.md)
- [The history could keep a disk full](history-could-keep-a-disk-full.md)
- [The help desk's history shows a hidden membership once its group is deleted](history-shows-a-hidden-membership-once-its-group-is-deleted.md)
- [The history shows hidden values if the move out was pipelined](history-shows-hidden-values-of-pipelined-movers.md)
- [The history stored a secret](history-stores-a-secret.md)
- [A later undo brought back what an earlier one had undone](later-undo-brings-back-what-an-earlier-one-undid.md)
- [A second site retired the only keeper that had the history](second-site-retires-the-only-keeper-with-the-history.md)
- [A second undo dropped the members that the first had put back](second-undo-drops-the-members-that-the-first-put-back.md)
- [A second undo left an account enabled that the first had disabled](second-undo-enables-an-account-that-the-first-had-disabled.md)
- [A second undo removed a member that the first had put back](second-undo-removes-a-member-that-the-first-put-back.md)
- [An undo across a cut leaves an account under a conflict name](undo-across-a-cut-leaves-an-account-under-a-conflict-name.md)
- [An undo after an undone undo empties a group](undo-after-an-undone-undo-empties-a-group.md)
- [An undo after an undone undo left no manager](undo-after-an-undone-undo-leaves-no-manager.md)
- [`undo` and `recover` read audited attributes, and left no line](undo-and-recover-read-with-no-line.md)
- [`undo` and `recover` refuse a group with an imported loose URL](undo-and-recover-refuse-a-group-with-an-imported-loose-url.md)
- [An undo broke off at a fax number or a photo](undo-breaks-off-at-a-fax-number-or-photo.md)
- [`undo` brings back a member with the author's end](undo-brings-back-a-member-with-the-authors-end.md)
- [An undo brings back a respelled value that was deleted](undo-brings-back-a-respelled-value-that-was-deleted.md)
- [An undo brought back a URL that had been deleted across a cut](undo-brings-back-a-url-that-was-deleted-across-a-cut.md)
- [An undo brings back a value that a conditional replace removed](undo-brings-back-a-value-that-a-conditional-replace-removed.md)
- [An undo brought back a value that was respelled and then deleted](undo-brings-back-a-value-that-was-respelled-and-then-deleted.md)
- [An undo brought back what another site had changed before the job](undo-brings-back-what-another-site-had-changed-before.md)
- [An undo took the successor of a renamed account for the author](undo-chose-the-successor-of-a-renamed-author.md)
- [An undo found nothing once the job's account was made anew](undo-chose-the-wrong-account-of-a-name.md)
- [An undo deleted accounts that others had listed](undo-deleted-accounts-that-others-had-listed.md)
- [An undo deletes an account that gets a Unix group while it runs](undo-deletes-an-account-that-gets-a-unix-group-while-it-runs.md)
- [An undo deleted an account that had joined a POSIX group](undo-deletes-an-account-that-joined-a-posix-group.md)
- [An undo deleted an account that joined a group while it ran](undo-deletes-an-account-that-joins-a-group-while-it-runs.md)
- [An undo deleted an entry that a cut-off site had changed](undo-deletes-an-entry-that-a-cut-off-site-changed.md)
- [An undo deleted an entry that others had made a manager or an owner](undo-deletes-an-entry-that-others-have-named.md)
- [An undo deletes entries that others use in rarer ways](undo-deletes-entries-that-others-use-in-rarer-ways.md)
- [An undo disabled an enabled account](undo-disables-an-enabled-account.md)
- [An undo empties a group that the job added](undo-empties-a-group-that-the-job-added.md)
- [An undo could end before other sites showed its writes](undo-ended-before-other-sites-showed-it.md)
- [An undo erased a manager that the author had only written again](undo-erases-a-manager-that-was-written-again.md)
- [An undo exited 0 with a second factor gone](undo-exits-0-with-a-deleted-shared-secret.md)
- [An undo exited 0 with values not put back](undo-exits-0-with-values-not-put-back.md)
- [Undo left bad values, and beat good ones](undo-forgets-its-own-writes.md)
- [An undo gave a renamed account its old uid too](undo-gives-a-renamed-account-its-old-uid-too.md)
- [An undo ignored what a void name had done to others](undo-ignored-what-a-void-name-had-taken.md)
- [An undo in a cut erased a later conditional write](undo-in-a-cut-erases-a-later-conditional-write.md)
- [An undo kept a job's copy of an account whose group had been saved](undo-keeps-a-jobs-copy-of-an-account-whose-group-was-saved.md)
- [An undo kept a thief's password once the other was deleted](undo-keeps-the-thiefs-password-once-the-other-is-deleted.md)
- [An undo leaves a deleted loser marked](undo-leaves-a-deleted-loser-marked.md)
- [An undo left a locked leaver enabled](undo-leaves-a-locked-leaver-enabled.md)
- [An undo leaves an account deleted that had taken another's `uid`](undo-leaves-an-account-deleted-that-had-taken-anothers-uid.md)
- [An undo leaves an account deleted whose number it frees](undo-leaves-an-account-deleted-whose-number-it-frees.md)
- [An undo left an added account enabled](undo-leaves-an-added-account-enabled.md)
- [An undo left an undeleted loser marked](undo-leaves-an-undeleted-loser-marked.md)
- [An undo leaves out a member that the job's end took out](undo-leaves-out-a-member-that-the-jobs-end-took-out.md)
- [An undo left the author's password if a number was taken](undo-leaves-the-authors-password-if-a-number-is-taken.md)
- [An undo left the author's password working](undo-leaves-the-authors-password-working.md)
- [An undo left the author's value once its attribute had a new first name](undo-leaves-the-authors-value-after-a-new-first-name.md)
- [An undo left the job a way into the accounts that it had added](undo-left-the-jobs-way-in.md)
- [An undo lifted a second factor that the job had not set](undo-lifted-a-second-factor.md)
- [`undo` lifted a bar unasked](undo-lifts-a-bar-unasked.md)
- [`undo` lifts a running lockout](undo-lifts-a-running-lockout.md)
- [An undo of one change ran its server out of heap](undo-loaded-a-whole-history.md)
- [An undo lost a renamed `uniqueMember` with a UID](undo-loses-a-renamed-unique-member-with-a-uid.md)
- [An undo loses a URL whose unit took the name of a deleted one](undo-loses-a-url-whose-unit-took-the-name-of-a-deleted-one.md)
- [An undo loses an unseen replace beside a delete](undo-loses-an-unseen-replace-beside-a-delete.md)
- [An undo made a timed membership permanent](undo-makes-a-timed-membership-permanent.md)
- [An undo brought back values that a correction had ended](undo-missed-a-correction-of-several-values.md)
- [An undo missed changes that were made while it ran](undo-missed-changes-made-while-it-ran.md)
- [An undo missed four kinds of waiting value](undo-missed-four-kinds-of-waiting-value.md)
- [An undo missed a change of case in a deleted entry's name](undo-misses-a-change-of-case-in-a-deleted-entrys-name.md)
- [Undo missed a proxy's large tree delete](undo-misses-a-proxys-large-tree-delete.md)
- [An undo always exits 1 if an added entry once had a unique value](undo-never-ends-if-an-added-entry-had-a-unique-value.md)
- [The undo of a deleted idle limit barred active accounts](undo-of-a-deleted-idle-limit-bars-active-accounts.md)
- [The undo of a deleted policy bars active accounts](undo-of-a-deleted-policy-bars-active-accounts.md)
- [The undo of a renewal kept the member for good](undo-of-a-renewal-keeps-the-member.md)
- [The undo of an idle limit missed a sign-in of the gap](undo-of-an-idle-limit-misses-a-sign-in-of-the-gap.md)
- [An undo of merged units left a dynamic group on the wrong one](undo-of-merged-units-leaves-a-dynamic-group-on-the-wrong-one.md)
- [The undo of two jobs kept an account that the first had added](undo-of-two-jobs-keeps-an-account-that-the-first-added.md)
- [The undo of two jobs leaves out a key](undo-of-two-jobs-leaves-out-a-key.md)
- [An undo overruled a later replace of the classes](undo-overruled-a-replace-of-classes.md)
- [An undo overruled a later replace of a group's members](undo-overrules-a-later-replace-of-the-members.md)
- [An undo put back a member whom someone had removed by name](undo-put-back-a-member-removed-by-name.md)
- [An undo put a member with a UID back past a later replace](undo-put-back-a-unique-member-with-a-uid.md)
- [An undo put back a key that a later replace had ruled out](undo-puts-back-a-key-that-a-later-replace-had-ruled-out.md)
- [An undo put back the loser of an earlier merge](undo-puts-back-the-loser-of-an-earlier-merge.md)
- [An undo put back the replace that had lost a cut](undo-puts-back-the-replace-that-lost-a-cut.md)
- [An undo removed a definition that a deleted entry needed](undo-removed-a-definition-that-the-bin-needed.md)
- [An undo removed definitions that values needed](undo-removed-definitions-in-use.md)
- [An undo stripped an added entry that someone had undeleted](undo-strips-an-added-entry-that-someone-has-undeleted.md)
- [`undo` took minutes over accounts that one role lists](undo-takes-minutes-over-accounts-in-one-role.md)
- [An undo takes the author's own write for a later one](undo-takes-the-jobs-own-write-for-a-later-one.md)
- [An undo took an account for its own namesake](undo-took-an-account-for-its-own-namesake.md)
- [An undo made a timed membership permanent after an extension](undo-took-an-extension-for-a-replace-of-all-ends.md)
- [An undo put a deleted member back past a later replace](undo-undeleted-a-member-past-a-replace.md)
- [An undo voided a password that was set just before the author's](undo-voids-an-own-password-set-just-before.md)
- [An undo voided passwords that others had set](undo-voids-passwords-that-others-set.md)
- [An undo woke every dormant account](undo-wakes-every-dormant-account.md)
- [The undos of two jobs wait for each other](undos-of-two-jobs-wait-for-each-other.md)

## Others

- [A few letters do not match their capitals](a-few-letters-do-not-match-their-capitals.md)
- [A server whose disk hung kept its loan or slot](a-hung-borrower-kept-its-loan.md)
- [A proposed list of members waits for ever for a server that hangs](a-list-waits-for-ever-for-a-hung-server.md)
- [A mount took control records out of order](a-mount-takes-control-records-out-of-order.md)
- [A moving WAN link shortens the five seconds (open)](a-moving-link-shortens-the-five-seconds.md)
- [A server that was left out asked without a pause](a-server-that-was-left-out-asked-without-pause.md)
- [A slow server holds up its chain](a-slow-server-holds-up-its-chain.md)
- [A server that wakes from a pause stands still, and as the root stops its site's writes](a-woken-server-stands-still.md)
- [A write that had crossed said `saved alone`](a-write-that-had-crossed-said-saved-alone.md)
- [An account with two values of nsAccountLock signed in](account-with-two-values-of-nsaccountlock-signs-in.md)
- [An add erased values that were imported under an alias](add-erases-values-imported-under-an-alias.md)
- [An added user was no person, or was refused](added-user-is-no-person-or-is-refused.md)
- [A busy host refused plain writes](busy-host-refuses-plain-writes.md)
- [Certificates in two encodings lost concurrent edits](certificates-in-two-encodings-lose-concurrent-edits.md)
- [One change could be too large for other servers](change-too-large-for-its-cluster.md)
- [A change that was too large to send stopped its server for good](change-too-large-to-send-wedges-its-server.md)
- [A closed range of a computed attribute found nobody](closed-range-of-a-view-finds-nobody.md)
- [ConnId kept a leaver whose name has a comma](connid-keeps-a-leaver-with-a-comma.md)
- [A cut during a sync deletes what was fetched](cut-during-a-sync-deletes-fetched-files.md)
- [The DNS recipe failed in three ways](dns-records-that-clients-cannot-use.md)
- [A dry run had checks of its own](dry-run-had-checks-of-its-own.md)
- [Entries that a command makes on first use](entries-made-on-first-use.md)
- [An entry that is added twice](entry-added-twice.md)
- [A cluster's first adds crowded the real load](first-adds-crowded-the-real-load.md)
- [A flood kept other clients from large entries](flood-keeps-other-clients-from-large-entries.md)
- [A forced change refused a modify that added the new password first](forced-change-refuses-add-then-delete.md)
- [Going back enrolled a stolen read-only server again](going-back-enrolled-a-stolen-server-again.md)
- [By default the history held 18 hours, and not 90 days](history-held-hours-and-not-days.md)
- [An index that was built while a mount waited missed its entries](index-built-during-a-mount-misses-its-entries.md)
- [An index lacked the values of an alias that came during its build](index-lacks-an-alias-that-came-during-its-build.md)
- [A later delete lost to a value that another site stored as a reference](later-delete-loses-to-a-stray-dn-value.md)
- [Losing two of six servers stopped writes for 3 s](losing-two-of-six-stops-writes-for-seconds.md)
- [A machine with a certificate no longer signed in](machine-with-a-certificate-no-longer-signs-in.md)
- [A domain's negated term found nobody](negated-term-of-a-domain-finds-nobody.md)
- [A new description brought back a deleted value](new-description-brings-back-a-deleted-value.md)
- [A new description brought back a DN value, with no cut](new-description-brings-back-a-dn-value-with-no-cut.md)
- [A number that came after its entry's delete was given again](number-that-comes-after-a-delete-is-given-again.md)
- [numSubordinates was never returned](numsubordinates-is-never-returned.md)
- [An old grant answers a new ask](old-grant-answers-a-new-ask.md)
- [A reset connection let a server show an old value](old-value-after-one-connection-breaks.md)
- [One bad bit and a power cut closed every server](one-bad-bit-closed-every-server.md)
- [A pause refused a whole queue of additions](pause-refuses-a-queue-of-additions.md)
- [Periodic tasks ended at their first failure](periodic-tasks-end-at-their-first-failure.md)
- [A person whose uid is admin cannot act as herself](person-whose-uid-is-admin-cannot-act-as-herself.md)
- [SASL PLAIN refused the account's own DN](plain-refuses-the-accounts-own-dn.md)
- [Readers had to guess what an edit meant](readers-guess-what-an-edit-meant.md)
- [A new equality rule made a saved value vanish](redefinition-drops-a-live-value.md)
- [A damaged server and a witness with a new token wait for each other](remains-without-writes-wait-for-a-suspect.md)
- [A removed server went on signing users in](removed-server-goes-on-signing-in.md)
- [A replace just behind an expiry lost an extension](replace-behind-an-expiry-loses-an-extension.md)
- [A replay met a mount, and the server copied the whole directory](replay-met-a-mount-and-copied-everything.md)
- [A value vanished some time after its spelling was corrected](respelt-value-vanishes-later.md)
- [A restarted server that misses two of six stays busy](restarted-server-that-misses-two-of-six-stays-busy.md)
- [Running out of descriptors ended the process](running-out-of-files-ends-the-process.md)
- [A server that is removed during a cut signs in deleted users](server-that-is-removed-in-a-cut-signs-in-deleted-users.md)
- [A server without the cluster's time signed in an account that had ended](server-without-the-clusters-time-signs-in-an-ended-account.md)
- [A sign-in in a cut does not end the source's count of typos](sign-in-in-a-cut-does-not-end-the-sources-count.md)
- [A slow write escaped the check after a stall](slow-rival-escapes-the-check-after-a-stall.md)
- [Writes seemed to have become slow during a cut](slow-writes-of-a-generated-cut.md)
- [A server with a long journal that no run had written threw at its start](summary-before-the-first-run.md)
- [Unclear answers in a race without a fault (open)](unclear-answers-in-a-race-without-a-fault.md)
- [Servers that a writer had not counted stood in for it](uncounted-server-stands-in.md)
- [The upgrade ended a role that had been widened on purpose](upgrade-voids-rules-that-were-widened.md)
- [A server that warmed up had its clients cut off](warming-up-cut-clients-off.md)
- [A write after a slow upload got the upload's date](write-after-a-slow-upload-gets-the-uploads-date.md)
- [A write was checked against an entry from before a large change](write-is-checked-against-an-entry-from-before-a-large-change.md)
