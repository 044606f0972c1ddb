# A restarted mate let a site save alone early

**Found by** a model, running random seeds in the simulator, and then shown on real servers.

**How it showed.** In seed 20077772 of 0.6.0, a server was cut off from everyone while its mate saved in two sites. The mate restarted, the two met, and they saved alone at once.

**Cause.** The first server took its own isolation for the other sites' silence. The mate could not object from its gate, and then took the first one's word.

**Fix.** A server that meets its site again waits 5 s, unless every mate that it hears is silent too, those at their gates included. A new run takes a mate's word in its first 5 s only if its disk says that it was saving alone, or the site refuses writes in a cut. So a server that was down when a cut began takes up to 5 s longer to open during it.

Seeds 20071946 and 20093880 were the checker's mistake. A lesser fault had stopped the site's changes shortly before the cut, and `Troubles` counted only from the cut. It now counts from the site's oldest change that had not crossed, but never from before that fault or the last change that did cross. A first version went by those two alone, and so excused an idle site. With that one on the code of 0.6.0, the two seeds passed and 20077772 still failed.

**Test.** `LostMatesHistoriesTest.aServerThatWasApartFromItsSiteCountsNoneOfThatTimeAsSilence`.
