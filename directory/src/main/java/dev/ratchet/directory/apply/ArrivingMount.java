package dev.ratchet.directory.apply;

import dev.ratchet.directory.apply.LayerExchange.Incoming;
import dev.ratchet.store.LayerFolder;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives a mount its layers in their order, as their files become whole. For one thread. */
final class ArrivingMount {
  final List<Incoming> all;
  final Mount mount;
  private final LayerFolder folder;
  private final Set<Incoming> whole = new HashSet<>();
  private int given;

  ArrivingMount(List<Incoming> all, Mount mount, LayerFolder folder) {
    this.all = List.copyOf(all);
    this.mount = mount;
    this.folder = folder;
  }

  void add(Collection<Incoming> layers) {
    whole.addAll(layers);
    for (; given < all.size() && whole.contains(all.get(given)); given++) {
      mount.add(folder.adopt(all.get(given).name(), all.get(given).crc()));
    }
  }
}
