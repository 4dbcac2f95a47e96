package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;
import java.util.List;

/** Linearizable access to the keys of one shard. Everything that it returns is durable. */
interface Shard {
  ObjectVersion readVersion(ByteString key);

  /** Returns whether the precondition held. The caller runs one write per key at a time. */
  boolean applyWrite(Write write) throws IOException;

  /** Returns current versions from {@code startKey} on, tombstones included. */
  EntryPage scanEntries(ByteString prefix, ByteString startKey, int limit);

  /** Returns the members that hold the content. */
  List<Member> getMembers();
}
