package dev.lockstep.postgres;

import static dev.lockstep.postgres.RawClient.encodeFields;
import static dev.lockstep.postgres.RawClient.encodeMessage;
import static dev.lockstep.postgres.RawClient.encodePacket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.postgres.command.CommandParser;
import dev.lockstep.postgres.copy.CopyOptions;
import dev.lockstep.postgres.copy.CopyRows;
import dev.lockstep.postgres.type.BinaryCodec;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.postgres.type.TextEncoder;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.staging.RowReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Feeds mutated input to each parser, which must accept it or refuse it with a client error. */
class FuzzTest extends EndpointTestBase {
  private static final long SEED = Long.getLong("fuzz.seed", 7);
  private static final String INTERNAL_ERROR = "E:XX000";
  private static final short ONE = 1;
  private static final List<String> STATEMENTS =
      List.of(
          "SET LOCAL lockstep . version TO - 1 , 'a'",
          "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED , READ ONLY",
          "START TRANSACTION NOT DEFERRABLE",
          "COMMIT WORK AND NO CHAIN",
          "DEALLOCATE PREPARE ALL",
          "SHOW TIME ZONE",
          "COPY a . b ( c , d ) FROM STDIN WITH ( FORMAT csv , DELIMITER E'\\t' , HEADER , NULL $$x$$ )",
          "COPY b FROM STDIN CSV HEADER QUOTE AS '\"'",
          "SELECT CAST ( $1 AS regclass ) , c . oid :: pg_catalog . regtype , '\\x00' :: bytea , current_user",
          "SELECT a [ 1 ] FROM pg_class , string_to_array( 'a' ) s , information_schema . columns",
          "SELECT a OPERATOR ( pg_catalog . ~ ) 'b' COLLATE pg_catalog . default FROM unnest( b ) AS c");

  private static byte[] mutate(byte[] original, Random random) {
    byte[] bytes =
        random.nextInt(8) == 0
            ? Arrays.copyOf(original, random.nextInt(original.length + 4))
            : original.clone();
    for (int count = random.nextInt(3); count > 0 && bytes.length > 0; count--) {
      bytes[random.nextInt(bytes.length)] =
          switch (random.nextInt(3)) {
            case 0 -> (byte) (random.nextInt(4) - 1);
            case 1 -> original[random.nextInt(original.length)];
            default -> (byte) random.nextInt();
          };
    }
    return bytes;
  }

  private static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Runs {@code parser} many times, and checks that the input is a mix of valid and invalid. */
  private static void fuzzParser(int runCount, Consumer<Random> parser) {
    Random random = new Random(SEED);
    int refusalCount = 0;
    for (int run = 0; run < runCount; run++) {
      try {
        parser.accept(random);
      } catch (PostgresException | LockstepException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(runCount / 20, runCount - runCount / 20);
  }

  @Test
  void parsesOrRefusesStatements() {
    List<String> vocabulary = Splitter.on(' ').splitToList(String.join(" ", STATEMENTS));
    fuzzParser(
        50_000,
        random -> {
          List<String> words =
              new ArrayList<>(Splitter.on(' ').splitToList(pickElement(STATEMENTS, random)));
          for (int count = random.nextInt(4); count > 0 && !words.isEmpty(); count--) {
            int index = random.nextInt(words.size());
            switch (random.nextInt(4)) {
              case 0 -> words.remove(index);
              case 1 -> words.subList(index, words.size()).clear();
              default -> words.add(index, pickElement(vocabulary, random));
            }
          }
          String sql = String.join(" ", words);
          CommandParser.parse(sql, Lexer.tokenize(sql));
        });
  }

  @Test
  void decodesOrRefusesParameters() {
    Map<String, Object> samples =
        ImmutableMap.<String, Object>builder()
            .put("BIGINT", 7L)
            .put("DOUBLE", 1e-9)
            .put("DECIMAL(18,4)", new BigDecimal("-12345.6780"))
            .put("BLOB", new byte[] {1, 2})
            .put("DATE", LocalDate.EPOCH)
            .put("TIME", LocalTime.NOON)
            .put("TIMESTAMPTZ", Instant.EPOCH)
            .put("INTERVAL", "1 day")
            .put("UUID", new UUID(1, 2))
            .put("VARCHAR[]", Arrays.asList("a\"b", null, "é"))
            .put("INTEGER[]", List.of(1, 2))
            .buildOrThrow();
    List<String> typeNames = List.copyOf(samples.keySet());
    fuzzParser(
        100_000,
        random -> {
          String typeName = pickElement(typeNames, random);
          PostgresType type = PostgresType.fromEngineName(typeName);
          SqlLiterals.render(
              random.nextBoolean()
                  ? BinaryCodec.decode(
                      type, mutate(BinaryCodec.encode(type, samples.get(typeName)), random))
                  : TextDecoder.decode(
                      type,
                      new String(
                          mutate(
                              TextEncoder.encode(type, samples.get(typeName), ZoneOffset.UTC),
                              random),
                          UTF_8),
                      ZoneOffset.UTC));
        });
  }

  @Test
  void loadsOrRefusesCopyData(@TempDir Path directory) throws SQLException {
    execute("CREATE TABLE t (a BIGINT, b VARCHAR, c BLOB)");
    TableSchema schema;
    try (var opened =
        endpoint
            .node()
            .getServices()
            .snapshots()
            .openSnapshot(new VersionSelector.Latest(), List.of())) {
      schema = opened.snapshot().getTable(new TableName(dataset, "t")).getSchema();
    }
    Map<String, String> samples =
        Map.of(
            "text",
            "1\ta\\n\\x4\\101é\t\\\\001\n2\t\\N\t\\\\x00\r\n\\.\n",
            "csv",
            "1,\"a\"\"\n\",\\x00\r\n2,,\\001\n");
    fuzzParser(
        10_000,
        random -> {
          String format = random.nextBoolean() ? "text" : "csv";
          try {
            Path file =
                Files.write(
                    directory.resolve("data"), mutate(samples.get(format).getBytes(UTF_8), random));
            try (RowReader reader =
                new CopyRows(
                        file,
                        List.of("a", "b", "c"),
                        CopyOptions.parse(Map.of("format", format)),
                        false,
                        ZoneOffset.UTC)
                    .openReader(schema)) {
              for (Object[] row = reader.readRow(); row != null; row = reader.readRow()) {
                assertThat(row).hasSize(3);
              }
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Test
  void survivesMutatedMessages() throws Exception {
    execute("CREATE TABLE t (id BIGINT)");
    List<byte[]> messages =
        List.of(
            encodeFields('P', "s", "SELECT $1 + 1", ONE, 23),
            encodeFields('B', "p", "s", ONE, ONE, ONE, 4, 41, ONE, ONE),
            encodeFields('D', 'S', "s"),
            encodeFields('D', 'P', "p"),
            encodeFields('E', "p", 1),
            encodeFields('S'),
            encodeFields('C', 'S', "s"),
            encodeFields('Q', "BEGIN; SET statement_timeout = '1s'; SHOW ALL"),
            encodeFields('Q', "ROLLBACK"),
            encodeFields('Q', "COPY t FROM STDIN"),
            encodeFields('d', "1\n".getBytes(UTF_8)),
            encodeFields('c'),
            encodeFields('f', "no"),
            encodeFields('H'));
    Random random = new Random(SEED);
    Set<String> responses = new HashSet<>();
    for (int run = 0; run < 300; run++) {
      ByteArrayOutputStream stream = new ByteArrayOutputStream();
      for (int index = 0; index < 3 * messages.size(); index++) {
        byte[] message =
            random.nextInt(8) == 0
                ? pickElement(messages, random)
                : messages.get(index % messages.size());
        byte[] body = Arrays.copyOfRange(message, 1, message.length);
        stream.write(
            encodeMessage(
                (char) message[0],
                body.length > 0 && random.nextInt(4) == 0 ? mutate(body, random) : body));
      }
      try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
        responses.addAll(
            exchangeBytes(
                client,
                run % 4 == 0 ? mutate(stream.toByteArray(), random) : stream.toByteArray()));
      }
    }

    assertThat(responses).contains("D", "E:08P01", "C:COPY 1").doesNotContain(INTERNAL_ERROR);
    TestNodes.waitUntil(
        () -> endpoint.node().getServices().admission().getActiveRequestCount() == 0);
  }

  @Test
  void survivesMutatedHandshakes() throws Exception {
    byte[] clientFirst = "n,,n=,r=abc".getBytes(UTF_8);
    byte[] handshake =
        encodeFields(
            encodePacket(
                RawClient.PROTOCOL_3_0, "user", "lockstep", "options", "-c a=b --c=d\\ e", ""),
            encodeMessage('p', "SCRAM-SHA-256", clientFirst.length, clientFirst),
            encodeMessage('p', ("c=biws,r=abc,p=" + "A".repeat(43) + "=").getBytes(UTF_8)));
    Random random = new Random(SEED);
    Set<String> responses = new HashSet<>();
    for (int run = 0; run < 1000; run++) {
      try (RawClient client = new RawClient(endpoint)) {
        responses.addAll(exchangeBytes(client, mutate(handshake, random)));
      }
    }

    assertThat(responses).contains("R", "E:08P01").doesNotContain(INTERNAL_ERROR, "Z:I");
  }

  /** Returns all responses. A hang surfaces as a read timeout. */
  private static List<String> exchangeBytes(RawClient client, byte[] bytes) throws IOException {
    try {
      client.send(bytes);
      client.finishSending();
      return client.readUntilClosed();
    } catch (SocketException e) {
      // A server that closes with unread input resets the connection.
      return List.of();
    }
  }
}
