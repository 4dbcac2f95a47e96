package dev.lockstep.maintenance.verification;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.file.OldImportChecksums;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Checks data files against their checksums. */
public final class FileVerifier {
  private static final int READ_BYTES = 2 * ParquetTail.MAX_BLOCK_BYTES;

  private FileVerifier() {}

  /**
   * Checks {@code files}, which share one object, and throws if one is missing or corrupt.
   *
   * @param importCheck checks an imported file
   */
  public static void verifyObject(
      ObjectStore store, Collection<FileLocation> files, Consumer<FileLocation> importCheck) {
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
      // One URI can have been imported with different contents.
      verifyEach(files, importCheck);
    } else {
      verifyStandalone(store, first);
    }
  }

  /** Runs {@code check} on all {@code items}, and then throws its first {@code DATA_CORRUPTED}. */
  public static <T> void verifyEach(Collection<T> items, Consumer<T> check) {
    LockstepException firstDamage = null;
    for (T item : items) {
      try {
        check.accept(item);
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
          throw e;
        }
        firstDamage = requireNonNullElse(firstDamage, e);
      }
    }
    if (firstDamage != null) {
      throw firstDamage;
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

  /** Returns the imported {@code file} with the block checksums that {@code store} has for it. */
  public static FileLocation addBlockChecksums(ObjectStore store, FileLocation file) {
    return file.lacksBlockChecksums()
        ? new OldImportChecksums(store).findCheckedLocation(file).orElse(file)
        : file;
  }

  /** Throws {@code DATA_CORRUPTED} unless {@code key} holds the imported {@code file}. */
  public static void verifyImported(ObjectStore store, FileLocation file, String key) {
    if (file.length() <= READ_BYTES) {
      verifyImportedContent(file, store.getSuffix(key, (int) file.length()));
      return;
    }
    ParquetTail tail = parseTail(file, store.getSuffix(key, requireNonNull(file.tail()).length()));
    for (long offset = 0; offset < tail.getBodyLength(); offset += READ_BYTES) {
      int length = (int) Math.min(READ_BYTES, tail.getBodyLength() - offset);
      tail.verifyBlocks(offset, ByteBuffer.wrap(store.getRange(key, offset, length)));
    }
  }

  /** Like {@link #verifyImported}, given as many of the object's last bytes as {@code file} has. */
  public static void verifyImportedContent(FileLocation file, ObjectSuffix content) {
    ParquetTail tail = parseTail(file, content);
    tail.verifyBlocks(
        /* offset= */ 0, ByteBuffer.wrap(content.bytes(), 0, (int) tail.getBodyLength()));
  }

  private static ParquetTail parseTail(FileLocation file, ObjectSuffix suffix) {
    if (suffix.objectSize() != file.length()) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "%s has %d bytes, but had %d when it was imported"
              .formatted(file, suffix.objectSize(), file.length()));
    }
    byte[] bytes = suffix.bytes();
    return ParquetTail.parse(
        file,
        Arrays.copyOfRange(
            bytes, bytes.length - requireNonNull(file.tail()).length(), bytes.length));
  }
}
