package dev.lockstep.transaction;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import java.nio.file.Path;
import java.util.List;

/**
 * The settings of a {@link TransactionManager}.
 *
 * @param scratchDirectory an existing directory for large files on their way to the store
 * @param importPrefixes the {@code s3://bucket/prefix/} locations that imports may reference. The
 *     node reads them with its own credentials, so none is allowed by default.
 */
public record TransactionConfig(
    Path scratchDirectory, List<String> importPrefixes, Scheduler scheduler) {
  public TransactionConfig {
    importPrefixes = List.copyOf(importPrefixes);
  }

  public static TransactionConfig createDefault(Path scratchDirectory) {
    return new TransactionConfig(scratchDirectory, List.of(), SystemScheduler.INSTANCE);
  }

  public TransactionConfig withImportPrefixes(List<String> prefixes) {
    return new TransactionConfig(scratchDirectory, prefixes, scheduler);
  }
}
