# Who may change how an account signs in

0.6.0 guarded passwords, tokens, names and principals with four checks, each with its own idea of whom to protect.
Now `Guarded` says whose password a caller may not reset, and `SignInWrites` says which accounts a write reaches. No write may reach a guarded one.

| A write reaches | By |
|---|---|
| Its own entry | A secret, a second factor, or a name that a certificate rule or a ticket goes by. |
| An account that has a name | Giving that name to another entry, or undeleting one that has it, since neither then signs in by it. |
| A token's users | Editing, adding, deleting or renaming the token or its parameters, or renaming an entry above them. |
| Those who join or leave a policy's group, to any depth | Editing members or their ends, deleting the group, or taking a name that it lists. |

## Options

- **Guard only role holders.** That would have passed the tests about administrators, and changed less for delegates. But a group's owner could still take a doctor's second factor, and an editor her account.
- **Refuse an editor's rule that names such an attribute.** The certificate rule may come later, or from another site.
- **Guard principals only with a `ratchetKerberosStash`.** A KDC can read its principals here without one.

## Costs

- An owner or editor of a policy's group, and an administrator of a unit of tokens, now also need `help-desk` over the accounts.
- `krbPrincipalName` is unique whenever the schema has it, so writing it is a conditional write.
- A delegate's write of a token searches for all entries with `oathTOTPToken` or `oathTOTPParams`. An equality search would miss other spellings, as the attribute may be text. Without indexes that reads the whole directory. It was not measured on a large one.

## Not covered

Renaming a unit can still move an *account* below it to a name that a stricter policy's group lists. That gives no right, and the same delegate may disable the account.
