package dev.lockstep.storeserver.s3;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.replication.Keyspace;
import dev.lockstep.storeserver.replication.Write;
import dev.lockstep.storeserver.request.Payload;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Request;
import dev.lockstep.storeserver.traffic.RequestCounters;
import dev.lockstep.storeserver.traffic.RequestType;
import dev.lockstep.storeserver.traffic.TrafficShaper;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.w3c.dom.Element;

/** PutObject, CopyObject, DeleteObject and DeleteObjects. */
final class WriteOperations {
  private static final int MAX_KEYS_PER_DELETE = 1000;
  private static final int MAX_CONCURRENT_DELETES = 64;

  private final Keyspace keyspace;
  private final ContentFiles files;
  private final TrafficShaper shaper;
  private final RequestCounters counters;
  private final InstantSource wallClock;

  WriteOperations(
      Keyspace keyspace,
      ContentFiles files,
      TrafficShaper shaper,
      RequestCounters counters,
      InstantSource wallClock) {
    this.keyspace = keyspace;
    this.files = files;
    this.shaper = shaper;
    this.counters = counters;
    this.wallClock = wallClock;
  }

  void putObject(Exchange exchange) throws IOException {
    putPayload(exchange, exchange.getObjectKey());
  }

  /** Stores the request body under {@code key} and sets the ETag of the response. */
  void putPayload(Exchange exchange, ByteString key) throws IOException {
    S3Request request = exchange.request();
    Payload payload = exchange.openPayload();
    LongConsumer pacer = shaper.startTransfer();
    ObjectVersion version =
        storeObject(
            request,
            key,
            getStoredHeaders(request),
            payload.getStream(),
            size -> {
              counters.addBytesWritten(size);
              pacer.accept(size);
              return payload.verifyContent().toString();
            });
    exchange.response().getHeaders().put(HttpHeader.ETAG, Preconditions.quoteEtag(version));
  }

  void copyObject(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    S3Request source = request.parseCopySource();
    ObjectVersion original = ReadOperations.readExistingVersion(keyspace, source);
    Map<String, String> headers =
        "REPLACE".equals(request.findHeader("x-amz-metadata-directive"))
            ? getStoredHeaders(request)
            : original.getHeadersMap();
    ByteString sourceKey = StorageKeys.getObjectKey(source.bucket(), source.key());
    try (InputStream content = keyspace.openContent(sourceKey, original, 0, original.getSize())) {
      ObjectVersion copy =
          storeObject(request, exchange.getObjectKey(), headers, content, _ -> original.getEtag());
      exchange.sendDocument(
          new XmlDocument("CopyObjectResult")
              .addText("ETag", Preconditions.quoteEtag(copy))
              .addModificationTime("LastModified", copy));
    }
  }

  /**
   * Stores {@code input} under {@code key} if the preconditions of {@code request} hold.
   *
   * @param verifier gets the size once all input was read, and returns the ETag or throws
   */
  ObjectVersion storeObject(
      S3Request request,
      ByteString key,
      Map<String, String> headers,
      InputStream input,
      LongFunction<String> verifier)
      throws IOException {
    String versionId = ContentFiles.generateId();
    try (StagedContent content = files.stageContent(versionId, input)) {
      ObjectVersion version =
          ObjectVersion.newBuilder()
              .setId(versionId)
              .setExists(true)
              .setSize(content.size())
              .setEtag(verifier.apply(content.size()))
              .setLastModifiedMillis(wallClock.millis())
              .putAllHeaders(headers)
              .addAllBlockChecksums(
                  ContentChecksums.computeChecksums(content.asByteSource(), content.size()))
              .build();
      Write write =
          new Write(
              key,
              version,
              content,
              current ->
                  Preconditions.satisfiesIfMatch(request, current)
                      && Preconditions.satisfiesIfNoneMatch(request, current));
      if (!keyspace.applyWrite(write)) {
        throw Preconditions.createFailure();
      }
      return version;
    }
  }

  void deleteObject(Exchange exchange) throws IOException {
    if (exchange.request().findHeader("if-match") != null) {
      throw new S3Error(S3Error.Code.NOT_IMPLEMENTED, "conditional DELETE is not implemented");
    }
    keyspace.applyWrite(Write.createDelete(exchange.getObjectKey()));
    exchange.response().setStatus(HttpStatus.NO_CONTENT_204);
  }

  void deleteObjects(Exchange exchange) throws IOException {
    Element root = XmlRecords.parseRoot(exchange.openPayload().readDocument());
    List<String> keys =
        XmlRecords.findElements(root, "Object").stream()
            .map(object -> XmlRecords.getText(object, "Key"))
            .toList();
    if (keys.size() > MAX_KEYS_PER_DELETE) {
      throw XmlRecords.createMalformedError(
          "the request has %d keys; the limit is %d".formatted(keys.size(), MAX_KEYS_PER_DELETE));
    }
    boolean isQuiet =
        XmlRecords.findElements(root, "Quiet").stream()
            .anyMatch(quiet -> Boolean.parseBoolean(quiet.getTextContent()));
    String bucket = exchange.request().bucket();
    int admittedCount = 0;
    while (admittedCount < keys.size()
        && shaper.admitKey(RequestType.DELETE, "/" + bucket + "/" + keys.get(admittedCount))) {
      admittedCount++;
    }
    List<Optional<S3Error>> errors =
        deleteKeys(
            Lists.transform(
                keys.subList(0, admittedCount), key -> StorageKeys.getObjectKey(bucket, key)));
    XmlDocument result = new XmlDocument("DeleteResult");
    for (int index = 0; index < keys.size(); index++) {
      Optional<S3Error> error =
          index < admittedCount ? errors.get(index) : Optional.of(S3Handler.createSlowDownError());
      if (error.isPresent() || !isQuiet) {
        XmlDocument entry =
            error.isPresent() ? XmlDocument.describeError(error.get()) : new XmlDocument("Deleted");
        result.addChild(entry.addText("Key", keys.get(index)));
      }
    }
    exchange.sendDocument(result);
  }

  /** Returns one outcome per key. After a failure the remaining keys fail without an attempt. */
  List<Optional<S3Error>> deleteKeys(List<ByteString> keys) {
    List<Optional<S3Error>> errors = new ArrayList<>();
    Optional<S3Error> firstError = Optional.empty();
    for (List<ByteString> batch : Lists.partition(keys, MAX_CONCURRENT_DELETES)) {
      Optional<S3Error> earlierError = firstError;
      List<Optional<S3Error>> batchErrors =
          Futures.mapConcurrently(
              batch,
              key -> earlierError.isPresent() ? earlierError : deleteKey(key),
              Futures.VIRTUAL_THREADS);
      errors.addAll(batchErrors);
      firstError = batchErrors.stream().flatMap(Optional::stream).findFirst();
    }
    return errors;
  }

  static Map<String, String> getStoredHeaders(S3Request request) {
    Map<String, String> headers = new HashMap<>();
    for (HttpField header : request.headers()) {
      String name = header.getLowerCaseName();
      if (name.equals("content-type") || name.startsWith("x-amz-meta-")) {
        headers.put(name, header.getValue());
      }
    }
    return headers;
  }

  private Optional<S3Error> deleteKey(ByteString key) {
    try {
      keyspace.applyWrite(Write.createDelete(key));
      return Optional.empty();
    } catch (IOException | RuntimeException e) {
      return Optional.of(S3Handler.convertError(e));
    }
  }
}
