package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.Optional;

/** A hash of the cluster secret in the catalog, for a node that starts while no other runs. */
public final class SecretVerifier {
  private static final String PATH = "/secret-verifier";

  private SecretVerifier() {}

  /** Records the first node's secret, and throws {@code UNAVAILABLE} for any other. */
  static void checkSecret(Catalog catalog, String clusterSecret) {
    ByteString verifier = computeVerifier(clusterSecret);
    Optional<Entry> entry = catalog.read(PATH);
    if (entry.isEmpty()) {
      applyOperation(catalog, new Operation.Create(PATH, verifier));
    } else if (!entry.get().value().equals(verifier)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "cluster-secret differs from the one that the catalog records; correct it, or make it the cluster's with `lockstep catalog set-cluster-secret`");
    }
  }

  /** Makes {@code clusterSecret} the only one with which nodes start. Running nodes continue. */
  public static void replaceSecret(Catalog catalog, String clusterSecret) {
    ByteString verifier = computeVerifier(clusterSecret);
    applyOperation(
        catalog,
        catalog
            .read(PATH)
            .<Operation>map(entry -> new Operation.Update(PATH, entry.revision(), verifier))
            .orElse(new Operation.Create(PATH, verifier)));
  }

  private static void applyOperation(Catalog catalog, Operation operation) {
    TransactionResult result = catalog.transact(operation);
    if (!(result instanceof TransactionResult.Applied)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the catalog answered %s to the hash of cluster-secret; retry".formatted(result));
    }
  }

  /** The label keeps it apart from the credentials that are derived from the secret. */
  private static ByteString computeVerifier(String clusterSecret) {
    return ByteString.copyFrom(
        Hashing.sha256().hashString("verifier:" + clusterSecret, UTF_8).asBytes());
  }
}
