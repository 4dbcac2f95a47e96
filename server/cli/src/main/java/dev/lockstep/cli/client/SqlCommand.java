package dev.lockstep.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.lockstep.cli.option.TextFiles;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.transaction.sql.SqlStatements;
import dev.lockstep.transaction.sql.StatementKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs SQL. */
@Command(
    name = "sql",
    description = {
      "Run SQL statements.",
      "Consecutive queries read one version. Consecutive writes form one atomic commit."
    })
public final class SqlCommand extends ClientCommand {
  private static final int MAX_QUOTED_LENGTH = 100;

  @Parameters(
      paramLabel = "SQL",
      description = "Statements, separated by semicolons. Default: standard input.")
  private List<String> scripts = List.of();

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Read the statements from this file.")
  private @Nullable Path file;

  @Mixin private final SelectorOptions selector = new SelectorOptions();
  @Mixin private final CommitOptions commit = new CommitOptions();

  /** Consecutive statements that are all writes or all queries. */
  private record Batch(boolean isWrite, List<String> statements) {}

  @Override
  void runCommand(ApiClient client) throws IOException {
    List<Batch> batches = groupStatements(readStatements());
    long commitCount = batches.stream().filter(Batch::isWrite).count();
    if (batches.isEmpty()) {
      throw createUsageError("There is no statement to run.");
    }
    if (commitCount > 1) {
      throw createUsageError(
          "A query separates the writes, so they cannot form one commit; run them separately.");
    }
    if (commitCount > 0 && selector.isGiven()) {
      throw createUsageError("The --at options apply only to queries; see --base-version.");
    }
    for (Batch batch : batches) {
      if (batch.isWrite()) {
        ObjectNode request = commit.createRequest();
        ArrayNode operations = request.putArray("operations");
        batch.statements().forEach(sql -> operations.addObject().put("op", "sql").put("sql", sql));
        printCommit(commit.sendRequest(client, request));
      } else {
        ObjectNode request = commit.addBranch(selector.toJson());
        ArrayNode statements = request.putArray("statements");
        batch.statements().forEach(sql -> statements.addObject().put("sql", sql));
        for (JsonNode result : client.send("POST", "/v1/query", request).path("results")) {
          printTable(ResultTable.fromQueryResult(result));
        }
      }
    }
  }

  private List<String> readStatements() throws IOException {
    List<String> texts = new ArrayList<>(scripts);
    if (file != null) {
      texts.add(Files.readString(file));
    }
    if (texts.isEmpty()) {
      texts.add(UTF_8.newDecoder().decode(ByteBuffer.wrap(System.in.readAllBytes())).toString());
    }
    return texts.stream()
        .map(TextFiles::stripByteOrderMark)
        // A comment may hold a selector.
        .flatMap(text -> SqlStatements.splitWithComments(text).stream())
        .map(SqlCommand::removeSemicolons)
        .filter(sql -> SqlStatements.classify(sql) != StatementKind.EMPTY)
        .toList();
  }

  private static String removeSemicolons(String sql) {
    StringBuilder text = new StringBuilder(sql);
    Lexer.tokenize(sql).stream()
        .filter(token -> token.matches(";"))
        .forEach(token -> text.setCharAt(token.offset(), ' '));
    return text.toString().strip();
  }

  private List<Batch> groupStatements(List<String> statements) {
    List<Batch> batches = new ArrayList<>();
    for (String sql : statements) {
      StatementKind kind = SqlStatements.classify(sql);
      if (EnumSet.of(StatementKind.BEGIN, StatementKind.COMMIT, StatementKind.ROLLBACK)
          .contains(kind)) {
        throw createUsageError(
            "Remove %s: consecutive writes already form one commit.".formatted(kind));
      }
      // The node explains a lone statement. Among others, it must fail before they commit.
      if (kind == StatementKind.UNSUPPORTED && statements.size() > 1) {
        String text = sql.substring(Lexer.tokenize(sql).getFirst().offset());
        throw createUsageError(
            "Syntax error or unsupported statement: %s"
                .formatted(
                    Ascii.truncate(
                        text.lines().findFirst().orElseThrow(), MAX_QUOTED_LENGTH, "...")));
      }
      if (batches.isEmpty() || batches.getLast().isWrite() != kind.isWrite()) {
        batches.add(new Batch(kind.isWrite(), new ArrayList<>()));
      }
      batches.getLast().statements().add(sql);
    }
    return batches;
  }
}
