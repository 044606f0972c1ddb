# Keys follow their password, and codes their token

## A losing reset's NT hash

Conflicts are settled attribute by attribute. A reset that wrote no NT hash therefore left that of a concurrent, losing reset.

| Option | Verdict |
|---|---|
| Withhold a key that is older than the password. | No. Data of earlier releases and from `follow` can hold good keys that were written first. |
| Write the key only while some policy asks for one. | No. The policy can be set on the other side of the cut. |
| Every reset writes every key, if only to remove it. | Taken. |

It costs one empty, stamped attribute for each kind of key that the schema has, in each account that is reset. The history leaves those edits out, or `undo` would list each of them.

## A key that is sent before its hashed password

Ratchet cannot tell whether an NT hash belongs to a hashed password. Some tools send the key first, and others second, so "key, then password" may be one change or the halves of two.
Keeping every key that is newer than the last password would let an old password work on wifi after a later reset. Only time tells the two apart, so a key stays if it was written by itself in the minute before.
It is then written again with the password, and so cannot outlive the next one.

The minute alone was wrong: a tool that sends the key second left the old password on wifi if a reset came within that minute. So a key between two passwords now belongs to the nearer one.
Gaps of under a second are not compared, since they measure the disk and not the tool. What remains: a hashed reset keeps the old key if it follows it within a second, or sooner than that key followed its own password.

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
