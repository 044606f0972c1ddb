# A pipelined password escaped its group's policy

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job added a person to a group and set her password without waiting. A password that the group's policy forbids was saved.

**Cause.** The two write different entries, so the pipeline did not order them.

**Fix.** A change of password stays in order with every update that may change a membership. It costs a pipeline that alternates between the two its overlap.

**Test.** `FootprintTest`.
