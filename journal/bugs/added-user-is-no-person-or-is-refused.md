# An added user was no person, or was refused

**Found by** a model, by comparing real servers with Samba.

**How it showed.** With the class `user` alone, `(objectClass=person)` missed the account. With the whole chain of classes and no `sn`, the add got 65.

**Cause.** The supplied `user`, `computer` and `contact` are auxiliary classes below `top`, so that they fit beside any structural class.

**Fix.** A filter on `person` or `organizationalPerson` also finds them, and an entry with one of them needs no `sn`.

**Test.** `DomainEntriesTest.aUserIsAPersonAndNeedsNoSurname`.
