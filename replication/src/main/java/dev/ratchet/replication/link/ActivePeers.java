package dev.ratchet.replication.link;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The peers that a turn has to look at. Most links carry only pulses and leases, and a voter can
 * have hundreds of those.
 */
final class ActivePeers {
  private final BitSet places = new BitSet();
  private List<Peer> all = List.of();
  private List<Peer> list = List.of();
  private boolean listIsCurrent;

  /** A peer has come or gone, which can change any other's duty. */
  void reset(List<Peer> peers) {
    all = peers;
    for (int place = 0; place < all.size(); place++) {
      all.get(place).place = place;
    }
    places.clear();
    addAll();
  }

  void addAll() {
    places.set(0, all.size());
    listIsCurrent = false;
  }

  void add(Peer peer) {
    if (!places.get(peer.place)) {
      places.set(peer.place);
      listIsCurrent = false;
    }
  }

  void dropThoseAtRest() {
    for (Peer peer : list()) {
      if (peer.isAtRest()) {
        places.clear(peer.place);
        listIsCurrent = false;
      }
    }
  }

  List<Peer> list() {
    if (!listIsCurrent) {
      listIsCurrent = true;
      list = new ArrayList<>(places.cardinality());
      for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
        list.add(all.get(place));
      }
    }
    return list;
  }
}
