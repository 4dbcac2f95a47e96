package dev.lockstep.peer;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Streams;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.common.Futures;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Plans scans and fetches their files. Parsed snapshots and manifests stay in memory and data files
 * on disk, so each object is fetched once, and the objects of one level in parallel.
 */
final class TableReader {
  private static final int MAX_CACHED_SNAPSHOTS = 20_000;
  private static final int MAX_CACHED_MANIFESTS = 300_000;

  /** An evicted file stays for the queries that are about to open it. */
  private static final Duration DELETION_DELAY = Duration.ofMinutes(1);

  private record CachedFile(Path path, long size) {}

  private final ObjectStore store;
  private final FileIO io;
  private final Path directory;
  private final AsyncLoadingCache<String, TableFiles> filesByMetadataLocation;
  private final AsyncLoadingCache<ManifestFile, TableFiles> filesByManifest;
  private final AsyncCache<String, CachedFile> localFiles;

  TableReader(
      ObjectStore store, FileIO io, Path directory, long maxCachedBytes, ExecutorService executor)
      throws IOException {
    this.store = store;
    this.io = io;
    this.directory = Files.createDirectories(directory);
    filesByManifest =
        Caffeine.newBuilder()
            .executor(executor)
            .maximumSize(MAX_CACHED_MANIFESTS)
            .buildAsync(this::readManifest);
    filesByMetadataLocation =
        Caffeine.newBuilder()
            .executor(executor)
            .maximumSize(MAX_CACHED_SNAPSHOTS)
            .buildAsync(
                location ->
                    listSnapshotFiles(TableMetadataParser.read(io, location).currentSnapshot()));
    localFiles =
        Caffeine.newBuilder()
            .executor(Futures.VIRTUAL_THREADS)
            .maximumWeight(maxCachedBytes)
            .<String, CachedFile>weigher((_, file) -> Math.toIntExact(file.size()))
            .evictionListener((_, file, _) -> deleteLater(requireNonNull(file).path()))
            .buildAsync();
  }

  TableFiles listFiles(String metadataLocation) {
    return Futures.await(filesByMetadataLocation.get(metadataLocation));
  }

  TableFiles listSnapshotFiles(@Nullable Snapshot snapshot) {
    List<ManifestFile> manifests = snapshot == null ? List.of() : snapshot.allManifests(io);
    List<TableFiles> parts =
        manifests.stream()
            .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
            .map(filesByManifest::get)
            .toList()
            .stream()
            .map(Futures::await)
            .toList();
    return new TableFiles(
        parts.stream().flatMap(part -> part.dataFiles().stream()).toList(),
        parts.stream().flatMap(part -> part.deleteFiles().stream()).toList());
  }

  /**
   * Fetches {@code files} and returns a subquery for their live rows.
   *
   * @param fetchListener receives the size of each file that was not cached
   */
  String prepareRelation(TableShape shape, TableFiles files, LongConsumer fetchListener) {
    Map<String, Future<CachedFile>> downloads = new HashMap<>();
    for (ContentFile<?> file : files.listAllFiles()) {
      downloads.put(
          file.location(),
          localFiles.get(
              file.location(),
              _ -> {
                fetchListener.accept(file.fileSizeInBytes());
                return downloadFile(file);
              }));
    }
    Map<String, Path> paths = new HashMap<>();
    downloads.forEach((location, download) -> paths.put(location, Futures.await(download).path()));
    return files.formatRelation(shape, paths);
  }

  Path createLocalPath() {
    return directory.resolve(UUID.randomUUID() + ".parquet");
  }

  private CachedFile downloadFile(ContentFile<?> file) {
    Path path = createLocalPath();
    store.downloadRange(file.location(), 0, file.fileSizeInBytes(), path);
    return new CachedFile(path, file.fileSizeInBytes());
  }

  private TableFiles readManifest(ManifestFile manifest) throws IOException {
    Map<Integer, PartitionSpec> specs = Map.of(0, PartitionSpec.unpartitioned());
    if (manifest.content() == ManifestContent.DATA) {
      try (ManifestReader<DataFile> reader = ManifestFiles.read(manifest, io, specs)) {
        return new TableFiles(Streams.stream(reader).toList(), List.of());
      }
    }
    try (ManifestReader<DeleteFile> reader =
        ManifestFiles.readDeleteManifest(manifest, io, specs)) {
      return new TableFiles(List.of(), Streams.stream(reader).toList());
    }
  }

  private static void deleteLater(Path path) {
    CompletableFuture.delayedExecutor(DELETION_DELAY.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> path.toFile().delete());
  }
}
