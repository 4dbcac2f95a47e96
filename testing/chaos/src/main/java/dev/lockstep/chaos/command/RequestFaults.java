package dev.lockstep.chaos.command;

import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Injects the faults that consist only of requests, and so work on a cluster of any machines. */
record RequestFaults(ClusterAdmin admin, SplittableRandom random, Duration duration) {
  /** Returns a description. */
  String injectFault(FaultKind kind) throws IOException, InterruptedException, SQLException {
    URI node = admin.pickNodeUrl(random);
    return switch (kind) {
      case DUCKDB_MEMORY ->
          StatementFaults.sendStatements(admin, node, StatementFaults.EXHAUSTING_MEMORY, duration);
      case DUCKDB_SPILL -> StatementFaults.exhaustSpillFiles(admin, node);
      case QUERY_HEAP -> StatementFaults.exhaustHeap(admin, node);
      case UPLOAD_TEXT -> new UploadFaults(createDataset()).sendTextFiles();
      case UPLOAD_WIDE_PARQUET -> new UploadFaults(createDataset()).sendWideParquetFiles();
      case EXPANDING_READS -> new ExpansionFaults(createDataset()).sendExpandingReads();
      case LONG_VIEWS -> new ExpansionFaults(createDataset()).createLongViews();
      case LONG_DELETE_LISTS -> new ExpansionFaults(createDataset()).deleteLongLists();
      case MANY_PREPARED_STATEMENTS ->
          ExpansionFaults.prepareManyStatements(
              ClusterAdmin.connectPostgres(admin.pickNode(random), admin.getCluster().token()));
      case CONNECTION_RESETS -> new ConnectionFaults(createDataset()).resetConnections();
      case PAUSED_READERS -> new ConnectionFaults(createDataset()).pauseReaders();
      case QUERY_DISCONNECT -> stopStatements(CancellationFaults.Cause.DISCONNECT);
      case QUERY_CANCEL -> stopStatements(CancellationFaults.Cause.CANCEL);
      case QUERY_TIMEOUT -> stopStatements(CancellationFaults.Cause.TIMEOUT);
      case TOKEN_REVOCATION -> stopStatements(CancellationFaults.Cause.REVOCATION);
      case MANY_TOKENS -> TokenFaults.createManyTokens(admin, admin.pickNode(random));
      case COMPACTION_LARGE_STRINGS, COMPACTION_MANY_FILES, COMPACTION_MISSING_FILE ->
          injectCompactionFault(kind);
      case STORE_503_BURST -> failStoreRequests("slow-down");
      case STORE_EXPIRED_TOKEN -> failStoreRequests("expired-token");
      default ->
          throw new IllegalArgumentException(kind + " needs the processes of a local cluster");
    };
  }

  private FaultDataset createDataset() throws IOException, InterruptedException {
    return FaultDataset.create(admin, random);
  }

  private String stopStatements(CancellationFaults.Cause cause)
      throws IOException, InterruptedException, SQLException {
    return new CancellationFaults(admin, random, cause).stopStatements();
  }

  private String injectCompactionFault(FaultKind kind) throws IOException, InterruptedException {
    try (CompactionFaults faults = new CompactionFaults(admin, random)) {
      return switch (kind) {
        case COMPACTION_LARGE_STRINGS -> faults.writeLargeStrings();
        case COMPACTION_MANY_FILES -> faults.writeManyFiles();
        default -> faults.removeFile();
      };
    }
  }

  private String failStoreRequests(String fault) throws IOException, InterruptedException {
    double probability = List.of(0.3, 0.7, 1.0).get(random.nextInt(3));
    admin.startStoreFault(fault, duration, probability);
    Thread.sleep(duration);
    return "probability " + probability;
  }
}
