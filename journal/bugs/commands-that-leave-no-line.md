# Commands that leave no line

**Found by** a model that read the manual and the code, and showed it on real servers.

A malformed header made a drain answer 400 and leave no line, though it took effect. A GET drained a read-only server with none. Padding pushed a request's parameters out of its line.

**Cause.** The line was made after the change, from text that could fail to decode, and was cut at 256 characters. A read-only server was told only the path.

**Fix.** A `command-begun` line is written before the change, with the whole request. Only the listed methods and paths are passed to a read-only server.

**Test.** `PersonsTest.noHeaderHidesACommandAndNoStatusNamesAHiddenPerson` and `RouteTableTest`.
