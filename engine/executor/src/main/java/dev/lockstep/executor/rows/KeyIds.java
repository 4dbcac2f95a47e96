package dev.lockstep.executor.rows;

import dev.lockstep.scan.vector.Batch;

/** Distinct keys, numbered from 0. Threads may share it while it gets no further keys. */
public interface KeyIds {
  /** The id of a key that is not among them. */
  int ABSENT = -1;

  /** The buffers of one thread that looks up keys. */
  interface Lookup {
    /**
     * Returns the id of each row or {@link #ABSENT}. The caller may modify it until the next call.
     */
    int[] findKeys(Batch batch);
  }

  int getSize();

  /** Returns the keys in the order of their ids. */
  Batch getKeys();

  Lookup createLookup();
}
