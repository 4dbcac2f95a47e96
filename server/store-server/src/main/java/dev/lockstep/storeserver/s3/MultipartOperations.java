package dev.lockstep.storeserver.s3;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.replication.Keyspace;
import dev.lockstep.storeserver.replication.Keyspace.ListedObject;
import dev.lockstep.storeserver.replication.Write;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Error.Code;
import dev.lockstep.storeserver.request.S3Request;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.eclipse.jetty.http.HttpStatus;
import org.w3c.dom.Element;

/** Multipart uploads. Completion concatenates the parts into an ordinary object. */
final class MultipartOperations {
  private static final int MAX_PART_NUMBER = 10_000;
  private static final long MIN_PART_BYTES = 5 << 20;
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(3);

  private final Keyspace keyspace;
  private final WriteOperations writes;

  MultipartOperations(Keyspace keyspace, WriteOperations writes) {
    this.keyspace = keyspace;
    this.writes = writes;
  }

  void createUpload(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    String uploadId = ContentFiles.generateId();
    writes.storeObject(
        request,
        StorageKeys.getUploadKey(request.bucket(), request.key(), uploadId),
        WriteOperations.getStoredHeaders(request),
        InputStream.nullInputStream(),
        _ -> "");
    exchange.sendDocument(
        createResult("InitiateMultipartUploadResult", request).addText("UploadId", uploadId));
  }

  void uploadPart(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    int partNumber = request.getIntParameter("partNumber", 0);
    if (partNumber < 1 || partNumber > MAX_PART_NUMBER) {
      throw new S3Error(
          Code.INVALID_ARGUMENT,
          "partNumber=%d is not between 1 and %d".formatted(partNumber, MAX_PART_NUMBER));
    }
    ByteString partKey = StorageKeys.getPartKey(request.getParameter("uploadId"), partNumber);
    writes.putPayload(exchange, partKey);
    // Checked after the write: an abort that this check misses then lists the part.
    if (!keyspace.readVersion(getUploadKey(request)).getExists()) {
      keyspace.applyWrite(Write.createDelete(partKey));
      throw createNoSuchUpload(request);
    }
  }

  void completeUpload(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    Element root = XmlRecords.parseRoot(exchange.openPayload().readDocument());
    ObjectVersion upload = readUpload(request);
    List<ListedObject> parts = selectParts(request, XmlRecords.findElements(root, "Part"));
    FutureTask<XmlDocument> assembly =
        new FutureTask<>(() -> assembleObject(exchange, upload, parts));
    Thread thread = Thread.startVirtualThread(assembly);
    try {
      while (!thread.join(KEEP_ALIVE_INTERVAL)) {
        exchange.sendKeepAlive();
      }
      exchange.sendDocument(Futures.await(assembly));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the server is shutting down", e);
    } catch (RuntimeException e) {
      if (!exchange.response().isCommitted()) {
        throw e;
      }
      exchange.sendDocument(XmlDocument.describeError(S3Handler.convertError(e)));
    }
  }

  void abortUpload(Exchange exchange) throws IOException {
    readUpload(exchange.request());
    deleteUpload(exchange.request());
    exchange.response().setStatus(HttpStatus.NO_CONTENT_204);
  }

  private XmlDocument assembleObject(
      Exchange exchange, ObjectVersion upload, List<ListedObject> parts) throws IOException {
    S3Request request = exchange.request();
    Hasher hasher = ContentChecksums.MD5.newHasher();
    parts.forEach(part -> hasher.putBytes(HashCode.fromString(part.version().getEtag()).asBytes()));
    String etag = hasher.hash() + "-" + parts.size();
    ObjectVersion version;
    try (InputStream content =
        ByteSource.concat(Lists.transform(parts, this::asByteSource)).openStream()) {
      version =
          writes.storeObject(
              request, exchange.getObjectKey(), upload.getHeadersMap(), content, _ -> etag);
    }
    deleteUpload(request);
    return createResult("CompleteMultipartUploadResult", request)
        .addText("ETag", Preconditions.quoteEtag(version));
  }

  private List<ListedObject> selectParts(S3Request request, List<Element> requestedParts) {
    if (requestedParts.isEmpty()) {
      throw XmlRecords.createMalformedError("the request lists no parts");
    }
    Map<ByteString, ListedObject> storedParts = new HashMap<>();
    listParts(request).forEach(part -> storedParts.put(part.key(), part));
    List<ListedObject> parts = new ArrayList<>();
    int previousNumber = 0;
    for (Element requested : requestedParts) {
      Integer number = Ints.tryParse(XmlRecords.getText(requested, "PartNumber").strip());
      if (number == null || number <= previousNumber) {
        throw new S3Error(Code.INVALID_PART_ORDER, "part numbers must be ascending integers");
      }
      ListedObject part =
          storedParts.get(StorageKeys.getPartKey(request.getParameter("uploadId"), number));
      if (part == null
          || !Preconditions.matchesEtag(XmlRecords.getText(requested, "ETag"), part.version())) {
        // A concurrent completion deletes the parts; its retry must see NoSuchUpload.
        readUpload(request);
        throw new S3Error(Code.INVALID_PART, "part " + number + " is missing or has another ETag");
      }
      if (!parts.isEmpty() && parts.getLast().version().getSize() < MIN_PART_BYTES) {
        throw new S3Error(
            Code.ENTITY_TOO_SMALL,
            "part %d is below %d bytes and not the last".formatted(previousNumber, MIN_PART_BYTES));
      }
      parts.add(part);
      previousNumber = number;
    }
    return parts;
  }

  /** Deletes the marker first, so that no completion or new part can follow the listing. */
  private void deleteUpload(S3Request request) throws IOException {
    keyspace.applyWrite(Write.createDelete(getUploadKey(request)));
    for (Optional<S3Error> error :
        writes.deleteKeys(Lists.transform(listParts(request), ListedObject::key))) {
      if (error.isPresent()) {
        throw error.get();
      }
    }
  }

  private List<ListedObject> listParts(S3Request request) {
    ByteString prefix = StorageKeys.getPartPrefix(request.getParameter("uploadId"));
    return ImmutableList.copyOf(keyspace.listObjects(prefix, prefix));
  }

  private ObjectVersion readUpload(S3Request request) {
    ObjectVersion upload = keyspace.readVersion(getUploadKey(request));
    if (!upload.getExists()) {
      throw createNoSuchUpload(request);
    }
    return upload;
  }

  private ByteSource asByteSource(ListedObject part) {
    return new ByteSource() {
      @Override
      public InputStream openStream() {
        return keyspace.openContent(part.key(), part.version(), 0, part.version().getSize());
      }
    };
  }

  private static ByteString getUploadKey(S3Request request) {
    return StorageKeys.getUploadKey(
        request.bucket(), request.key(), request.getParameter("uploadId"));
  }

  private static XmlDocument createResult(String name, S3Request request) {
    return new XmlDocument(name).addText("Bucket", request.bucket()).addText("Key", request.key());
  }

  private static S3Error createNoSuchUpload(S3Request request) {
    return new S3Error(
        Code.NO_SUCH_UPLOAD,
        "upload '%s' was completed, aborted or never created"
            .formatted(request.getParameter("uploadId")));
  }
}
