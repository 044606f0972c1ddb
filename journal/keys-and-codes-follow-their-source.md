# Keys follow their password, and codes their token

## A losing reset's NT hash

Conflicts are settled attribute by attribute. A reset that wrote no NT hash therefore left that of a concurrent, losing reset.

| Option | Verdict |
|---|---|
| Withhold a key that is older than the password. | No. Data of earlier releases and from `follow` can hold good keys that were written first. |
| Write the key only while some policy asks for one. | No. The policy can be set on the other side of the cut. |
| Every reset writes every key, if only to remove it. | Taken. |

It costs one empty, stamped attribute for each kind of key that the schema has, in each account that is reset. The history leaves those edits out, or `undo` would list each of them.

Two more shapes came later. Deleting the older of two passwords wrote no key, and could beat a reset, whose key then stayed. Such a write now restates the keys.
That makes its author their last writer, so `undo` removes the keys whenever it voids the newest password, whoever wrote them.

A Kerberos key was left alone if the account had no principal at that moment, or Ratchet had no master key. It is now removed. Refusing the reset was the other option, but the thief's LDAP password would then stay too.
Only a first sign-in keeps it, since that learns a password and changes none. The cost falls on a site that keeps separate Kerberos passwords in its people's entries: a reset now ends both.

## A key that is sent before its hashed password

Ratchet cannot tell whether an NT hash belongs to a hashed password. Some tools send the key first, and others second, so "key, then password" may be one change or the halves of two.

| Rule | Verdict |
|---|---|
| Keep a key that is newer than the last password. | No. After a tool that sends the key second, the old password outlives the next reset. |
| Keep one that is under a minute old. | Tried. The same, for a minute. |
| Give a key to the nearer of its two passwords. | Tried. Gaps of under a second measure the disk and not the tool, so a quick reset by someone else still kept the old key. |
| Keep one that the same connection wrote. | Not enough. A pool's connection that sends password, key, password would keep the old key, even months later. |
| Pair the halves on each connection. | Taken. |

A key that follows its connection's hashed password belongs to that. Any other waits for that connection's next password, and is then written again with it. A half waits for a minute, which also bounds the memory.
Whatever is in doubt is removed, which stops wifi until the next change and lets nobody in. So it goes where the two requests reach the writer by different ways: through a read-only server, or when only one is conditional.

What remains: a connection writes a key for the present password with no hashed password before it, and resets that account by a hash within the minute. No server can tell that from a tool that sends the key first.

## The NT hashes of those who hold a role

A new setting would have been a second way to give a right. A `key-reader` rule with the account itself as its scope already says exactly that, and only administrators write rules.
Kerberos keys stay readable, since they are encrypted with a master key that a key reader does not get.

## Codes

Uses are saved in the token's entry once the cluster has format 5. Servers of format 4 look only in the account, so until then a shared token's code works once for each account. Both places are always read.
Saving a use only in the token let it vanish when a tool deleted the token and added it again. So it is then saved in the account too, which costs a second conditional write, and can list one replay under both entries.

A drift counts only if it is no older than the secret. Trying both times instead would double a guesser's chances. A tool that writes the same secret again must write the drift with it.

A use holds a step number without its period, and OpenLDAP's `oathTOTPLastTimeStep` does too. Adding the period to new values would not have mended those that exist.
But a step is the time divided by a period of under 10,000 s, so steps of two periods differ by more than a ten-thousandth. A use that far ahead is ignored, and forgotten first.
For one period that distance is about two days. So if the cluster's time goes back by more than that, uses from before no longer block all earlier codes.
