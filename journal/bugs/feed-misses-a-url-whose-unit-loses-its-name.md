# The feed missed a URL whose unit lost its name

**Found by** the model of the directory.

**How it shows.** The unit that a `memberURL` names is deleted, and two sites each add one of that name. The URL follows the first, which loses the conflict. A search shows the URL with the marked name, and a consumer of the feed keeps the old one.

**Cause.** The feed looked at dynamic groups only after a rename or a delete. A conflict changes a name with neither.

**Fix.** It lists them also when any entry has won or lost a conflict since the cookie.

**Test.** The history of this name.
