package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Register;
import java.io.IOException;
import java.util.List;

/** The keys of a single-member store. It needs neither ballots nor tombstones. */
final class UnreplicatedRegisters implements Registers {
  private static final int SHARD_INDEX = 0;

  private final Disk disk;

  UnreplicatedRegisters(Disk disk) {
    this.disk = disk;
  }

  @Override
  public ObjectVersion readVersion(ByteString key) {
    return disk.getRegister(SHARD_INDEX, key).getVersion();
  }

  @Override
  public boolean applyWrite(Write write) throws IOException {
    Register current = disk.getRegister(SHARD_INDEX, write.key());
    if (!write.precondition().test(current.getVersion())) {
      return false;
    }
    Register next =
        write.version().getExists()
            ? Register.newBuilder().setVersion(write.version()).build()
            : Register.getDefaultInstance();
    disk.replaceRegister(SHARD_INDEX, write.key(), current, next, write.content());
    return true;
  }

  @Override
  public MergedPages scanEntries(ByteString prefix, ByteString startKey, int limit) {
    return MergedPages.merge(List.of(disk.scanRegisters(SHARD_INDEX, prefix, startKey, limit)));
  }
}
