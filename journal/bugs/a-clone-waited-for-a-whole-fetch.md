# A clone waited for another's whole fetch

**Found by** a model, in a trial of 30 clones on separate machines. Four began to fetch after 18 s.

**Cause.** A clone joined a chain only when none of its site's servers was due to be asked again. Where one round of refusals took over 200 ms, one always was.

**Fix.** A source that was found taken comes after every chain. A server at its gate that lacks little waited in the same way, and is now supplied beside the long fetch. See [Filling the link](../filling-the-link.md#clones-that-waited).

**Tests.** `ManyClonesTest` and `StaggeredRejoinTest`.
