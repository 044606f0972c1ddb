# Repairing from a damaged store's layers

A journal has only a mount for changes that came as layers. If no peer has them, they are in the damaged store's layer files alone.

Appending the journal's own mount was rejected, since its files may have been merged with later ones. The first attempt asked the damaged store for its usual offer.
That passed in the simulator and failed on real servers: the flipped bit lay in the table with the list of layers, so the store did not open.

Now the files are found by listing the directory, and each is verified. Their heads say what they hold, and the journal gives the counts and the control records.
They are used only if they bring the copy to exactly one point of the journal, and all the rest of the journal can follow, since a layer may leave out values that later changes beat.
Files that were still incoming are left out, because their mount may never have been journaled.
