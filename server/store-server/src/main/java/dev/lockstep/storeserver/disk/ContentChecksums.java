package dev.lockstep.storeserver.disk;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** The block checksums of a version. They are replicated with it, so any member checks any copy. */
public final class ContentChecksums {
  /** S3 defines ETags and Content-MD5 by this function; nothing relies on it for security. */
  @SuppressWarnings("deprecation")
  public static final HashFunction MD5 = Hashing.md5();

  private static final int MIN_BLOCK_BYTES = 64 << 10;

  /** Bounds the size of a register. Part of the disk format, like {@link #MIN_BLOCK_BYTES}. */
  private static final int MAX_BLOCK_COUNT = 1024;

  /** A multipart ETag depends on the part size, which is not stored. These are the usual ones. */
  private static final List<Long> PART_SIZES =
      List.of(16L << 20, 8L << 20, 5L << 20, 10L << 20, 64L << 20, 128L << 20);

  private ContentChecksums() {}

  public static int getBlockSize(long contentSize) {
    return Math.toIntExact(Math.max(MIN_BLOCK_BYTES, Math.ceilDiv(contentSize, MAX_BLOCK_COUNT)));
  }

  public static List<Integer> computeChecksums(ByteSource content, long size) throws IOException {
    List<Integer> checksums = new ArrayList<>();
    byte[] block = new byte[(int) Math.min(size, getBlockSize(size))];
    try (InputStream input = content.openStream()) {
      for (int length; (length = input.readNBytes(block, 0, block.length)) > 0; ) {
        checksums.add(computeChecksum(block, length));
      }
    }
    return checksums;
  }

  public static int computeChecksum(byte[] block, int length) {
    return Hashing.crc32c().hashBytes(block, 0, length).asInt();
  }

  /** Returns false for a version that was written before checksums were stored. */
  public static boolean hasChecksums(ObjectVersion version) {
    return version.getBlockChecksumsCount() > 0 || version.getSize() == 0;
  }

  /** Checks a whole copy. Without checksums it uses the ETag, so false is no proof of damage. */
  public static boolean isIntact(ObjectVersion version, ByteSource content) throws IOException {
    if (hasChecksums(version)) {
      return computeChecksums(content, version.getSize()).equals(version.getBlockChecksumsList());
    }
    if (!version.getEtag().contains("-")) {
      return content.hash(MD5).toString().equals(version.getEtag());
    }
    int partCount = getPartCount(version);
    for (long partBytes : partCount == 1 ? List.of(version.getSize()) : PART_SIZES) {
      if (Math.ceilDiv(version.getSize(), partBytes) == partCount) {
        Hasher hasher = MD5.newHasher();
        for (long index = 0; index < partCount; index++) {
          hasher.putBytes(content.slice(index * partBytes, partBytes).hash(MD5).asBytes());
        }
        if (version.getEtag().equals(hasher.hash() + "-" + partCount)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether a copy that does not match the ETag is certainly damaged. */
  public static boolean hasConclusiveEtag(ObjectVersion version) {
    return getPartCount(version) == 1;
  }

  private static int getPartCount(ObjectVersion version) {
    int separatorIndex = version.getEtag().indexOf('-');
    return separatorIndex < 0
        ? 1
        : Integer.parseInt(version.getEtag().substring(separatorIndex + 1));
  }
}
