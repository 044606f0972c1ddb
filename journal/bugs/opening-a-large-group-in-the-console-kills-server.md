# Opening a large group's page ended the server

**Found by** a model, loading a server that had the least heap, 512 MB, with large data.

**How it showed.** Six loads of the console page of a group with 400,000 members, a second apart, ran the server out of memory. 0.4.0 survived them.

**Cause.** Each request listed and sorted the stamp and name of every member to show 200 of them, and listed the members to count them. The admin port runs 64 requests at once.

**Fix.** Stamps are visited, and only the latest 200 are kept. One request at a time lists values, so a page can wait for another that shows a large group. The check of a late delete keeps each distinct stamp once.

**Test.** `BrowserTest`.
