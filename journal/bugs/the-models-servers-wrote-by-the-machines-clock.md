# The model's servers wrote by the machine's clock

**Found by.** `DirectoryModelTest`, whose seeds 16, 20 and 44 failed in about half of all runs. Each failure was about one line, a `ratchetMemberEnd` that had come.

**Wrong guesses.** We first took it for a bug of `recover`, and listed it as one. Then we blamed the patience that each server draws, and gave the model's own `MemberExpiry` a fixed one. That only moved the failure to another seed.
The third guess was that the model did not wait for the expiry's writes. It did not, but that was the smaller half.

**Cause.** `Security` starts a `MemberExpiry` of its own, every 100 ms of real time and with a drawn patience. So each of the model's servers had a second one, which saved the coming of an end at whatever step the machine's load chose.
Once that timer was stopped, and each style chose which servers do their chores at each step, all three failures came every time. They were two mistakes of the model:

- It compared straight after `recover`. An end that came while its member or group was deleted gives no membership, but its value shows until a server has saved that it came. The manual allows seconds for that, and every other step already ran the chores first.
- It demanded that servers with the same *requests* show the same. If a member is deleted just after its end, the value shows only if no server had saved the end's coming first. Both outcomes replicate alike, and no request decides between them.

**Fix.** The model's servers repeat nothing by the machine's clock, and it waits for their chores' writes. Servers with the same *changes*, their own included, must agree in every line, which is a new check. Servers with the same requests must agree in all but the ends that have come for deleted members.

We could instead have let a server save the end of a deleted member too. The history would then say that someone left a group while deleted, and `undo` would try to put them back. A value that names no member does less harm.

**Test.** The histories `an-end-comes-as-its-member-is-deleted` and `recover-brings-back-…`. No seed is skipped.
