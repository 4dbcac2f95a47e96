package dev.lockstep.peer;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.common.Backoff;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.projectnessie.client.NessieClientBuilder;
import org.projectnessie.client.api.NessieApiV2;
import org.projectnessie.client.http.HttpClientException;
import org.projectnessie.error.BaseNessieClientServerException;
import org.projectnessie.error.NessieNotFoundException;
import org.projectnessie.model.Branch;
import org.projectnessie.model.CommitMeta;
import org.projectnessie.model.CommitResponse;
import org.projectnessie.model.Content;
import org.projectnessie.model.ContentKey;
import org.projectnessie.model.GetMultipleContentsResponse;
import org.projectnessie.model.IcebergTable;
import org.projectnessie.model.Namespace;
import org.projectnessie.model.Operation;

/** The Nessie branch that holds all tables. Thread-safe. */
final class NessieBranch implements AutoCloseable {
  private static final String BRANCH_NAME = "main";
  private static final int MAX_COMMIT_ATTEMPTS = 100;
  private static final int MAX_READ_RETRIES = 3;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(200));

  /** Commits race for the branch head, and Nessie's throughput peaks at a few concurrent ones. */
  private static final int MAX_CONCURRENT_COMMITS = 2;

  private final NessieApiV2 api;
  private final Semaphore commitPermits = new Semaphore(MAX_CONCURRENT_COMMITS, true);
  private final LongAdder retryCount = new LongAdder();

  NessieBranch(URI url) {
    api =
        NessieClientBuilder.createClientBuilder("HTTP", null).withUri(url).build(NessieApiV2.class);
  }

  long getRetryCount() {
    return retryCount.sum();
  }

  /** Returns the metadata locations of {@code tables} at one commit, the latest. */
  Map<TableSpec, String> readLocations(Collection<TableSpec> tables) {
    Map<ContentKey, Content> contents = readContents(tables).toContentsMap();
    return tables.stream()
        .collect(
            Collectors.toMap(
                table -> table,
                table ->
                    ((IcebergTable) requireNonNull(contents.get(toKey(table))))
                        .getMetadataLocation()));
  }

  void createTables(Dataset dataset, List<WritableTable> tables) {
    publish(
        tables,
        List.of(Operation.Put.of(ContentKey.of(dataset.name()), Namespace.of(dataset.name()))));
  }

  /** Publishes the staged metadata of {@code tables} in one atomic commit. */
  void publishTables(List<WritableTable> tables) {
    publish(tables, List.of());
  }

  @Override
  public void close() {
    api.close();
  }

  private void publish(List<WritableTable> tables, List<Operation> otherOperations) {
    List<Operation> operations =
        Stream.concat(otherOperations.stream(), tables.stream().map(NessieBranch::createPut))
            .toList();
    WritableTable first = tables.getFirst();
    for (int attempt = 0; ; attempt++) {
      // The read supplies the expected hash, and shows whether an attempt that threw was applied.
      GetMultipleContentsResponse head = readContents(List.of(first.getSpec()));
      if (head.toContentsMap().get(toKey(first.getSpec())) instanceof IcebergTable current
          && current.getMetadataLocation().equals(first.getStaged().metadataFileLocation())) {
        tables.forEach(table -> table.markPublished(null));
        return;
      }
      commitPermits.acquireUninterruptibly();
      try {
        CommitResponse response =
            api.commitMultipleOperations()
                .branch((Branch) requireNonNull(head.getEffectiveReference()))
                .operations(operations)
                .commitMeta(CommitMeta.fromMessage("batch"))
                .commitWithResponse();
        Map<ContentKey, String> newIds =
            response.getAddedContents() == null ? Map.of() : response.toAddedContentsMap();
        tables.forEach(table -> table.markPublished(newIds.get(toKey(table.getSpec()))));
        return;
      } catch (BaseNessieClientServerException | RuntimeException e) {
        if (attempt == MAX_COMMIT_ATTEMPTS) {
          throw new IllegalStateException("Nessie refused a commit " + attempt + " times", e);
        }
        retryCount.increment();
      } finally {
        commitPermits.release();
      }
      Uninterruptibles.sleepUninterruptibly(BACKOFF.getDelay(attempt, ThreadLocalRandom.current()));
    }
  }

  private GetMultipleContentsResponse readContents(Collection<TableSpec> tables) {
    for (int attempt = 0; ; attempt++) {
      try {
        return api.getContent()
            .keys(tables.stream().map(NessieBranch::toKey).toList())
            .refName(BRANCH_NAME)
            .getWithResponse();
      } catch (NessieNotFoundException e) {
        throw new IllegalStateException("branch " + BRANCH_NAME + " does not exist", e);
      } catch (HttpClientException e) {
        // A read is a POST, which the HTTP client does not repeat after a connection failure.
        if (attempt == MAX_READ_RETRIES) {
          throw e;
        }
        retryCount.increment();
      }
    }
  }

  private static Operation createPut(WritableTable table) {
    TableMetadata metadata = table.getStaged();
    long snapshotId =
        Optional.ofNullable(metadata.currentSnapshot()).map(Snapshot::snapshotId).orElse(-1L);
    return Operation.Put.of(
        toKey(table.getSpec()),
        IcebergTable.of(
            metadata.metadataFileLocation(), snapshotId, 0, 0, 0, table.getContentId()));
  }

  private static ContentKey toKey(TableSpec table) {
    return ContentKey.of(table.dataset(), table.name());
  }
}
