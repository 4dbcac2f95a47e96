package dev.lockstep.chaos.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.util.concurrent.Futures;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Sends one node more uploads at once than its heap could stage, and checks that all commit. */
record UploadFaults(FaultDataset dataset) {
  private static final int WIDE_COLUMN_COUNT = 150;
  private static final int WIDE_ROW_COUNT = 9_000;

  /** {@code uploadCount} copies of a file, whose column c0 has {@code textLength} bytes in all. */
  private record Upload(String contentType, ByteBuffer content, long textLength, int uploadCount) {}

  /** Sends files of short rows and of long values. Returns a description. */
  String sendTextFiles() throws IOException, InterruptedException {
    String value = "x".repeat(15_000_000);
    return sendUploads(
        "c0 VARCHAR",
        List.of(
            new Upload(
                "text/csv",
                ByteBuffer.wrap(("c0\n" + "0123456789\n".repeat(1_000_000)).getBytes(UTF_8)),
                10_000_000,
                12),
            new Upload(
                "text/csv",
                ByteBuffer.wrap(("c0\n" + (value + "\n").repeat(3)).getBytes(UTF_8)),
                3L * value.length(),
                4),
            new Upload(
                "application/x-ndjson",
                ByteBuffer.wrap(("{\"c0\": \"" + value + "\"}\n").repeat(3).getBytes(UTF_8)),
                3L * value.length(),
                4)));
  }

  /** Sends files that are small, but whose pages take 135 MB each. Returns a description. */
  String sendWideParquetFiles() throws IOException, InterruptedException, SQLException {
    return sendUploads(
        listWideColumns("c%d VARCHAR"),
        List.of(
            new Upload(
                "application/vnd.apache.parquet",
                ByteBuffer.wrap(encodeWideParquet()),
                100L * WIDE_ROW_COUNT,
                6)));
  }

  private static String listWideColumns(String template) {
    return IntStream.range(0, WIDE_COLUMN_COUNT)
        .mapToObj(template::formatted)
        .collect(joining(", "));
  }

  private static byte[] encodeWideParquet() throws IOException, SQLException {
    Path file = Files.createTempFile("lockstep-chaos-", ".parquet");
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:duckdb:;autoinstall_known_extensions=false;autoload_known_extensions=false;threads=1");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT %s FROM (SELECT lpad(range::TEXT, 100, '0') AS v FROM range(%d))) TO '%s' (FORMAT parquet, COMPRESSION zstd)"
              .formatted(
                  listWideColumns("v AS c%d"), WIDE_ROW_COUNT, file.toString().replace("'", "''")));
      return Files.readAllBytes(file);
    } finally {
      Files.delete(file);
    }
  }

  private String sendUploads(String columns, List<Upload> uploads)
      throws IOException, InterruptedException {
    String table = dataset.name() + ".target";
    dataset.commitSql("CREATE TABLE %s (%s)".formatted(table, columns));
    List<Callable<Long>> requests = new ArrayList<>();
    for (Upload upload : uploads) {
      requests.addAll(Collections.nCopies(upload.uploadCount(), () -> sendUpload(table, upload)));
    }
    long textLength;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      textLength = executor.invokeAll(requests).stream().mapToLong(Futures::getUnchecked).sum();
    }
    dataset.checkNumber("SELECT sum(strlen(c0))::BIGINT FROM " + table, textLength);
    return requests.size() + " uploads to " + dataset.dropDataset();
  }

  private long sendUpload(String table, Upload upload) throws IOException, InterruptedException {
    String header =
        """
        --boundary
        Content-Disposition: form-data; name="commit"

        {"operations": [{"op": "append", "table": "%s", "part": "rows"}]}
        --boundary
        Content-Disposition: form-data; name="rows"
        Content-Type: %s

        """
            .formatted(table, upload.contentType())
            .replace("\n", "\r\n");
    var request =
        dataset
            .createRequest("POST", "/v1/commits", Map.of())
            .setHeader("Content-Type", "multipart/form-data; boundary=boundary")
            .POST(
                BodyPublishers.concat(
                    BodyPublishers.ofString(header),
                    // Unlike ofByteArray, this does not copy the content for each request.
                    BodyPublishers.ofInputStream(
                        () -> new ByteArrayInputStream(upload.content().array())),
                    BodyPublishers.ofString("\r\n--boundary--\r\n")));
    FaultDataset.checkSuccess(dataset.sendRequest(request), "an upload of " + upload.contentType());
    return upload.textLength();
  }
}
