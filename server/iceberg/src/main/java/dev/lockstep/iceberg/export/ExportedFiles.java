package dev.lockstep.iceberg.export;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.lockstep.common.Futures;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * Tells which objects a reader of an export may fetch. The manifests list no packs, which datasets
 * share. Blocking and thread-safe.
 */
public final class ExportedFiles {
  private static final long MAX_CACHED_BYTES = 64 << 20;
  private static final int MAX_CONCURRENT_READS = 32;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final ObjectStore store;

  /** Keyed, so that no client can choose a colliding key. */
  private final HashFunction hashFunction;

  /** The sorted hashes of the locations that each export lists, by its own location. */
  private final AsyncCache<String, long[]> hashesByExport =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((String _, long[] hashes) -> ENTRY_OVERHEAD_BYTES + hashes.length * Long.BYTES)
          .expireAfterAccess(Duration.ofHours(1))
          .buildAsync();

  public ExportedFiles(ObjectStore store, SecureRandom random) {
    this.store = store;
    this.hashFunction = Hashing.sipHash24(random.nextLong(), random.nextLong());
  }

  /**
   * The caller holds a lease on the version of {@code prefix}, whose {@code export} it supplies.
   */
  public boolean containsKey(ExportPrefix prefix, Supplier<TableExport> export, String key) {
    if (key.startsWith(prefix.getKey(""))) {
      return true;
    }
    TableExport table = export.get();
    long[] hashes =
        Futures.await(
            hashesByExport.get(
                table.metadataLocation(),
                (_, _) ->
                    CompletableFuture.supplyAsync(
                        () -> readHashes(table), Futures.VIRTUAL_THREADS)));
    return Arrays.binarySearch(hashes, hashLocation(store.getLocation().toAbsoluteKey(key))) >= 0;
  }

  private long[] readHashes(TableExport export) {
    TableMetadata metadata = TableMetadataParser.fromJson(export.metadataJson());
    FileIO files = new ReadOnlyFileIo(store);
    return metadata.currentSnapshot().allManifests(files).stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READS, manifest -> readHashes(manifest, files, metadata)))
        .flatMapToLong(Arrays::stream)
        .sorted()
        .toArray();
  }

  /** Includes the manifest itself, which may be shared with other exports. */
  private long[] readHashes(ManifestFile manifest, FileIO files, TableMetadata metadata) {
    LongStream.Builder hashes = LongStream.builder().add(hashLocation(manifest.path()));
    try (CloseableIterable<String> locations =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.readPaths(manifest, files, metadata.specsById())
            : CloseableIterable.transform(
                ManifestFiles.readDeleteManifest(manifest, files, metadata.specsById()),
                DeleteFile::location)) {
      locations.forEach(location -> hashes.add(hashLocation(location)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read manifest " + manifest.path(), e);
    }
    return hashes.build().toArray();
  }

  private long hashLocation(String location) {
    return hashFunction.hashUnencodedChars(location).asLong();
  }

  private record ReadOnlyFileIo(ObjectStore store) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      return new InMemoryInputFile(location, store.getObject(location));
    }

    @Override
    public OutputFile newOutputFile(String location) {
      throw new UnsupportedOperationException("cannot write " + location);
    }

    @Override
    public void deleteFile(String location) {
      throw new UnsupportedOperationException("cannot delete " + location);
    }
  }
}
