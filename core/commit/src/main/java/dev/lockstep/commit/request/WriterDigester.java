package dev.lockstep.commit.request;

import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadHashes;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.KeyHashes;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Computes a commit's digests on its writer, which has the decoded changes. The sequencer computes
 * those whose layout is missing or outdated here, and returns that layout. See
 * journal/byte-manifests.md. Thread-safe.
 */
public final class WriterDigester {
  private static final int MAX_TABLE_COUNT = 100_000;

  private final Map<Long, DigestLayout> layoutsByTableId = new ConcurrentHashMap<>();

  void addDigests(SubmitRequest.Builder request, ChangeSet changeSet) {
    for (Change.WriteRows write : changeSet.listWrites()) {
      SubmitRequest.WriteDigest.Builder digest = SubmitRequest.WriteDigest.newBuilder();
      DigestLayout layout = layoutsByTableId.get(write.target().tableId());
      if (layout != null) {
        digest.setLayout(layout.fingerprint()).setDigest(layout.digestWrite(changeSet, write));
      }
      request.addWriteDigests(digest);
    }
    for (TableRead read : changeSet.readSet().reads()) {
      SubmitRequest.ReadDigest.Builder digest = SubmitRequest.ReadDigest.newBuilder();
      DigestLayout layout = layoutsByTableId.get(read.target().tableId());
      if (layout != null && read.coversRows()) {
        ReadHashes hashes =
            layout.digestRead(changeSet, read).getHashes(layout.getHashedColumnId());
        digest.setLayout(layout.fingerprint());
        Optional.ofNullable(hashes.values()).map(KeyHashes::toBytes).ifPresent(digest::setValues);
        Optional.ofNullable(hashes.keys()).map(KeyHashes::toBytes).ifPresent(digest::setKeys);
      }
      request.addReadDigests(digest);
    }
  }

  void recordLayouts(SequencerResponse response) {
    if (layoutsByTableId.size() > MAX_TABLE_COUNT) {
      layoutsByTableId.clear();
    }
    response
        .getDigestLayoutsList()
        .forEach(proto -> layoutsByTableId.put(proto.getTableId(), DigestLayout.fromProto(proto)));
  }
}
