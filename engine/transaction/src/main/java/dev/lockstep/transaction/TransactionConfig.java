package dev.lockstep.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.shard.WriteLayout;
import dev.lockstep.format.table.FileLocation;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The settings of a {@link TransactionManager}.
 *
 * @param scratchDirectory an existing directory for large files on their way to the store
 * @param importPrefixes the {@code s3://bucket/prefix/} locations that imports may reference. The
 *     node reads them with its own credentials, so none is allowed by default.
 * @param resultSigner authenticates the results that nodes store where clients can write
 * @param uploadListener gets each commit before it is submitted, with {@link
 *     dev.lockstep.staging.Stager#getRetainedUploads}. It must not block.
 * @param writeLayouts says how the writes to a dataset are divided among its shards
 */
public record TransactionConfig(
    Path scratchDirectory,
    List<String> importPrefixes,
    Scheduler scheduler,
    HashFunction resultSigner,
    BiConsumer<ChangeSet, Map<FileLocation, byte[]>> uploadListener,
    Function<String, WriteLayout> writeLayouts) {
  public TransactionConfig {
    importPrefixes = List.copyOf(importPrefixes);
  }

  public static TransactionConfig createDefault(Path scratchDirectory, String clusterSecret) {
    return new TransactionConfig(
        scratchDirectory,
        List.of(),
        SystemScheduler.INSTANCE,
        Hashing.hmacSha256(("pending " + clusterSecret).getBytes(UTF_8)),
        (_, _) -> {},
        _ -> WriteLayout.UNDIVIDED);
  }

  public TransactionConfig withImportPrefixes(List<String> prefixes) {
    return new TransactionConfig(
        scratchDirectory, prefixes, scheduler, resultSigner, uploadListener, writeLayouts);
  }

  public TransactionConfig withUploadListener(
      BiConsumer<ChangeSet, Map<FileLocation, byte[]>> listener) {
    return new TransactionConfig(
        scratchDirectory, importPrefixes, scheduler, resultSigner, listener, writeLayouts);
  }

  public TransactionConfig withWriteLayouts(Function<String, WriteLayout> layouts) {
    return new TransactionConfig(
        scratchDirectory, importPrefixes, scheduler, resultSigner, uploadListener, layouts);
  }

  TransactionConfig withScheduler(Scheduler newScheduler) {
    return new TransactionConfig(
        scratchDirectory, importPrefixes, newScheduler, resultSigner, uploadListener, writeLayouts);
  }
}
