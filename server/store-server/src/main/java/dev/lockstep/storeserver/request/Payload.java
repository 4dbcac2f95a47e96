package dev.lockstep.storeserver.request;

import com.google.common.base.Strings;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.request.S3Error.Code;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** A decoded request body. Read the stream to its end, then call {@link #verifyContent}. */
public final class Payload {
  private static final String CRC64_HEADER = "x-amz-checksum-crc64nvme";

  @SuppressWarnings("deprecation") // SHA-1 is one of the checksums that a client may choose.
  private static final Map<String, HashFunction> CHECKSUMS_BY_HEADER =
      Map.of(
          "x-amz-checksum-crc32", Hashing.crc32(),
          "x-amz-checksum-crc32c", Hashing.crc32c(),
          "x-amz-checksum-sha1", Hashing.sha1(),
          "x-amz-checksum-sha256", Hashing.sha256());

  private static final long MAX_OBJECT_BYTES = 5L << 30;
  private static final int MAX_DOCUMENT_BYTES = 8 << 20;

  private final S3Request request;
  private final String declaredHash;
  private final Map<String, Supplier<HashCode>> checksumsByHeader = new HashMap<>();
  private final CountingInputStream countingStream;
  private final HashingInputStream md5Stream;
  private Map<String, String> trailers = Map.of();
  private @Nullable HashingInputStream sha256Stream;

  public Payload(S3Request request, InputStream body, SignatureChain signatures) {
    this.request = request;
    declaredHash = Strings.nullToEmpty(request.findHeader(SignatureVerifier.PAYLOAD_HASH_HEADER));
    checkSize(request.headers().getLongField("content-length"), MAX_OBJECT_BYTES);
    InputStream stream = body;
    if (declaredHash.startsWith("STREAMING-")) {
      boolean isSigned = !declaredHash.startsWith("STREAMING-UNSIGNED-");
      var chunks = new AwsChunkedInputStream(body, isSigned ? signatures : null);
      trailers = chunks.getTrailers();
      stream = chunks;
    } else if (!declaredHash.equals("UNSIGNED-PAYLOAD")) {
      sha256Stream = new HashingInputStream(Hashing.sha256(), body);
      stream = sha256Stream;
    }
    for (var checksum : CHECKSUMS_BY_HEADER.entrySet()) {
      String header = checksum.getKey();
      if (hasChecksum(request, header)) {
        var checksumStream = new HashingInputStream(checksum.getValue(), stream);
        checksumsByHeader.put(header, checksumStream::hash);
        stream = checksumStream;
      }
    }
    if (hasChecksum(request, CRC64_HEADER)) {
      Crc64Nvme crc = new Crc64Nvme();
      checksumsByHeader.put(
          CRC64_HEADER, () -> HashCode.fromBytes(Longs.toByteArray(crc.getValue())));
      stream = new CheckedInputStream(stream, crc);
    }
    countingStream = new CountingInputStream(ByteStreams.limit(stream, MAX_OBJECT_BYTES + 1));
    md5Stream = new HashingInputStream(ContentChecksums.MD5, countingStream);
  }

  public InputStream getStream() {
    return md5Stream;
  }

  /** Checks the length and every checksum that the client sent, and returns the MD5. */
  public HashCode verifyContent() {
    checkSize(countingStream.getCount(), MAX_OBJECT_BYTES);
    String declaredLength = request.findHeader("x-amz-decoded-content-length");
    if (declaredLength != null
        && !declaredLength.equals(Long.toString(countingStream.getCount()))) {
      throw new S3Error(
          Code.INCOMPLETE_BODY,
          "the body has %d bytes, not %s".formatted(countingStream.getCount(), declaredLength));
    }
    if (sha256Stream != null) {
      checkDigest(
          SignatureVerifier.PAYLOAD_HASH_HEADER, declaredHash, sha256Stream.hash().toString());
    }
    checksumsByHeader.forEach(
        (header, checksum) ->
            checkDigest(
                header,
                trailers.containsKey(header) ? trailers.get(header) : request.findHeader(header),
                encodeChecksum(checksum.get())));
    HashCode md5 = md5Stream.hash();
    if (request.findHeader("content-md5") != null) {
      checkDigest("Content-MD5", request.findHeader("content-md5"), encodeChecksum(md5));
    }
    return md5;
  }

  /** Reads and verifies an XML body. Checksum headers describe the document, if present. */
  public byte[] readDocument() throws IOException {
    byte[] document = md5Stream.readNBytes(MAX_DOCUMENT_BYTES + 1);
    checkSize(document.length, MAX_DOCUMENT_BYTES);
    if (request.query().containsKey("uploadId")) {
      // On CompleteMultipartUpload they describe the assembled object instead.
      checksumsByHeader.clear();
    }
    verifyContent();
    return document;
  }

  private static boolean hasChecksum(S3Request request, String header) {
    return request.findHeader(header) != null
        || header.equalsIgnoreCase(request.findHeader("x-amz-trailer"));
  }

  private static String encodeChecksum(HashCode hash) {
    // Guava's byte order for 32-bit hashes is little-endian; S3's is big-endian.
    byte[] bytes = hash.bits() == Integer.SIZE ? Ints.toByteArray(hash.asInt()) : hash.asBytes();
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static void checkDigest(String header, @Nullable String declared, String actual) {
    if (!actual.equals(declared)) {
      throw new S3Error(
          Code.BAD_DIGEST, "%s is %s, but the body has %s".formatted(header, declared, actual));
    }
  }

  private static void checkSize(long size, long maxSize) {
    if (size > maxSize) {
      throw new S3Error(Code.ENTITY_TOO_LARGE, "the body exceeds " + maxSize + " bytes");
    }
  }
}
