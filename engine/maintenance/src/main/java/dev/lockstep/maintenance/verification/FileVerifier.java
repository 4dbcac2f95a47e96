package dev.lockstep.maintenance.verification;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.zip.CRC32C;

/** Checks data files against their checksums. */
final class FileVerifier {
  private static final int READ_BYTES = 8 << 20;

  private FileVerifier() {}

  /** Checks {@code files}, which share one object, and throws if one is missing or corrupt. */
  static void verifyObject(ObjectStore store, Collection<FileLocation> files) {
    FileLocation first = files.iterator().next();
    if (first.isPacked()) {
      byte[] pack = store.getObject(first.objectKey());
      PackTrailer.read(first.objectKey(), pack);
      for (FileLocation file : files) {
        Checksums.verify(
            ByteBuffer.wrap(pack, Math.toIntExact(file.offset()), Math.toIntExact(file.length())),
            file.checksum(),
            file);
      }
    } else if (first.isImported()) {
      int tailLength = requireNonNull(first.tail()).length();
      ParquetTail.parse(
          first, store.getRange(first.objectKey(), first.length() - tailLength, tailLength));
    } else {
      verifyStandalone(store, first);
    }
  }

  private static void verifyStandalone(ObjectStore store, FileLocation file) {
    CRC32C checksum = new CRC32C();
    for (long offset = 0; offset < file.length(); offset += READ_BYTES) {
      checksum.update(
          store.getRange(
              file.objectKey(), offset, (int) Math.min(READ_BYTES, file.length() - offset)));
    }
    if ((int) checksum.getValue() != file.checksum()) {
      throw new LockstepException(ErrorCode.DATA_CORRUPTED, "checksum mismatch in " + file);
    }
  }
}
