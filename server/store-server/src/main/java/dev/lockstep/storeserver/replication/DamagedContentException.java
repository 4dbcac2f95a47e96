package dev.lockstep.storeserver.replication;

import java.io.IOException;

/** Every member has answered, and each copy of a block fails its checksum. */
public final class DamagedContentException extends IOException {
  DamagedContentException(String versionId, long offset) {
    super(
        "every copy of version %s is damaged in the block at offset=%d"
            .formatted(versionId, offset));
  }

  DamagedContentException(String versionId) {
    super("no copy of version %s matches its ETag".formatted(versionId));
  }
}
