package dev.lockstep.storeserver.s3;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.replication.Keyspace;
import dev.lockstep.storeserver.replication.Keyspace.ListedObject;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Request;
import java.util.Base64;
import java.util.Iterator;
import java.util.Optional;

/** ListObjects (both versions) and ListMultipartUploads. A page is an index range scan. */
final class ListOperations {
  private static final int MAX_PAGE_SIZE = 1000;

  private final Keyspace keyspace;

  ListOperations(Keyspace keyspace) {
    this.keyspace = keyspace;
  }

  XmlDocument listObjects(S3Request request) {
    String bucket = request.bucket();
    int maxKeys = Math.min(MAX_PAGE_SIZE, request.getIntParameter("max-keys", MAX_PAGE_SIZE));
    XmlDocument result = createResult("ListBucketResult", request);
    result.addText("Name", bucket).addText("MaxKeys", maxKeys);
    ByteString prefix = StorageKeys.getObjectKey(bucket, request.getParameter("prefix"));
    Iterator<ListedObject> objects = keyspace.listObjects(prefix, getStartKey(request));
    String lastName = "";
    int keyCount = 0;
    for (; keyCount < maxKeys && objects.hasNext(); keyCount++) {
      ListedObject object = objects.next();
      String key = StorageKeys.getClientKey(bucket, object.key());
      Optional<String> commonPrefix = findCommonPrefix(request, key);
      lastName = commonPrefix.orElse(key);
      if (commonPrefix.isPresent()) {
        result.addChild(
            new XmlDocument("CommonPrefixes").addText("Prefix", encodeKey(request, lastName)));
        objects = keyspace.listObjects(prefix, getKeyAfter(request, lastName));
      } else {
        result.addChild(
            new XmlDocument("Contents")
                .addText("Key", encodeKey(request, key))
                .addModificationTime("LastModified", object.version())
                .addText("ETag", Preconditions.quoteEtag(object.version()))
                .addText("Size", object.version().getSize())
                .addText("StorageClass", "STANDARD"));
      }
    }
    boolean isTruncated = maxKeys > 0 && objects.hasNext();
    result.addText("KeyCount", keyCount).addText("IsTruncated", isTruncated);
    if (isTruncated && request.getParameter("list-type").equals("2")) {
      byte[] nextStartKey = getKeyAfter(request, lastName).toByteArray();
      result.addText("NextContinuationToken", Base64.getUrlEncoder().encodeToString(nextStartKey));
    } else if (isTruncated) {
      result.addText("NextMarker", encodeKey(request, lastName));
    }
    return result;
  }

  XmlDocument listUploads(S3Request request) {
    String bucket = request.bucket();
    int maxUploads =
        Math.clamp(request.getIntParameter("max-uploads", MAX_PAGE_SIZE), 1, MAX_PAGE_SIZE);
    ByteString marker =
        StorageKeys.getUploadKey(
            bucket, request.getParameter("key-marker"), request.getParameter("upload-id-marker"));
    Iterator<ListedObject> uploads =
        keyspace.listObjects(
            StorageKeys.getUploadPrefix(bucket, request.getParameter("prefix")),
            Keys.getPrefixEnd(marker));
    XmlDocument result = createResult("ListMultipartUploadsResult", request);
    result.addText("Bucket", bucket).addText("MaxUploads", maxUploads);
    for (int count = 1; count <= maxUploads && uploads.hasNext(); count++) {
      ListedObject upload = uploads.next();
      String name = StorageKeys.getClientKey(bucket, upload.key());
      int separatorIndex = name.lastIndexOf(StorageKeys.UPLOAD_ID_SEPARATOR);
      String key = encodeKey(request, name.substring(0, separatorIndex));
      String uploadId = name.substring(separatorIndex + 1);
      result.addChild(
          new XmlDocument("Upload")
              .addText("Key", key)
              .addText("UploadId", uploadId)
              .addModificationTime("Initiated", upload.version()));
      if (count == maxUploads && uploads.hasNext()) {
        result.addText("NextKeyMarker", key).addText("NextUploadIdMarker", uploadId);
      }
    }
    return result.addText("IsTruncated", uploads.hasNext());
  }

  private static XmlDocument createResult(String name, S3Request request) {
    XmlDocument result =
        new XmlDocument(name).addText("Prefix", encodeKey(request, request.getParameter("prefix")));
    if (!request.getParameter("delimiter").isEmpty()) {
      result.addText("Delimiter", encodeKey(request, request.getParameter("delimiter")));
    }
    return isUrlEncoded(request) ? result.addText("EncodingType", "url") : result;
  }

  private static ByteString getStartKey(S3Request request) {
    String token = request.getParameter("continuation-token");
    if (!token.isEmpty()) {
      try {
        return ByteString.copyFrom(Base64.getUrlDecoder().decode(token));
      } catch (IllegalArgumentException e) {
        throw new S3Error(S3Error.Code.INVALID_ARGUMENT, "continuation-token is malformed");
      }
    }
    return getKeyAfter(
        request, request.query().getOrDefault("start-after", request.getParameter("marker")));
  }

  /** Returns where a listing resumes after {@code name}, which may be a common prefix. */
  private static ByteString getKeyAfter(S3Request request, String name) {
    ByteString key = StorageKeys.getObjectKey(request.bucket(), name);
    return findCommonPrefix(request, name).filter(name::equals).isPresent()
        ? Keys.getPrefixEnd(key)
        : Keys.getSuccessor(key);
  }

  private static Optional<String> findCommonPrefix(S3Request request, String key) {
    String delimiter = request.getParameter("delimiter");
    int index = key.indexOf(delimiter, request.getParameter("prefix").length());
    return delimiter.isEmpty() || index < 0
        ? Optional.empty()
        : Optional.of(key.substring(0, index + delimiter.length()));
  }

  private static boolean isUrlEncoded(S3Request request) {
    return request.getParameter("encoding-type").equals("url");
  }

  private static String encodeKey(S3Request request, String key) {
    return isUrlEncoded(request) ? S3Request.PATH_ESCAPER.escape(key) : key;
  }
}
