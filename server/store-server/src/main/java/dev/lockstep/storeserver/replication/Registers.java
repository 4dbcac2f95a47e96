package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;

/** Linearizable access to every key. Everything that it returns is durable. */
interface Registers {
  ObjectVersion readVersion(ByteString key);

  /** Returns whether the precondition held. The caller runs one write per key at a time. */
  boolean applyWrite(Write write) throws IOException;

  /** Returns the current version of each key from {@code startKey} on, tombstones included. */
  MergedPages scanEntries(ByteString prefix, ByteString startKey, int limit);
}
