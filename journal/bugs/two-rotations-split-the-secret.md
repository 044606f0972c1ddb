# Two rotations at once split the secret

**Found by.** A model, in testing the operator's tools on unchanged 0.4.0 servers.

**How it showed.** `secret rotate` ran on two hosts at once. The servers ended with two secrets of one number, and every rerun was refused.

**Cause.** Each command wrote its own host's file first and then every server's, and nothing chose between them.

**Fix.** Every step goes first to the server with the lowest address, which puts a secret to use only if it is the one staged there.
No server gives up a staged secret for an earlier one. The operator's own file is written last.

**Test.** `KeyringFileTest.ofTwoRotationsAtOnceOnlyTheOneThatIsStagedGoesOn` forces the order, and
`TrustTest.rotationsAtOnceLeaveEveryServerWithOneSecret` runs the commands.
