package dev.lockstep.iceberg.export;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.format.data.ExportChunk;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.server.json.Json;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.iceberg.GenericManifestFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;

/**
 * Divides a table into runs of entries whose exports later versions reuse. Where a run ends depends
 * only on its last entry, so a change costs the export of the run that it is in. See
 * journal/work-on-many-files.md. Blocking and thread-safe.
 */
final class SharedChunks {
  private static final int MEAN_ENTRY_COUNT = 256;
  private static final int MAX_ENTRY_COUNT = 4 * MEAN_ENTRY_COUNT;
  private static final int MAX_CONCURRENT_READS = 64;
  private static final int MAX_CONCURRENT_WRITES = 8;

  /** A node runs two tasks at a time. */
  private static final int CHUNKS_PER_TASK = MAX_CONCURRENT_WRITES / 2;

  private static final long MAX_CACHED_RECORD_COUNT = 200_000;
  private static final String DESCRIPTION_NAME = "description.json";

  /**
   * The export of a chunk. It is stored last, so that the first complete attempt wins.
   *
   * @param manifest the Base64 of {@link ManifestFiles#encode}; empty if no row is live
   */
  record Description(String manifest, List<PositionDeletes.Description> deletes) {}

  /** The exports of the chunks, and the entries that are in none. */
  record Result(
      List<ManifestFile> manifests,
      List<PositionDeletes.Description> deletes,
      List<FileEntry> otherEntries) {}

  private record Run(ExportChunk chunk, List<FileEntry> entries) {}

  private final ObjectStore store;
  private final FileExporter files;
  private final Consumer<List<ChunkTask>> taskRunner;

  /** Cleanup deletes no chunk whose entries a retained version has. */
  private final Cache<ExportChunk, Description> descriptions =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_RECORD_COUNT)
          .weigher((ExportChunk _, Description description) -> 10 + description.deletes().size())
          .build();

  /** {@code taskRunner} has other nodes call {@link #writeChunks}, and may leave tasks undone. */
  SharedChunks(ObjectStore store, FileExporter files, Consumer<List<ChunkTask>> taskRunner) {
    this.taskRunner = taskRunner;
    this.store = store;
    this.files = files;
  }

  Result exportChunks(
      FileExporter.Request request, List<FileEntry> dataEntries, MetadataWriter writer) {
    List<Run> runs = new ArrayList<>();
    List<FileEntry> otherEntries = new ArrayList<>();
    List<FileEntry> run = new ArrayList<>();
    for (FileEntry entry :
        dataEntries.stream()
            .sorted(Comparator.comparingLong(FileEntry::position).thenComparingLong(FileEntry::id))
            .toList()) {
      run.add(entry);
      if (run.size() == MAX_ENTRY_COUNT
          || Hashing.murmur3_32_fixed().hashLong(entry.id()).asInt() % MEAN_ENTRY_COUNT == 0) {
        if (run.size() >= MEAN_ENTRY_COUNT / 8
            && Iterables.all(run, member -> isStable(request, member))) {
          runs.add(new Run(nameChunk(request, run), run));
        } else {
          otherEntries.addAll(run);
        }
        run = new ArrayList<>();
      }
    }
    otherEntries.addAll(run);
    List<Run> missing = new ArrayList<>();
    List<Description> exported = new ArrayList<>();
    Streams.forEachPair(
        runs.stream(),
        FileExporter.mapInBatches(runs, MAX_CONCURRENT_READS, known -> findDescription(known.chunk))
            .stream(),
        (known, description) ->
            description.ifPresentOrElse(exported::add, () -> missing.add(known)));
    List<List<FileEntry>> missingRuns = Lists.transform(missing, Run::entries);
    if (missing.size() > MAX_CONCURRENT_WRITES) {
      taskRunner.accept(
          Lists.partition(missingRuns, CHUNKS_PER_TASK).stream()
              .map(part -> ChunkTask.of(request, part))
              .toList());
    }
    exported.addAll(writeChunks(request, missingRuns, writer));
    return new Result(
        exported.stream()
            .map(Description::manifest)
            .filter(manifest -> !manifest.isEmpty())
            .map(SharedChunks::decodeManifest)
            .toList(),
        exported.stream().flatMap(description -> description.deletes().stream()).toList(),
        otherEntries);
  }

  /** Returns the export of each of {@code runs}, and writes those that are not stored. */
  List<Description> writeChunks(
      FileExporter.Request request, List<List<FileEntry>> runs, MetadataWriter writer) {
    return runs.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_WRITES,
                run -> writeChunk(request, new Run(nameChunk(request, run), run), writer)))
        .toList();
  }

  /**
   * Returns whether {@code entry} has the same live rows in every version, and may stay for long.
   */
  private static boolean isStable(FileExporter.Request request, FileEntry entry) {
    return request.unchangedIds().contains(entry.id())
        && !ExportPlan.getFile(entry).location().isPacked();
  }

  private ExportChunk nameChunk(FileExporter.Request request, List<FileEntry> entries) {
    // Manifests have absolute paths.
    Hasher hasher =
        Hashing.sha256()
            .newHasher()
            .putUnencodedChars(store.getLocation().toString())
            .putBoolean(Iterables.any(entries, request::needsPadding));
    entries.forEach(entry -> hasher.putLong(entry.id()));
    Table table = request.table();
    return new ExportChunk(
        table.getId(),
        table.getSchema().id(),
        entries.stream().mapToLong(FileEntry::id).max().orElseThrow(),
        hasher.hash().asLong());
  }

  private Optional<Description> findDescription(ExportChunk chunk) {
    Description description = descriptions.getIfPresent(chunk);
    try {
      if (description == null) {
        description =
            Json.MAPPER.readValue(
                store.getObject(chunk.getKey(DESCRIPTION_NAME)), Description.class);
        descriptions.put(chunk, description);
      }
      return Optional.of(description);
    } catch (ObjectNotFoundException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot parse the description of " + chunk, e);
    }
  }

  private Description writeChunk(FileExporter.Request request, Run run, MetadataWriter writer) {
    ExportChunk chunk = run.chunk;
    // An export of another version may have stored it while this one wrote its earlier chunks.
    Optional<Description> stored = findDescription(chunk);
    if (stored.isPresent()) {
      return stored.get();
    }
    store.putIfAbsent(
        chunk.getEntryIdsKey(),
        ExportChunk.encodeEntryIds(Lists.transform(run.entries, FileEntry::id)));
    FileExporter.Result result = files.exportEntries(request, run.entries, chunk::getKey);
    try {
      byte[] manifest =
          result.files().isEmpty()
              ? new byte[0]
              : encodeManifest(
                  writer.writeSharedManifest(
                      chunk.getKey(UUID.randomUUID() + ".avro"), result.files()));
      Description description =
          new Description(Base64.getEncoder().encodeToString(manifest), result.deletes());
      store.putIfAbsent(chunk.getKey(DESCRIPTION_NAME), Json.MAPPER.writeValueAsBytes(description));
      descriptions.put(chunk, description);
      return description;
    } catch (ObjectAlreadyExistsException _) {
      return findDescription(chunk).orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot describe " + chunk, e);
    }
  }

  /** The encoding needs a snapshot id, but an append takes only a manifest without one. */
  private static byte[] encodeManifest(ManifestFile manifest) throws IOException {
    return ManifestFiles.encode(GenericManifestFile.copyOf(manifest).withSnapshotId(0L).build());
  }

  private static ManifestFile decodeManifest(String encoded) {
    try {
      return GenericManifestFile.copyOf(ManifestFiles.decode(Base64.getDecoder().decode(encoded)))
          .withSnapshotId(null)
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot decode a shared manifest", e);
    }
  }
}
