package dev.lockstep.transaction.workspace;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.AccessPolicy;
import java.util.function.Predicate;

/** The datasets that a writer may read and change. Both are asked with normalized names. */
public record DatasetRights(AccessPolicy readPolicy, Predicate<String> writePolicy) {
  public static final DatasetRights ALL = new DatasetRights(AccessPolicy.ALLOW_ALL, _ -> true);

  public static DatasetRights ofReader(AccessPolicy readPolicy) {
    return new DatasetRights(readPolicy, _ -> false);
  }

  public void checkReadable(String dataset) {
    checkRight(readPolicy.canRead(Identifiers.normalize(dataset)), "read", dataset);
  }

  public void checkWritable(String dataset) {
    checkRight(writePolicy.test(Identifiers.normalize(dataset)), "write", dataset);
  }

  private static void checkRight(boolean isGranted, String action, String dataset) {
    if (!isGranted) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "the token may not %s dataset '%s'".formatted(action, dataset));
    }
  }
}
