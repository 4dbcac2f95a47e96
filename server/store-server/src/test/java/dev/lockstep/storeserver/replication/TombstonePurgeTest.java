package dev.lockstep.storeserver.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TombstonePurgeTest {
  /** Three members have a single shard. */
  private static final int MEMBER_COUNT = 3;

  private static final int KEY_COUNT = 20;

  @TempDir private Path directory;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/store-tombstones-never-purged.md",
      withExceptions = AssertionError.class)
  void purgesTombstonesThatAllReplicasHold() throws IOException {
    try (FaultyNetwork network = new FaultyNetwork(directory, MEMBER_COUNT, 1)) {
      Keyspace keyspace = network.getMember(0).getKeyspace();
      for (int index = 0; index < KEY_COUNT; index++) {
        ByteString key = ByteString.copyFromUtf8("key-" + index);
        Verify.verify(keyspace.applyWrite(createPut(key)));
        Verify.verify(keyspace.applyWrite(Write.createDelete(key)));
      }
      // After its catch-up, a member holds every delete.
      for (int index = 0; index < MEMBER_COUNT; index++) {
        network.stopMember(index);
        network.startMember(index);
        network.waitUntilCaughtUp();
      }

      assertThat(countIndexEntries(network.getMember(0))).isZero();
    }
  }

  private static Write createPut(ByteString key) {
    ObjectVersion version =
        ObjectVersion.newBuilder()
            .setId(ContentFiles.generateId())
            .setExists(true)
            .setSize(key.size())
            .setEtagBytes(key)
            .build();
    return new Write(key, version, new StagedContent.Inline(key), _ -> true);
  }

  private static int countIndexEntries(LocalMember member) throws IOException {
    ReplicaResponse response =
        member.sendRequest(
            ReplicaRequest.newBuilder()
                .setScan(ReplicaRequest.Scan.newBuilder().setLimit(KEY_COUNT))
                .build());
    Verify.verify(response.getStatus() == ReplicaResponse.Status.OK, "response=%s", response);
    return response.getPage().getEntriesCount();
  }
}
