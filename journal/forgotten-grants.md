# Two limits that we could not lift

**Status:** replaced by [Voters that are lost, removed or forgetful](lost-voters.md).

Neither was built; these are the arguments.

## Numbers after a revert that nothing detects

Of three voters, one is away, one is reverted under its old token, and the third, which knows its grants, goes away as the first returns. The two that are left see exactly what they would see after a plain restart.

| Option | Why not |
|---|---|
| A restarted voter grants nothing until a majority of the others has answered | With one of three servers down, a plain restart would stop adds on that server. |
| Draw neighbouring pools from one random start | Fewer histories repeat a number, but each repeats more. The expected count is the same. |
| Draw from the whole space | A whole restore could no longer skip what was claimed after its backup. |
| Give each server a stripe of the window | It separates different servers, but needs slots that the forgetful voters would have to grant. A server's repeats of its own draws become likelier. |

## A lost site that had the majority of voters

The site is reverted to a time before its only outside voter was replaced, and only that old voter answers. Every server in reach is then as it was at the snapshot, when the site had to open.
The only cure is never to replace that voter without an operator. The site would meanwhile save in one site only, which puts more writes at risk than the late arrival that it prevents.
