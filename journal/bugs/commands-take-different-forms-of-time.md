# Commands took different forms of ISO 8601

**Found by** a tester, with the real commands.

**How it showed.** `deleted` refused the output of `date -Iminutes`, which `history` took. Both refused that of `date -Ins`, and the form in the archive's own file names.

**Cause.** There were two parsers, each for one profile of the standard.

**Fix.** `Times.ofIso` reads the extended and the basic form, for all commands. A time without a zone is still refused.

**Test.** `IsoTimesTest`
