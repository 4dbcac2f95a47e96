package dev.lockstep.iceberg.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.util.List;

/**
 * A data file of an Iceberg snapshot.
 *
 * @param location as the metadata and the position deletes spell it
 * @param constants the {@link ValueCodec} encoding of a map from field ids to the values of the
 *     columns that the file may lack
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record SourceFile(
    String location, long sizeBytes, long rowCount, byte[] constants, List<Delete> deletes) {
  /** How a delete file names its rows. */
  enum DeleteKind {
    POSITIONS,
    VECTOR,
    EQUALITY
  }

  /** A range of an object that deletes rows of the data file. */
  record Delete(
      DeleteKind kind,
      String location,
      long offset,
      long length,
      long rowCount,
      List<Integer> fieldIds) {}

  /** Hadoop's file systems have their own schemes for the same objects. */
  static String toUri(String location) {
    return location.replaceFirst("^s3[an]://", "s3://");
  }

  /** Equal identities have equal rows, in whichever snapshot of the table they are. */
  String computeIdentity(String tableUuid) {
    Hasher hasher = Hashing.sha256().newHasher().putBytes(constants);
    hasher.putString(tableUuid + "\0" + location + "\0" + sizeBytes, UTF_8);
    deletes.stream()
        .map(delete -> "\0" + delete.location() + "\0" + delete.offset())
        .sorted()
        .forEach(delete -> hasher.putString(delete, UTF_8));
    return BaseEncoding.base64Url().omitPadding().encode(hasher.hash().asBytes(), 0, 15);
  }
}
