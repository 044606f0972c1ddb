# One definition of "barred", and one of "secret"

By 0.6.0, seven places each had their own list of what keeps an account from signing in. Each new feature had copied the list of its day. Models that tested real servers found over a dozen bugs in the gaps.

## The design

One yes or no will not do, because the callers differ for good reasons. The end of the logon hours refuses a new bind, but does not end an open connection. An expired password stops a KDC, but not a certificate. Wifi asks for no code.

So there are two enums. `Bar` has every reason, each decided in one line. `Way` has every way in, each with the bars that close it, so the differences lie side by side on one screen.
`undo` and `recover` compare two sets of values and not one account, so they share `BarAttributes`. `BarTableTest` runs each bar against each user.

A copy hears of writes and not of the time. So the feed, the export and the passwords of a read-only server ask `staysClosed`: is there a bar that only a write can lift?

## Options

| Question | Taken | Left, and why |
|---|---|---|
| A token's entry is deleted | The value shows below `cn=deleted`. | Reading the stored value in the check. That mends the bind alone: exports, `recover` and the operator still see no token. |
| `logonHours` has no definition, on a read-only server | The copy gets it anyway. | Withholding the password leaves certificates and proxies open. A built-in definition changes what imports hide. |
| A lockout that will end, in a feed | The hash stays, with the lockout's end. | Withholding it needs the entry sent again at the end. No index finds entries by such times, so each pass would scan the result. |
| An account with a TOTP token, in an export for OpenLDAP | Locked, with its hash. | Leaving it open lets the password in wherever the `otp` overlay is missing. Dropping the hash cannot be undone. |
| Which principals are never dormant | Those with a `/`, unless the entry is a person's. | All without a password: that spares people whom `kadmin` made. |
| An active person joins a policy with an idle limit | Once any policy has a limit, every account's sign-ins are recorded. | Counting from the membership's stamp: a job that adds members again would wake every dormant account. |
| `kinit` and wifi as signs of life | Not counted. | A read of a key comes before the password is checked, so any stranger could keep an account awake. |

## Wrong guesses

- We first took flag 2 of `userAccountControl` for a bar in `undo`. An existing test failed: the stored value never has that flag, so every old value looked like an enable. `recover` compares shown values, and does need it.
- We took "no password can match" to mean that the hash cannot be parsed. The table failed on its first run: `{CRYPT}!$6$…` parses, and is refused only in the check. `StoredPassword.canMatch` now says it for both.
- Counting an undefined attribute as a secret would have made `undo` erase its value, as it does a password. It now voids only what is a secret by its name or supertype.

## What it costs

- The feed of a password reader or a key reader sends the whole result after a change to a policy on codes, expiry or idle time, or to a group under one.
- With an idle limit in any policy, each account that signs in causes one write in a tenth of the shortest limit, and at least one a week.
- No format changed. We did not measure speed. A bind makes the same checks as before.

## What is left

- A read-only server that lacks an account's hash cannot see that it is locked with `!` or was deleted, so a proxy can read as that account there.
