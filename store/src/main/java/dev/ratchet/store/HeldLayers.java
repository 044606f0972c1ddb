package dev.ratchet.store;

import java.util.List;

/** Layers in the journal's order, whose files stay until this is closed. */
public record HeldLayers(List<Layer> layers) implements AutoCloseable {
  @Override
  public void close() {
    layers.forEach(Layer::release);
  }
}
