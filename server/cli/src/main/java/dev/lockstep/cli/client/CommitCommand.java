package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputFormat;
import dev.lockstep.input.TransactionLogs;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.PartitionPaths;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** Commits files to any number of tables at once. */
@Command(
    name = "commit",
    description = {
      "Load files into tables as one atomic commit. Operations apply in the order given.",
      "Files are .csv, .tsv, .ndjson, .jsonl, .parquet or .arrow, optionally with .gz.",
      "--append and --upsert also take a directory, such as the output of a Spark job."
    })
public final class CommitCommand extends ClientCommand {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  @Option(
      names = "--append",
      arity = "2",
      paramLabel = "TABLE FILE",
      hideParamSyntax = true,
      description = "Append the rows of FILE.")
  private List<String> appendValues = new ArrayList<>();

  @Option(
      names = "--upsert",
      arity = "2",
      paramLabel = "TABLE FILE",
      hideParamSyntax = true,
      description = "Insert or replace rows by primary key.")
  private List<String> upsertValues = new ArrayList<>();

  @Option(
      names = "--overwrite",
      arity = "3",
      paramLabel = "TABLE WHERE FILE",
      hideParamSyntax = true,
      description = "Delete the rows that match WHERE, then insert those of FILE.")
  private List<String> overwriteValues = new ArrayList<>();

  @Option(
      names = "--delete",
      arity = "2",
      paramLabel = "TABLE WHERE",
      hideParamSyntax = true,
      description = "Delete the rows that match WHERE.")
  private List<String> deleteValues = new ArrayList<>();

  @Option(
      names = "--advance",
      arity = "4",
      paramLabel = "DATASET STREAM EXPECTED NEXT",
      hideParamSyntax = true,
      description =
          "Move a stream's position, or refuse the commit. EXPECTED is 'none' for a new stream.")
  private List<String> advanceValues = new ArrayList<>();

  @Option(names = "--sql", paramLabel = "SQL", description = "Run one DDL or DML statement.")
  private List<String> sqlValues = new ArrayList<>();

  @Option(
      names = "--input-option",
      paramLabel = "NAME=VALUE",
      description = "How to read the files, such as date_order=DMY or delimiter=';'.")
  private Map<String, String> inputOptions = new HashMap<>();

  @Mixin private final CommitOptions commit = new CommitOptions();

  private final MultipartBody body = new MultipartBody();
  private final TransactionLogs transactionLogs = new TransactionLogs(CommitCommand::listEntries);

  @Override
  void runCommand(ApiClient client) throws IOException {
    if (!commit.hasBaseVersion()
        && !(upsertValues.isEmpty() && overwriteValues.isEmpty() && deleteValues.isEmpty())) {
      throw createUsageError(
          "--upsert, --overwrite and --delete need --base-version: the version that you read, or"
              + " 'latest' if you read nothing.");
    }
    ObjectNode request = commit.createRequest();
    ArrayNode operations = request.putArray("operations");
    // Each list merges all occurrences of its option; only the parser knows their order.
    for (OptionSpec option : getCommandLine().getParseResult().matchedOptions()) {
      switch (option.longestName()) {
        case "--append" -> addLoads(operations, "append", appendValues);
        case "--upsert" -> addLoads(operations, "upsert", upsertValues);
        case "--overwrite" -> {
          ObjectNode operation =
              addOperation(operations, "overwrite", overwriteValues)
                  .put("where", overwriteValues.removeFirst());
          Path file = Path.of(overwriteValues.removeFirst());
          attachFile(operation, file, /* root= */ file);
        }
        case "--delete" ->
            addOperation(operations, "delete", deleteValues)
                .put("where", deleteValues.removeFirst());
        case "--advance" ->
            operations
                .addObject()
                .put("op", "advance")
                .put("dataset", advanceValues.removeFirst())
                .put("stream", advanceValues.removeFirst())
                .put("expected", parsePosition(advanceValues.removeFirst()))
                .put("next", parsePosition(advanceValues.removeFirst()));
        case "--sql" -> operations.addObject().put("op", "sql").put("sql", sqlValues.removeFirst());
        default -> {}
      }
    }
    if (operations.isEmpty()) {
      throw createUsageError("Give at least one operation, such as --append TABLE FILE.");
    }
    try (ScheduledExecutorService progress = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          progress.scheduleAtFixedRate(
              () -> printProgress(body.describeProgress()),
              PROGRESS_INTERVAL.toMillis(),
              PROGRESS_INTERVAL.toMillis(),
              TimeUnit.MILLISECONDS);
      printCommit(
          client.sendCommit(commit.getKey(), body.getContentType(), body.finishBody(request)));
    }
  }

  private @Nullable Long parsePosition(String text) {
    Long position = Longs.tryParse(text);
    if (position == null && !text.equals("none")) {
      throw createUsageError(
          "--advance has '%s', which is neither a position nor none.".formatted(text));
    }
    return position;
  }

  private static ObjectNode addOperation(ArrayNode operations, String name, List<String> values) {
    return operations.addObject().put("op", name).put("table", values.removeFirst());
  }

  /** Adds one operation for a file, or one for each data file of a directory. */
  private void addLoads(ArrayNode operations, String name, List<String> values) throws IOException {
    String table = values.removeFirst();
    Path path = Path.of(values.removeFirst());
    for (Path file : Files.isDirectory(path) ? listDataFiles(path) : List.of(path)) {
      attachFile(operations.addObject().put("op", name).put("table", table), file, path);
    }
  }

  private List<Path> listDataFiles(Path directory) throws IOException {
    transactionLogs.checkAncestors(directory.toRealPath() + "/");
    // Spark writes an empty text file for a task without rows.
    try (Stream<Path> paths =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (file, attributes) ->
                !attributes.isDirectory()
                    && InputFiles.isDataFile(directory.relativize(file).toString())
                    && (attributes.size() > 0
                        ? !isCompressedEmptyCsv(file)
                        : InputFormat.isNeverEmpty(file.toString())),
            FileVisitOption.FOLLOW_LINKS)) {
      List<Path> files = paths.sorted().toList();
      if (files.isEmpty()) {
        throw createUsageError("Directory %s has no data file.".formatted(directory));
      }
      return files;
    }
  }

  private static boolean isCompressedEmptyCsv(Path file) {
    if (!file.toString().endsWith(".csv.gz")) {
      return false;
    }
    try (InputStream content = new InputFile(file, file.toString()).openStream()) {
      return content.read() < 0;
    } catch (IOException _) {
      return false; // The node reports the damage.
    }
  }

  private static Stream<String> listEntries(String directory) {
    return Stream.ofNullable(new File(directory).list()).flatMap(Stream::of);
  }

  private void attachFile(ObjectNode operation, Path file, Path root) throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw createUsageError("%s is not a readable file.".formatted(file));
    }
    transactionLogs.checkAncestors(file.toRealPath().toString());
    String partName =
        body.addFile(
            file,
            PartitionPaths.getPartitionedName(file, root),
            InputFormat.fromFileName(file.toString()).getContentType());
    operation.put("part", partName).putPOJO("options", inputOptions);
  }
}
