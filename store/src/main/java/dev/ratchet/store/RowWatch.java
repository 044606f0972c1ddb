package dev.ratchet.store;

/** Hears of each entry that the calling thread asks the store for, whether it is live or not. */
public interface RowWatch {
  ScopedValue<RowWatch> CURRENT = ScopedValue.newInstance();

  RowWatch NONE = _ -> {};

  /** Called after the record has been read. */
  void read(long id);
}
