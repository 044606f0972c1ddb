# A sign-in need not wait for its groups' other members

**Problem.** In a site of 23 on separate machines, with evenly chosen keys among 5M entries, sign-in p99 was 146 ms and a bare round trip's 12. The slow-request log blamed the site's round.
About 200 changes were in flight, so hardly any user was among them.

A sign-in's third request lists the user's groups. It read each group, and so depended on the group's last change. A large group always has someone joining.

| Option | Verdict |
|---|---|
| Remember the last change of each attribute of each entry. | Not built. Rights, views and dynamic groups read attributes that the request does not name, so every one of them would have to report its reads. |
| Answer from the state that the whole site shows. | Not built. The store keeps one version of an entry. |
| Remember an entry's last change a second time, without edits of members. A search uses that if its filter and its list can show no other member and no date. | Chosen. It costs 1 MB. |

Such a search reads the member that it names, and so still waits if that member has joined or left any group. The list of what is safe is a closed one: any other kind of term waits as before.

**What it does not change.** With Zipf keys the busiest users' own entries are always in flight, and their reads wait.
The benchmark's `lookups` also include one read for each write, of keys that are being written. That is a sixth of them, so their p99 is a round's, whatever the keys.
