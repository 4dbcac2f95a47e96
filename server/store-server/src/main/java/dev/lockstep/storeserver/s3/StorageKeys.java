package dev.lockstep.storeserver.s3;

import com.google.protobuf.ByteString;
import dev.lockstep.common.HeldShards;
import java.util.Locale;

/** The keyspace layout. Uploads and parts are hidden objects, replicated like any other. */
final class StorageKeys {
  /** Sorts first, so uploads are ordered by object key and then by upload id. */
  static final char UPLOAD_ID_SEPARATOR = '\0';

  private StorageKeys() {}

  static ByteString getObjectKey(String bucket, String key) {
    return ByteString.copyFrom(HeldShards.getStorageKey(bucket, key));
  }

  static ByteString getUploadPrefix(String bucket, String keyPrefix) {
    return ByteString.copyFromUtf8("u/" + bucket + "/" + keyPrefix);
  }

  static ByteString getUploadKey(String bucket, String key, String uploadId) {
    return getUploadPrefix(bucket, key + UPLOAD_ID_SEPARATOR + uploadId);
  }

  static ByteString getPartPrefix(String uploadId) {
    return ByteString.copyFromUtf8("p/" + uploadId + "/");
  }

  static ByteString getPartKey(String uploadId, int partNumber) {
    return getPartPrefix(uploadId)
        .concat(ByteString.copyFromUtf8(String.format(Locale.ROOT, "%05d", partNumber)));
  }

  /** Returns the client's key within the result of {@link #getObjectKey} or an upload key. */
  static String getClientKey(String bucket, ByteString storageKey) {
    return storageKey.substring("o/".length() + bucket.length() + 1).toStringUtf8();
  }
}
