package dev.lockstep.storeserver.s3;

import com.google.common.primitives.Ints;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Error.Code;
import dev.lockstep.storeserver.request.S3Request;
import java.util.UUID;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes this store in responses, and refuses a client that sends back another description. */
public final class StoreMatcher {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMatcher.class);
  private static final String MEMBER_COUNT_HEADER = "x-lockstep-member-count";
  private static final String STORE_ID_HEADER = "x-lockstep-store-id";

  private final int memberCount;

  /** Null in a replicated store, whose members check each other's disks. */
  private final @Nullable String storeId;

  private StoreMatcher(int memberCount, @Nullable String storeId) {
    this.memberCount = memberCount;
    this.storeId = storeId;
  }

  /** Stores a random id on the disk of an unreplicated store that has none. */
  public static StoreMatcher open(int memberCount, Disk disk) {
    if (memberCount > 1) {
      return new StoreMatcher(memberCount, null);
    }
    if (disk.getStoreId(0).isEmpty()) {
      disk.putStoreId(0, UUID.randomUUID().toString());
    }
    return new StoreMatcher(memberCount, disk.getStoreId(0));
  }

  void checkRequest(S3Request request) {
    Integer expectedCount = Ints.tryParse(String.valueOf(request.findHeader(MEMBER_COUNT_HEADER)));
    if (expectedCount != null && expectedCount > memberCount) {
      throw createRefusal(
          "the client uses a store of %d members, but this process has %d; correct its `members`"
              .formatted(expectedCount, memberCount));
    }
    String expectedId = request.findHeader(STORE_ID_HEADER);
    if (storeId != null && expectedId != null && !expectedId.equals(storeId)) {
      throw createRefusal(
          "the store has restarted on another data directory; restart it on its own, or restart this client if the store was replaced");
    }
  }

  void addHeaders(Response response) {
    response.getHeaders().put(MEMBER_COUNT_HEADER, memberCount);
    if (storeId != null) {
      response.getHeaders().put(STORE_ID_HEADER, storeId);
    }
  }

  private static S3Error createRefusal(String message) {
    LOG.warn("Refused a request: {}", message);
    return new S3Error(Code.SERVICE_UNAVAILABLE, message);
  }
}
