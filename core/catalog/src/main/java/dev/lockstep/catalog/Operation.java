package dev.lockstep.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;

/** One conditional step of a catalog transaction. There are no unconditional writes. */
public sealed interface Operation {
  /** What each operation counts toward the transaction limit, besides its path and value. */
  int OVERHEAD_BYTES = 128;

  String path();

  /** Creates a durable entry. Rejected if {@code path} exists. */
  record Create(String path, ByteString value) implements Operation {}

  /** Creates an entry that is deleted when this client's session ends. */
  record CreateEphemeral(String path, ByteString value) implements Operation {}

  /** Replaces the value. An ephemeral entry stays ephemeral and moves to this client's session. */
  record Update(String path, Revision expectedRevision, ByteString value) implements Operation {}

  /** Deletes the entry if it has {@code expectedRevision}. */
  record Delete(String path, Revision expectedRevision) implements Operation {}

  /** Changes nothing, but rejects the transaction unless the entry has {@code expectedRevision}. */
  record Check(String path, Revision expectedRevision) implements Operation {}

  /** Returns what this operation counts toward {@link Catalog#MAX_TRANSACTION_BYTES}. */
  default int getSizeBytes() {
    int valueBytes =
        switch (this) {
          case Create create -> create.value().size();
          case CreateEphemeral create -> create.value().size();
          case Update update -> update.value().size();
          case Delete _, Check _ -> 0;
        };
    return OVERHEAD_BYTES + Utf8.encodedLength(path()) + valueBytes;
  }

  /** Checks that {@code operations} are a valid transaction within the size limit. */
  static void checkTransaction(List<Operation> operations) {
    checkArgument(!operations.isEmpty(), "operations is empty");
    long sizeBytes = 0;
    for (Operation operation : operations) {
      CatalogPaths.checkPath(operation.path());
      sizeBytes += operation.getSizeBytes();
    }
    if (sizeBytes > Catalog.MAX_TRANSACTION_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "catalog transaction has sizeBytes=%d, above MAX_TRANSACTION_BYTES=%d; split it"
              .formatted(sizeBytes, Catalog.MAX_TRANSACTION_BYTES));
    }
  }
}
