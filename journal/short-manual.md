# A shorter manual

**Status:** partly replaced by [A manual sorted by its reader](a-manual-by-reader.md).

## The problem

Before 0.6.0 the manual had 65,500 words. Each fix had added its own sentence, so operators' pages mixed steps with thread counts, thresholds and the outcomes of rare races.
Terms were defined only on the page about the protocol, and nothing said whether the product could replace another directory.

## The options

| Option | Result |
|---|---|
| Shorten every sentence | Rejected. The pages were already terse, and that was what made them hard to read. |
| Drop every rare case | Rejected. Most are limits that somebody's client or access rule can meet, and the manual is their only record. |
| Remove repeats, what `--help` says, internals on operators' pages and past trials | Chosen. A glossary, a comparison and a checklist were added. |

The aim was 35,000 words, and it was missed: about 52,000 are left, most of them limits, steps and tested recipes. Of the words that went, 3,600 only moved, to `audit/README.md` and `directory/README.md`.

The packages now carry the journal too, so that the manual's links to it work outside a checkout. That adds about 3 MB on disk.

## The second pass

We had guessed that what remained could not shrink. It could, because many limits stood on three pages: the guarantees, the known issues and the page of their topic. Each now has one home, and the others link to it.
By `wc -w`, which also counts the bars of tables, the manual went from 50,400 words to 37,700. Without those bars it has about 35,400. No page moved elsewhere.

| What went | Where a reader finds it |
|---|---|
| Tables of situations and their commands | `ratchet status` prints the step. |
| Lists of options, trials and the import's findings | `--help`, and the import's report. |
| The simulator's checkers | Each class's comment. |
| Conditions that the protocol's page shared with the safety rules | The safety rules. |
| Stragglers, rounds and takeover times | [Stragglers](stragglers.md), [rounds](rounds-by-confirmation.md), and the class `Timing`. |
| Standard OIDs and result codes | The root DSE, and the RFCs. |

The safety rules and the page on security hardly shrank. The code cites a rule only by its name, so that page is the one statement of each. On security, nearly every sentence is a limit.

The changelog went from 9,300 words to 4,300. It keeps every upgrade step, and sums up the fixes of old releases.

## Checking the comparison

The first table of other directories was largely unchecked. Each cell was then looked up in the maker's own documentation. None of these products was run for it.

| Product | What was read |
|---|---|
| Active Directory | Microsoft's pages "Features of the Replication Model", "Replication and Data Integrity", "Safely virtualizing Active Directory Domain Services", "Key Distribution Center", "How Access Control Works", "Overview of Change Tracking Techniques", "Referrals" and "Password Filters". Excerpts on fine-grained password policies, the password replication policy and `Enable-ADOptionalFeature`, and the SASL mechanisms in MS-ADTS. |
| OpenLDAP | The replication chapter of the Administrator's Guide, and the manual pages and schema files of 2.5. |
| 389-ds | The project's "Features" page. Excerpts of Red Hat Directory Server's guides on replication problems, dynamic groups, roles, SASL and content synchronization. |

Four things changed:

- We had said that OpenLDAP lacks Active Directory's attributes. It ships `msuser.schema`, which defines them. The row is gone.
- We had given 389-ds only filtered roles. Since RHEL 10.2 it can also compute a `memberURL` on the server.
- That a reverted domain controller loses its unreplicated writes follows from its design, but the pages that we read do not say so. The remark is gone.
- A manual seldom says what its product lacks, so each such "No" became a dash. The exception is the wait for a second copy: all three describe replicas that take writes independently.

## What the manual no longer says

The rest of this entry keeps the passages that left it, as they stood for 0.6.0. They describe tuning and mechanism, which may change without notice.

### Repairs

A server checks its files whenever it reads, compacts, copies or backs them up. A part that the disk cannot read counts as damage.
It also scrubs them from the disk itself, in the background at 16 MB/s, from 5 seconds after it starts serving: a small directory about every minute, and 25 GB about once a day.

| What is damaged | The repair |
|---|---|
| The entries | It copies a peer's files, checks every block, and adds the changes that only its own journal holds. |
| The journal, where the entries already reflect it | It keeps its entries, and drops the journal up to the damage. A peer that needed that part gets it elsewhere, or re-seeds. |
| The journal's last seconds | It copies a peer's files, and adds what it can still read. |
| The identity | It keeps its data, and passes the gate under a new invocation ID. |
| The summary | It reads the journal again, or copies a peer's files if the journal has been trimmed. |
| The entries of every server | They exchange the sound parts of table files that they have in common, from an import or a copy. |

The damaged files stay in place until a copy holds all that they had shown, so a repair needs room for both. They are then
kept in `damaged-TIME` in the data directory, which you can delete. A copy from the other side of a whole restore is never taken.
If no copy holds the damaged end of a journal, the server waits for its witnesses, and the status names them. If one of them has a new token, both copies of a saved write may be gone, so both servers wait for `ratchet reopen`.
A server whose repair kept every change can still open servers that were reverted. If it lost part of its journal and all the others were reverted, all wait for `ratchet reopen`.

### Drains and the admin port

`drain` makes these servers, or those of `--site NAME`, fail `/ready`. Five seconds later they finish
their writes and close their LDAP ports, but go on replicating. It exits 0 once all that they hold is on
two other serving servers, and all that each would need after a revert answer it. It drains nothing if their site is cut off, or if fewer than two others serve and are ready for writes. It counts again before it closes the ports, so of several commands at once some or all may be refused.
A name that several servers have, as clones may, is refused by every command: give the address.

A restart of the process ends a server's drain, and so does a revert that changes its token or replaces its data directory.
The drain outlasts any other fault. `ratchet drain --end` ends every drain that is left. It names each server that it cannot tell, and exits 1 if you named that server or its site.

The port keeps 512 connections. Beyond that it closes the stalest one of the host that has most, so
a flood of slow clients does not take `/ready` down. It does not take pipelined requests.

### Whole restores

`--whole` begins a new *epoch*. A disk or VM snapshot from before it cannot replicate with the restored
servers, so it cannot bring the later changes back. Such a server stays closed, and its status says to
move its data directory aside. One that is still serving closes when it meets a restored server, and
remembers that through restarts and cuts. So the command refuses while it reaches a serving server that the
backup or `peers` names and `blocked-peers` does not. It needs the server's configuration for that. Rehearse
on a fork. Servers that were removed before the backup stay removed, except the one that is started on the restore.

A restore closes the epoch that its backup came from. Two restores of one backup are rivals, and so is one of a backup from before the last restore.
A disk that starts beside a serving rival stays closed. If two rivals meet while both serve, both close, since no clock can be trusted to say which is the later.
Run `ratchet reopen --server NAME` with a server of the one to keep. The others of that restore open with it.

Numbers such as `uidNumber` that were given out after the backup may still own files. Whether one is
given out again depends on the backup:

| Backup | Numbers given out after it |
|---|---|
| From 0.4.0 or later | Never come again, unless over 24,576 pools were claimed after the backup. That is 50M numbers, or 23 restarts of all of 320 servers. Each restore sets aside 3.3% of all numbers for this. |
| The same, but another whole restore has been made since the backup | Those given out after that other restore are at risk in about 2% of restores. |
| From 0.3.0 or earlier | Each pool of 2,048 numbers that is used after the restore repeats one with a chance of *k* in 999,000, where *k* pools were used after the backup. With 1,000 on each side, expect one. |

### Files in the data directory

| Path | Content |
|---|---|
| `state-N/cluster` | The disk format (1) and the cluster's ID. A directory of another cluster or a newer format is refused and left as it is. |
| `server-key` | The server's own key, by which it gets the cluster secret again after a revert. |
| `cluster-settings` | A copy of the cluster's settings, for the next start. |
| `state-N/identity`, `marker-*` | The invocation ID and the last token, and a file whose inode and ctime show a copy. A `chown` or a move to another file system counts as a copy, so do those a server at a time, or run `ratchet reopen` afterwards. |
| `state-N/journal/`, `summary` | Changes in checksummed segments of 16 MiB, which are compressed once they are full, and a digest that shortens the start. |
| `state-N/entries/` | The entries and indexes; see storage. |
| `state-N/damage` | A note that keeps damaged files out of service until they are repaired. |
| `tmp-*` | A copy that is being sent or received. |
| `fetched-layers/`, `fetched-seed/` | Files from other servers, which let a catch-up or a copy go on after a restart. They go once the server has caught up. |
| `damaged-TIME` | The last damaged state that a peer's copy has replaced. Delete it when you like. |

### Rotations

Every server must answer, and none may still be joining, or the command changes nothing. `--without SERVER` leaves out one that is
down, or by its address one that is joining. The command writes the new secret into the credentials that it runs with, so it refuses to run on a server that it leaves out.
If a rotation is cut short, both secrets work and the status raises an alarm: run it again.
Of rotations that are run at once, one goes on and the others may be refused.
`ratchet secret show` lists the secrets of each server by number.

It closes only on proof: each rotation signs a notice with the old secret, and servers show the notices
of the last 500 rotations. A secret that 0.4.0 made has none, so a server that missed that rotation only warns.

### Undelete, recover and undo

`--subtree` undoes one tree delete: the one that took the entry, or if the entry is live, the last one below it. People who were deleted by other requests stay deleted.
If the entries were deleted one by one, as `ldapdelete -r` does, the bin cannot know where the mistake began. The command then lists the deletes with their times,
writes nothing and exits 1. Add `--since 2027-01-06T08:30:00Z` to take all deletes from that time on.

It is safe to run the command again: it brings back only what is left of the same tree delete. An entry that had lost its name in a conflict comes back as the loser that it was.

Deletes that were made before every server was upgraded from 0.3.0 are not in the bin.

The command unpacks the backup in `$TMPDIR`, or else `/var/tmp`. If it is killed, the same user's next `recover`, or `export` from files, deletes what it left there. Give entries the names that they have in the backup. Each is
found in the cluster by its `entryUUID`, and only the attributes that differ are written.

The command settles all names and numbers in one plan before it writes. `--dry-run` prints that plan, with the same problems and exit code. It cannot foresee what clients write meanwhile. If the command is ended, run it again.

- **A live entry** keeps its present name. Its password and its locks stay too, unless `--attribute` names them.
  An auxiliary class that its password needs is kept, and one that requires a password which it has lost is left out. Both are reported.
- **A `uidNumber` or `gidNumber`** comes back if it is free, or if its holder gets another from the same command. Entries that hold each other's numbers get theirs in one change, so none is ever shared.
  An entry whose number is taken keeps the one that it has, gets its other values, and is reported.
- **A deleted entry** is undeleted, so it keeps its latest password, locks and memberships. It gets the name that it was deleted under, or else the backup's. If the backup's parent stays deleted, it goes below the entry that has that name now.
  An orphan comes back as an orphan, and a conflict's loser as a loser. An entry stays deleted, and is reported, if it finds no name or no number.
- **An entry that the bin no longer has** is added again with its old `entryUUID`, `objectSid`, password and locks. Its memberships then have to be recovered from its groups.
  It may lack an attribute that its class requires, as an emptied group does. Two commands that add it at once, also in two sites that are cut off, give one entry.
  If another site has undeleted it meanwhile, the added one replaces that.
- **Members, managers and other DN values** are put back under their present names. One whose entry is deleted is left out and
  reported, and the command exits 1. A newer entry of the same name does not get the membership.
  A member that gave no role in the backup is kept if the group still has it, and is otherwise reported too.
  So is a value that named no entry then, once an entry has taken its name.
- **A large group** is written in steps of at most 65,536 members, additions first.
  The server takes groups of 860,000 members for each GiB of its heap, but at least that many and at most 13M.
- **An attribute that was renamed** is found by its OID. If its name and its OID now belong to two attributes, both are left as they are, and reported.
- **An object class** whose name the schema no longer has is found by its OID, and written under its new name.
- **An attribute that the schema lacks** is left as it is, and reported. Recover `cn=schema` to put the backup's definitions back.
- **Values added since the backup** are removed from the attributes that are recovered. Entries added since are left alone.

Other people's later changes stay, and each is listed. Someone who has replaced an attribute has the last word on all its values.
Their changes also win if they arrive during or after the undo, as from a site that is cut off. The exception is an entry that the undo deletes, which is then in the recycle bin.
After a cut, run the undo again. That brings back the changes of that site which the author's own had beaten. You can also run it again with an earlier `--since`.

The two oldest servers of each site keep the history, in `history` within their data directories. They record it in the background, and fetch from each other what they have missed.
`maintain`, `drain` and `status --safe-to-revert` hold a keeper back while the others are still fetching. A small change takes about 50 bytes, so the default size holds about 200 million.

On a small disk the history also takes no more than it leaves free. It can always have a twentieth of the disk.

### Access rules and open connections

- A scope stays with its entry through renames, moves, name conflicts and undeletes, and gives no right over the next holder of the name.
  A read rule also hides another entry that has its scope's present name.
- A scope whose entry is deleted shows as its last name followed by `,cn=deleted`. It gives nothing, and goes on hiding that name.
  If you add the entry anew, and do not undelete it, add the scope to its rules again.
- Only a rule that was written without a scope covers the whole base. Removing a rule's last `ratchetScope` or `ratchetAttribute` gets (19):
  delete the rule, and add the one that you want.
- Two servers can each remove a different value and so leave none. Such a rule gives nothing until you add a value. A read rule that
  is left with attributes and no scope hides them everywhere. An export or a recovery writes the empty list as `ratchetScope: cn=nothing` or `ratchetAttribute: 1.1`.
- A rule or policy whose container was deleted on another server shows under `cn=LostAndFound`, to administrators only. It goes on hiding
  and restricting, and gives nothing. Add it again under `cn=config`, and delete the stray one.
- An attribute that a read rule names must keep its OID and all its names. A change to `cn=schema` that takes one away gets unwillingToPerform (53). A definition with only one name can be deleted.
  If the attribute loses its name all the same, as when another site renames it during a cut, the rule also hides whatever has that definition's OID or other names, but opens none of it.
- `hasSubordinates` and `numSubordinates` count only the entries that the caller can see.
- Whoever sets a password can sign in with it. So the help desk or a subtree administrator can set a member's password only if the rule admits them too,
  or other rules admit them to the same attributes under the same scopes. A rule with a scope counts for that only if it does not admit the member as well.
  They can still lift a lockout. A rule's `self` audience does not stop a reset, so the help desk can read what it shows to the account that they reset.
- Before you rename a subtree that holds a scope, add the scope's new name to the rule. The rename is refused until then, also when `ratchet follow` sends it.
  Afterwards the rule shows only the new name.

The client has to bind again. A delete, a disable, a lockout or an end stops a connection for good, even if it is undone before the next request, or happened in another site.
Writing a lockout that is already over stops none.
Once its password would sign in again, a connection that has had its (50) and goes on without a bind is closed with unavailable (52). A pool then opens a new one.
A connection that sent nothing meanwhile outlasts only a lockout that was never saved.
Set a new password too if an account was taken over.

A console session ends for good, also with the loss of its role, however soon that is undone. To change an application's password without a gap,
add the new one as a second `userPassword` value, move the application over, and delete the old one.

### Checking passwords

A password that the server chooses has 16 characters, or `pwdMinLength` if that is more.

Before it refuses a sign-in, a server catches up with the next site if that is in reach, and checks again if the password
has changed. So a password or an account that was just saved there works at the first try.
A server that holds changes which it cannot show yet, as behind a large write on a slow WAN, answers busy (51) in place of the refusal.

Every refused sign-in takes the same time, whether the name is unknown, the account is locked or the password is wrong:
40 ms, or a little more than the dearest hash that the server has checked in the last ten minutes, up to a second,
plus the wait for the next site.
Many guesses can still show that an account exists: they queue for its hash, or are slowed.

Slow hashes run on one thread a core (16 at most), away from the network threads. Hashes of more than
about 100 ms have threads of their own, so they never hold up the others.

- **A repeat costs no hash.** A server remembers a keyed fingerprint of each check: for 13 hours if the password
  was right, and for one hour if it was wrong. Each new guess still costs a full hash.
- **Clients take turns**, by IP address, and so do the names that one client sends. Clients whose sign-ins mostly fail share
  every second turn. Behind a load balancer, set `balancers` so that the server sees each client's address.
- **When some seconds of work are waiting**, the client with the most waiting gets busy (51).
- **A server that is behind asks its site.** It sends the password and its hash to another server of the site, over their
  mutual TLS. That server answers from its fingerprints or with an idle core. Neither a new password nor a failing client's is sent at all.
  No password goes to another site, except that of a console sign-in at the gate. Set `password-checks = local` if each password must stay on the server
  that received it. Bursts of first sign-ins then wait longer.

When servers write at the same time, or across a partition, every server ends with the same result:

| One server | Another server | Result |
|---|---|---|
| Locks the account for good, or disables it | Locks it out, lifts a lockout or sets a password | It stays barred. |
| Locks it for good, or disables it | Removes such a lock, which it had seen, or enables it | The later write wins. |
| Locks it out | Lifts a lockout, removes a permanent lock, or resets the password | The later write wins. |
| Locks it out | Lets the owner change the password | The lockout runs its time, unless it was not saved yet. |

Wrong passwords count on all servers together. A server tells the others of each new one, and no sign-in waits for that.
So a guesser who asks many servers at once gains the guesses that fit into the time that a message takes, and a site that is cut off counts by itself.
The message holds 32 bits of a salted hash of the wrong password. A server that restarts gets the last five minutes of them from its neighbours.

A guess counts from when it arrives: once enough are being checked to lock the account, later sign-ins wait for them. Different guesses that get busy (51) count too, all but one.
Every server locks the account at once, and one of them saves the lockout. `pwdAccountLockedTime` shows its start, and `ratchetLockoutEnd` its start and end.

A bar is refused where it would do nothing: in a name, in a template for other accounts such as FreeIPA's `cn=ipaConfig`, or in a write that also lifts it.
The attributes that are no views show what was last written to them.

If two servers change one password at the same time, the later change wins, and both passwords stay in the history.

### The audit log

- `operation` is `bind`, `add`, `modify`, `delete`, `tree delete`, `rename`, `password`, `undelete`, `recover`, `follow`, `backup` or `export`, and `result` is the LDAP
  result code. `detail` has the attributes written, the new name, or why a sign-in failed. It is cut at 1,024 characters only if the request was refused.
- The only values recorded are roles, group members and their ends (the first ten of each modification). A bind
  name that is not a DN may be a mistyped password, so the log has its account's DN, or nothing.
- Lines are ASCII with everything else escaped, so nothing that a user sends can start a line or a field.
- A line is in the file before its answer leaves, so a crash of the server loses none. The file is synced every second, so a power cut can lose that second.
  Answers stop waiting for a disk that stalls, and never wait for a pipe. If the file cannot be written the server goes on, and a later `dropped` line counts what was lost.
- The lines of all that was done, without sign-ins and refusals, also go to `NAME.writes`, where no flood pushes them out.
- At 64 MiB each file moves to its name with `.1`, and four old ones are kept.

### The LDAP front end

| Control | OID | Notes |
|---|---|---|
| Sort | 1.2.840.113556.1.4.473 | Works with paging. An attribute without an ordering rule sorts by its equality rule, so `cn` needs no rule to be named. An entry with only tagged values, such as `cn;lang-de`, sorts by those. If the first key is indexed, the first pages come before the rest is sorted. A reversed sort begins with the entries that have no value, so for that its filter must need one, as `(sn=*)` does. An entry whose key changes meanwhile comes once, but perhaps out of order. |
| Tree delete | 1.2.840.113556.1.4.805 | It checks rights to the whole subtree, which then goes at one instant. With over 4,096 entries, the answer also waits until their tombstones are written. If that server fails, another writes them within a minute. Until then a write that needs one of their names gets busy (51), and the change feed reports the deletes bit by bit. |

- A search or compare waits for the updates sent before it.
- Updates of one entry, or of an entry and its ancestor, are made in the order sent, however the names are spelt.
- An update with an assertion on `memberOf`, `manager` or another attribute that holds DNs keeps its place among all updates.
  So are an add, delete or rename and an update that has the name as a value, such as a `member`.
  An update of the schema, the configuration or a `ratchetMemberEnd` keeps its order with all.
- Other updates overlap, up to 512 on a connection, and their answers may come in any order.
- A long search takes turns with the requests behind it, so their answers may come first.
- A bind or StartTLS waits for everything before it.
- A search is not a snapshot. Each entry is as it was when it was sent.

- **The server is frozen more briefly, and cannot prove that the write has no rival.** It first catches up with its site. After a freeze of over about a tenth of a second it needs every site, so the write is refused while one is out of reach. A rival is a change since the freeze began, unless it came earlier on the same connection. After a shorter freeze, only changes of other servers count. It counts if it wrote the same attribute, member or name, or any part of an entry that the write deletes. Two writes that both add values to an attribute, or both delete some, are not rivals, unless they name the same member, or it is `objectClass`, `sshPublicKey` or part of the schema. It also counts if it added, renamed or deleted an entry that the write names, or one above it.
- **A newer write overtakes it while it waits in the server,** as for its turn to hash a password.

A write that is already stamped keeps its stamp. It may still appear, and it loses to any later write.
A request that the network delays looks like a new one, and is made. A client that must be sure can assert the old value.
Writes from the console and from `ratchet` commands follow the same rules.

A server notices a freeze when one of its clocks jumps, or when another server's changes start to come from the future, and logs it.
Keep clocks within a second of each other, or a server may suspect a freeze about once an hour.

Bytes that are not well-formed LDAP get a notice with protocolError (2).
Client libraries give a notice's code to every open request. So the notice of a request's size waits for the answers to earlier updates, and any other has timeLimitExceeded (3) while an update is under way.

A server is overloaded once thousands of searches have been queued for a second, although it kept answering. It then gives busy (51) to searches that have waited
over a quarter of a second, and logs a warning. Send those to another server, or again later. A pause, a slow host or one pipelining connection does not cause this.
Binds, writes and paged searches are not refused for it.

Binds and searches with a few indexed candidates are answered on the network threads. Large results,
unindexed scans, wide filters and large groups run on a separate pool in slices of 2 ms, and the
search that has had the least time goes first. So a flood of scans slows other scans, not sign-ins.
That pool, index building and the admin interface run at a lower priority (nice 10).
Compaction, cache warming and the optimising compiler use only cores that requests leave free, and get half a
second at a time on a saturated server. That takes root or a nice limit of 20, which the systemd unit sets;
otherwise they run at nice 10 too.

There is a network thread for each core. Once more than a few requests have had to wait for the disk, or one has met an entry over 256 KiB, those
threads answer only from the cache until five seconds pass without that. Other requests move to a pool of 64 threads, and so
delay no other connection. Requests on one connection still read one at a time: give a busy application several connections.

Writes to an entry with over 2,048 values, not counting members, are made one after the other on two threads of their own.
One that waits 30 s for its turn, or that the writes of other servers overtake for 10 s, gets busy (51).

A search advances only as fast as its client reads.

| Budget in use | What happens |
|---|---|
| Over a quarter | Each connection has fewer updates in flight. The rest wait their turn. |
| Over half | A large request that is still arriving gets busy (51), and large entries wait to be sent. Connections that have made no progress for a second lose what they hold, the heaviest first. |
| Over three quarters | Large requests get busy (51), and new long searches wait. After a second of this, the heaviest connections lose what they hold even if they are active. |
| All | Long searches end with busy (51). |

### Matching

- Characters that do not show, such as a soft hyphen or a zero-width space, are ignored (RFC 4518), except by `caseExactIA5Match`. A name that differs from another only by these gets entryAlreadyExists (68). If two servers give out such names at once, the earlier one becomes the loser of a name conflict soon after they meet. Imported look-alikes both stay. A DN must still be sent with the ones that its entry has.
- The options are language tags (`cn;lang-de`), `;binary` and your own. An attribute with and without `;binary` is one. Certificates and revocation lists are always sent with it, and other binary values if you ask for it or their first write had it. A write cannot give `member`, `uniqueMember` or `memberUid` a value with an option. One that 0.4.0 stored is plain text: filters find it once the upgraded server has built its indexes, but it gives no `memberOf`, leads no chain on to outer groups and follows no rename.
- An attribute that holds DNs cannot lose its definition, or get one of another kind, while entries have values of it. Nor can it lose a name under which values are stored. Values that name a deleted entry count, and so do those of an entry that can be undeleted. The change gets unwillingToPerform (53), with the name of one such entry.
- In a DN, an attribute that is not built in keeps case if its rule does, so `HTTP/www` and `http/www` can be two Kerberos principals. Under any other rule it is compared as text that ignores case. It must be spelled as the entry was named, though that name is taken under its aliases and its OID too. An RDN with over 256 such spellings gets namingViolation (64). An entry can be given a name of at most 128 levels.
- A DN within a DN, as in `seeAlso=cn=x`, is normalised three levels down, and below that compared as written.
- Text is compared in Unicode's form NFKC, unless it has over 128 combining marks in a row or is full of signs such as ㍿ that stand for whole words. Such text only has its case and spaces normalised.

Two cut-off servers can each accept a definition that clashes with the other's. Every server then prefers the one that sorts first.
If they share only the OID, the other stays in force under a substitute OID. If they share a name, it does not hold.
`ratchet conflicts list` shows its text until you delete one of the two from `cn=schema`.

| Code | Cause |
|---|---|
| undefinedAttributeType (17) | An unknown attribute or option |
| constraintViolation (19) | Several values for a single-valued attribute, or an attribute that only the server sets |
| attributeOrValueExists (20) | A repeated value |
| invalidAttributeSyntax (21) | A malformed value, or an unknown class |
| namingViolation (64) | The value that names the entry is missing |
| objectClassViolation (65) | A required attribute is missing, one is not allowed, or there is not exactly one structural class |
| objectClassModsProhibited (69) | The structural class would change |

### The import

Entries may come in any order. CRLF, a byte-order mark, raw UTF-8, folded lines, base64 and
`:< file:` values are all read. The file may be a `.gz` file or a pipe such as `/dev/stdin`; a pipe
must start with its topmost entry. A file whose password policies or roles come late is read again
once they are found, and a pipe with such entries is refused.

| The file has | The import |
|---|---|
| Active Directory's binary `objectSid` | Keeps it as text, such as `S-1-5-21-…` |
| Values in ranges, such as `member;range=0-1499` | Joins them |
| A name whose value the entry lacks | Adds the value |
| A repeated value | Keeps the first |

### Following an old directory

- An entry is deleted only after the old server has been asked for its `entryUUID`. It is then in the recycle bin, and comes back from there if it shows again.
  One that the account cannot read counts as gone. `cn=admin`, the rules under `cn=config` and the entries that were added in this cluster are left alone.
- A comparison deletes nothing if over a fifth of the entries are gone, or over 10,000, since the account may have lost a right. Up to 20 are always allowed.
  The command says so, and passes on the other changes. Give `--max-deletes N` if they are really gone.
- A member gets its group's roles as in an import, in whichever order the two are copied.
- After a rename or a delete, the `member` and `manager` values that named the entry are made the same as on the old server, with or without its `refint` overlay. If a stand-in attribute named the entry, that takes a whole comparison, so give the import your schema.
- A whole comparison starts after the rename of an entry with children, the rename or delete of one below which a DN value has lain, a changed password policy, or a day. A password that expires on the old server is barred here within seconds.
- An entry that the cluster refuses is listed with the cause, and tried again every five seconds. Its other attributes still arrive, and so does a lock or a new password. For an unknown attribute or class, add its definition,
  and first a read rule if it must stay hidden. A new entry must fit the schema, though an imported one need not.
- Followed entries may share a `uidNumber` or `gidNumber`, as in an import. A number that an entry which was added in this cluster has is refused.
- It keeps no state. After a restart or a lost connection it compares everything again. If it loses its Ratchet server, it goes on only with one that has all its earlier writes.
- A write that its server did not confirm may land later. Until that server has passed it on or is removed, the command goes on copying but is not in step. It then compares everything again. A new run cannot know where an earlier one has left such a write, so it is not in step until every server has answered once, or is removed.
- A group with a `memberURL` stays dynamic. One that has its URL in another attribute is copied with the members that the old server computes, within seconds of any change, and gets the class `extensibleObject` if it needs that. Give it a `memberURL` before the switch to keep it dynamic.
- The password policies that the import made under `cn=config` follow the old server's: their settings, their accounts, and new and deleted ones. Where an old policy asks for no length, the cluster's own stays. So do the policies that you have added, and the groups that you have put in one.
- A password policy that is kept as a subentry counts like any other. Subentries are copied like other entries.
- Each write is in the audit log as `follow`.

### Feeds and read-only servers

OpenLDAP cannot rename an entry to a name that is taken there. So an entry that has ever been renamed may be moved aside, without its password, below a hidden `cn=UUID` entry while its name is cleared.
If the connection ends meanwhile, the next search gets the whole result, which tidies up. Give the database an `entryUUID` index.

A server that is far behind catches up by layers, from which the source has taken the secrets. If those are gone too, it copies the directory again, and serves its old copy meanwhile.
It also makes a new copy when its files are damaged, or when the schema makes an attribute secret.

### Sites

A busy site gathers writes for a moment at its oldest server, which then passes them on. A site of up to three does so only if its WAN is long. In a site of 23 the pause is 1 ms at 400 changes a second, 5 ms at 3,000, and 16 ms at 30,000.

Load, a slow line and a backlog cut no site off. While changes are crossing the line, writes queue for up to 60 s before they get timeLimitExceeded (3). Otherwise that limit is 10 s.
A write also waits for a server of its site that can show it only once earlier changes have crossed, so that reads go on there.

A write of over 8 KB, such as a photo, waits for room on the line before it is made, and gets busy (51) after 60 s. Small writes pass it meanwhile.
So they, and the reads that depend on them, wait for about one large write of each loading server and not for all.

So two regions are joined by a single stream, and no write waits for it. Sites that are equally far apart all link to the oldest.
A new site takes its place within a minute. After that, a link moves only if a round trip changes by over a quarter, and a longer one must last for a minute or two, and for twice as long each further time.
The log of each site's first server has the round trips and each move.

Each site also keeps a connection to its next choice. When a site is lost, the writes of its neighbours wait once, for under a second.

A site is **alone** when no other site has made any progress with its changes for 5 s, and all its servers that hear each other agree on that.
A site is also alone in these cases:

- All other sites are down, or all their disks are full. Remove the servers of a site that is closed for good.
- It reaches another site, but no deputy, and too few voters to name a remote witness there.

A change reaches other sites a few tens of milliseconds after it is saved. So when a password check fails, the server catches up with
the next site once, and checks again if the password has changed. All failed checks share these questions, so a storm of wrong
passwords costs the WAN link one question for each round trip. If the answer takes over 3 s, the sign-in gets busy (51). A site that is alone asks nobody.

### The gate, catching up and the reserve

Any other start must show that it is not out of date. It needs answers from a quorum or a rescue group of its site, not counting suspects. It also waits up to 2 s for its witnesses, the servers that list it, and the voters. Every start first catches up inside its own site, to spare the WAN.

A run takes its name, and a suspect its new invocation ID, when its first link opens. Both include a random number from the peer, because a memory snapshot that is resumed twice can repeat the token and the kernel's randomness. They also include 64 readings of the nanosecond clock, for servers that resume together.

A clone is a suspect at a new address. It joins as a new server with no operator step. For its first ten minutes, older servers avoid making it a witness or a voter, and after an hour of silence it expires: it leaves the topology and is voted out. Silence counts only while a majority of voters and another server of its site serve, so a cut takes no site away. An expired clone of another site may still hold a second copy, so a gate that needs it still waits for it. A clone that is a member never expires. If it returns, it joins as the youngest server.

To re-seed, a server copies a peer's files, appends any changes that only it holds, and switches directories atomically. The files travel as layers do, and a copy that is cut short goes on from the store's files that have arrived. A source sends all its copies and layers on one thread, which yields to clients. A copy of over 1 GB leaves the page cache as it is written.

A client's write waits for everything before it in the journal. So a serving server takes in a backlog a little at a time: as much as it gets confirmed and applied in 25 ms, plus two round trips to its nearest witness. If the backlog would then last over 40 s, it takes at least 4,096 changes at a time, and writes take about twice as long. Reads do not wait for a backlog.

From 100,000 changes, a site heals by layers instead. One server fetches them, and the others join its chain while clients go on. Over a WAN the fetch slows down when the round trip grows by a quarter.
Each server journals the mount once all are ready, so reads and writes wait only for its confirmation and for the store's one step. If the layers are mostly held already and the line proves slow, the site pulls the changes after all.

A server whose parent is silent for 450 ms takes the next older server. It returns to a better parent only once that one has caught up. A WAN link fails over sooner. Servers that are cut off form a tree of their own, with no election.

A server is not silent while the bytes of a large message are arriving. A change of over 256 KiB gets as long to cross the tree as a line of 1 Mbit/s needs, up to 30 s, before a spare link to another site fetches it too.

| Reserve | Size |
|---|---|
| Its share | The cluster divides 1.5M numbers evenly among its servers, in whole pools. That is 6,144 each for 320 servers, and 393,216 each for four. |
| Its recent demand | Enough for 20 to 40 minutes of adds at the rate that it has lately seen. |

Every restart or revert throws a reserve away, so two limits keep restarts from using up the numbers:

- A server that has restarted 8 times in a day keeps no share.
- No server keeps a share while too many of all pools have been claimed. The limit is 5% in a new directory, and grows by 3% for each year of its age, up to half.

A server with no share still claims the pools that its adds need.

### The store

Each server keeps the whole directory in the `entries` folder of its data directory: recent changes in layers, and the rest in RocksDB. The journal beside it is
the only thing that is synced for a write. The store is flushed every 3 to 10 seconds, and after a crash the rest is applied again
from the journal. Sizes and speeds are in performance and scale.

A search reads its cheapest terms first and stops at the first that is selective, so the order of a filter's terms does
not matter. A term that matches much of the directory is checked on the entries instead. With no usable index a search
walks its scope, on as many cores as are free and within the limits given in LDAP.

No read delays a change by more than 0.2 s. A very large entry that changes too often to be read in that time gets busy (51).

| Both sides of a partition… | Result |
|---|---|
| add and delete the same value, in any spelling | The higher stamp wins: the later write, unless one had seen the other. The delete goes by the equality rule that its server had. |
| move two subtrees, so that together they pass 128 levels | The entries can be read, moved, exported and imported. Nothing can be added below them. |

- A value that names no entry stands for the first entry to take that name, and then follows it too. Until then it moves with the entries above it. It keeps its own letter case until that entry is renamed.
  If two sites give out the name at once, the value stays with the earlier entry, which is the conflict's loser.
  A loser that `recover` adds again takes no such value.
- The later of an add and a delete wins even if only one of the two servers had the entry. That holds too if only one of them had the rename that gave the entry its name.

A removed value's stamp is kept, so that a late add cannot bring it back. Older removals take 16 bytes each and are not listed by `ratchet show`.
A removed value that named no entry stays whole until every server has delivered its earlier edits, or the entry has 256 KiB of removed values.
Once an attribute has 8,192, it forgets them as soon as every server has seen them and has delivered its own earlier edits. A server that is away holds that up
until it returns or is removed. With 262,144 remembered, the attribute takes removals but no new value, which gets adminLimitExceeded (11).
A removed server is not waited for. An expired clone whose site has other servers may have been discarded, so it is waited for only until the attribute has 65,536 more removals, or is full.
If either returns after that, its edits of that attribute that are older than the forgotten removals are lost.

| Event | Entries that count as changed |
|---|---|
| A membership edit | The group, not the member |
| A rename, move, delete or undelete | The entry, and each entry with a value that names it or one below it |
| A rename or move of a unit, of an entry that has had children, or of one whose RDN such an entry or over 1,024 deleted ones had, a rename or delete of an entry that over 4,096 others name, or a mount that adds, renames or deletes entries | May also count every other group, and every entry with a `manager` or the like. The next poll scans, unless its filter has another indexed term. |
| A conflict begins or ends | The rivals for the name, or the entry that enters or leaves `cn=LostAndFound`. That and its children also count whenever a parent is renamed or a conflict changes. |
| A mount | Every entry that its layers change, even if the server had the change |
| A re-seed | Every entry that has changed since the import |

A poll scans the directory if more than a quarter of the entries, or two million, have changed since its last visit.

A change goes to a table in memory, without reading its entry. Each flush seals that table into a *layer*: a sorted, checksummed file that never changes.
A read joins the layers with RocksDB, which is called the *base*. A layer follows from its changes alone and carries its own index keys, so any server can read it.

| Step | What happens |
|---|---|
| Merge | Neighbouring layers become one, and values that were replaced are dropped. Older layers are larger, so four hours of a peak take about twenty. |
| Strip | A layer is written again without the values that newer layers replace and the keys of the entries that they delete, so that a server that is behind does not fetch them. |
| Fold | The oldest layers move into the base, and stale index keys go. Reads then pass those layers by. Merging and stripping go on meanwhile. |
| Mount | A server that is behind takes another's layers and shows them all at one instant. A crash keeps all of them or none. |
| Drop | A folded layer is kept for other servers for 14 days, while such layers take less room than the base's entries, or than 256 MB. They go sooner if the disk has less free than they take. |

Folding waits while more than 500 changes a second arrive, for up to two million changes and one more for every ten entries. Above 8,000 a second it waits for one more for every entry.
It then folds two changes for each that clients write, as far as the cores and the disk allow.

A mount checks each layer's names against the server's own as that layer arrives, so it finds the same conflicts as single changes would.
It takes the entries that it changes out of the cache, or empties the cache if they are over two million.
If the layers lack an index that this server has, searches scan until it is built again.

A backlog that comes as single changes is made into layers on all cores, and mounted. So is a change with over 32,768 parts, such as the members of one request.

## Memory and disk

`cache-size` bounds the store's memory, which lies outside the Java heap and is taken only as it is needed: about
three quarters for entries and index terms, and the rest for RocksDB's blocks and write buffers. RocksDB's file indexes
add about 6 bytes an entry. An entry of 660 bytes takes about 1 KB of cache with its terms. Terms get about 100 bytes an entry, and at most half. Once the server serves, it loads those of `uid` in the background,
and entries too where the cache can hold a good part of them. It asks for transparent huge pages,
which make searches faster, so leave `/sys/kernel/mm/transparent_hugepage/enabled` at `madvise` or `always`.

A larger directory relies on the operating system's page cache, and a server that starts fills that ahead of its clients. In a long
catch-up, it reads the index of `uid` and the entries that are asked for most at another server of its site. Once it serves, it
reads names and entries in order, into the memory that the heap and `cache-size` leave. Files are compressed and the store's cache
is not, so if sign-ins are spread evenly over a large directory, leave most of the memory to the page cache.

A group's members are references, so listing one reads each member's entry. Where the cache is too small for the entries
but has 50 bytes for each, a client that lists many members is served from a compact table of names in it.

Above about 10M entries the files are compressed harder. That saves a quarter of the entries' space, and adds about
8 µs to a read that misses the cache. Such a store also opens its files only as they are needed, so that it starts sooner.

While the server serves, flushes and compaction write at most 96 MB/s. Writes of 32 KiB or more, such as photos, take turns at 20 MB/s, counting those from other servers. Small writes pass them.

A backlog that arrives while the server serves takes the entries that it changes out of the cache. The rest of the cache stays.
A batch of writes keeps about 8 MiB of the entries that it changes in the cache, and takes the others out.

A deleted entry's tombstone keeps its values, password hashes included, its memberships, and who deleted it and when. No client can read it,
but it is in the data files and in backups until it is purged after `tombstone-lifetime`.
A server purges only what has expired by its own clock and by those of the voters and its links, and only after every server has sent it any undelete. For a server that is away it waits one more lifetime.
It asks about once a day, and purges nothing while it is alone.
An undelete carries its entry, so it also takes effect on a server that has purged the tombstone. A large group's members reach such a server in the changes that follow.
That server also asks the others for edits that the undelete had not seen, and has them about a minute later. A purge leaves the stamps of the deletes, and each membership as two IDs and a stamp.
The RDNs that an entry has had are kept for good, at about 150 bytes each before compression. A substring index keeps about a byte for each character
of a replaced or deleted value, and is rebuilt in the background once those values outnumber the entries.

### Capping a benchmark's link and disk by hand

`--under` starts the reverted server through a script, such as one that caps its disk. To cap the link, run the trial in a
network namespace of its own. All servers and clients then share that one link.

```sh
sudo unshare --net sh -c 'ip link set lo up && tc qdisc add dev lo root tbf rate 1gbit burst 1m latency 5ms &&
  ratchet bench revert --entries 1000000 --backlog 5000000 --seconds 1 --reads 10000 --cold \
    --under ./cap-disk'
```

Here `cap-disk` is a script that ends by running its arguments in its own process:

```sh
#!/bin/sh
exec systemd-run --scope -p 'IOReadBandwidthMax=/tmp 250M' -p 'IOWriteBandwidthMax=/tmp 250M' "$@"
```
