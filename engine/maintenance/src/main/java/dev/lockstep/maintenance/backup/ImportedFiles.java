package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.scan.file.RestoredContents;

/** Converts between the entries of imported files and their records in a manifest. */
final class ImportedFiles {
  /** What an entry and a record of any release have in common. Two contents can share it. */
  record Footer(String uri, long length, int tailLength, int tailChecksum) {}

  private ImportedFiles() {}

  /** Returns the record of {@code file}, without a copy. */
  static ImportedFile createRecord(FileLocation file) {
    FileLocation.Tail tail = requireNonNull(file.tail());
    return ImportedFile.newBuilder()
        .setUri(file.objectKey())
        .setLength(file.length())
        .setTailLength(tail.length())
        .setTailChecksum(tail.checksum())
        .setContentHash(RestoredContents.computeContentHash(file))
        .build();
  }

  /** Returns a name for the content that {@code identity}, a record without a copy, describes. */
  static String computeContentName(ImportedFile identity) {
    return Hashing.sha256().hashBytes(identity.toByteArray()).toString();
  }

  static Footer getFooter(ImportedFile file) {
    return new Footer(
        file.getUri(), file.getLength(), file.getTailLength(), file.getTailChecksum());
  }

  /** Returns the location of {@code file} with its separate checksums, if it has any. */
  static FileLocation toLocation(ImportedFile file) {
    return new FileLocation(
        file.getUri(),
        0,
        file.getLength(),
        0,
        new FileLocation.Tail(
            file.getTailLength(), file.getTailChecksum(), file.getSeparateChecksums()));
  }
}
