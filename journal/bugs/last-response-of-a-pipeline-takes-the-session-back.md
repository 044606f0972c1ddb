# A pipeline's last response took the session back

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A client pipelined a write and a search with an unknown critical control. The refusal carried the token from before the write, so another site answered with the old value.

**Cause.** A request that was refused before its token had been looked at always got that token back.

**Fix.** The token is looked at when the answer is written. It comes back only if the server does not show it.

**Test.** `AnswerOrderTest.anEarlyRefusalsTokenIncludesTheWriteBeforeIt`.
