# A restart of the source makes a backlog cross the WAN again

**Found by** a model that tested 0.8.0 on real servers.

**How it shows.** When four fifths of a backlog of 100 MB have crossed a line of 20 Mbit/s, the server that sends it crashes and starts again. All that had arrived is given up. The line carried 180 MB, and the heal took 75 s where the line needs 42.

**Cause,** from reading the code. `LayerFetch.fail` ends the fetch, and `CatchUpPlanner.rank` picks a source afresh. `LayerTransfer` knows files only by name, and another server's layers are other files. The layers that are already whole are not mounted, and nothing prefers the first source once it is back.

**Open.** No fix was built.

**Test.** None yet.
