package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.ImportedFile;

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
        .setContentHash(
            file.lacksBlockChecksums()
                ? ByteString.EMPTY
                : ByteString.copyFrom(
                    Hashing.murmur3_128()
                        .hashBytes(tail.blockChecksums().asReadOnlyByteBuffer())
                        .asBytes()))
        .build();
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
