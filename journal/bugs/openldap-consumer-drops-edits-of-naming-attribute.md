# An OpenLDAP consumer dropped edits of the naming attribute

**Found by** a model, testing the feed with a real slapd. Another model found the crash, with random edits and renames.

**How it showed.** A second `cn` of an entry that had once been renamed never reached the consumer. Random edits of `cn` and `uid` along with renames also ended slapd 2.5.13 with a segmentation fault.

**Cause.** An entry that may have moved is sent as two renames, to clear its name. OpenLDAP takes an edit of the naming attribute during a rename for a part of the rename. The first guess, the translation of odd names, was wrong.

**Fix.** Both renames carry only the values that name the entry. One more message then brings the whole entry, under the name that it has by then.

**Test.** `OpenLdapConsumerTest.namingValuesAreEditedAlongWithRenames`. Two runs of 12 random rounds on 40 entries, one with translated names, ended each round with equal copies.

**Cost.** One more message for each cleared name. Those two runs also had 30 and 11 failures with (16), each of which OpenLDAP got past at its next retry. By its source, it deletes a value of the old RDN twice if that RDN has several parts, or an escaped or differently spelled value. We cannot know the old RDN.
