package dev.lockstep.commit.retention;

import java.util.function.Predicate;

/**
 * The datasets of which a caller may read every row. A version keeps the data of all datasets, so
 * these rights decide for how long the caller can keep one from expiring.
 *
 * @param canReadAll also covers datasets that do not exist yet
 * @param isReadable is asked with normalized names
 */
public record ReadRights(boolean canReadAll, Predicate<String> isReadable) {
  public static final ReadRights ALL = new ReadRights(/* canReadAll= */ true, _ -> true);

  public static ReadRights ofDatasets(Predicate<String> isReadable) {
    return new ReadRights(/* canReadAll= */ false, isReadable);
  }
}
