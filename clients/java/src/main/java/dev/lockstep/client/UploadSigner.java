package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestSigner;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Has the cluster sign the store requests of this process's running uploads. Thread-safe. */
final class UploadSigner {
  /** Two fit in the timeout of one store request. The store's client retries for longer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final Transport transport;
  private final Map<String, String> idempotencyKeysByObjectKey = new ConcurrentHashMap<>();

  UploadSigner(Transport transport) {
    this.transport = transport;
  }

  /** Returns a view of {@code store} that uploads to the open attempt of {@code idempotencyKey}. */
  ObjectStore bindStore(ObjectStore store, String idempotencyKey) {
    return new ForwardingObjectStore(store) {
      @Override
      public void putIfAbsent(String key, byte[] content) {
        runUpload(key, idempotencyKey, () -> super.putIfAbsent(key, content));
      }

      @Override
      public void putFileIfAbsent(String key, Path file) {
        runUpload(key, idempotencyKey, () -> super.putFileIfAbsent(key, file));
      }
    };
  }

  private void runUpload(String objectKey, String idempotencyKey, Runnable upload) {
    idempotencyKeysByObjectKey.put(objectKey, idempotencyKey);
    try {
      upload.run();
    } finally {
      idempotencyKeysByObjectKey.remove(objectKey);
    }
  }

  Map<String, List<String>> signRequest(RequestSigner.Request request) {
    String path = requireNonNull(request.uri().getPath());
    String objectKey = path.substring(path.lastIndexOf("/" + StagingPrefix.ROOT) + 1);
    String idempotencyKey = idempotencyKeysByObjectKey.get(objectKey);
    // Only a hedged copy outlives its upload, and its result is ignored.
    checkState(idempotencyKey != null, "no upload of %s is running", objectKey);
    String attemptId = StagingPrefix.findOwner(objectKey).orElseThrow().attemptId();
    JsonNode response =
        transport.sendRequest(
            new Request(
                "POST",
                "/v1/intents/" + attemptId + "/sign",
                idempotencyKey,
                Json.MAPPER.valueToTree(request)),
            TIMEOUT,
            TIMEOUT);
    return Json.MAPPER.convertValue(response.required("headers"), new TypeReference<>() {});
  }
}
