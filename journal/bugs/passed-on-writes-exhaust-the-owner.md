# Other servers' conditional writes exhausted the owner's heap

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** 750 connections to three servers pipelined modifies of 15 KB with assertions. The owner had no client of its own, and ran out of its 512 MB.

**Cause.** Each sender kept its clients within its own budget, and nothing bounded their sum. The owner counted a request only after its wave, and never refused a small one. The source of read-only servers did the same.

**Fix.** Writes that are passed on share a quarter of `ClientMemory`, from their arrival until their answer. The rest get busy (51) at once, on the thread that read them.
A window at each sender was rejected on paper: 320 windows add up to any heap, and a sender of 0.8.0 would have none.

**Test.** `PassedOnMemoryTest`

**Cost.** A server with 512 MB holds about 650 such writes of 15 KB at once, or 9,000 small ones. Nothing new is sent.
