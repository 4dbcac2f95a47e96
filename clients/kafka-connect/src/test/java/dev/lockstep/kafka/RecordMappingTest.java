package dev.lockstep.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordMappingTest extends SinkTestBase {
  private static final String ADD_COLUMNS = "lockstep.add-columns=true";

  @Test
  void reportsInvalidRecordThatATombstoneFollows() throws Exception {
    dataset = cluster.createDataset("last (id INT PRIMARY KEY, time BIGINT)", "history (id INT)");
    topics.addRecord("topic", 1, "{'id': 1, 'time': 'text'}");
    topics.addRecord("topic", 1, null);
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE, "lockstep.tables=topic=last,topic=history");

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(0L);
    assertThat(dataset.countRows("history")).isZero();
  }

  @Test
  void readsTheFieldsOfAKeyThatIsJsonAsBytes() throws Exception {
    dataset =
        cluster.createDataset(
            "trucks (id INT PRIMARY KEY, name VARCHAR)",
            "trailers (id INT PRIMARY KEY, name VARCHAR)");
    Function<String, byte[]> encodeKey =
        text -> text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    topics.addRecord("topic", encodeKey.apply("{'id': 7}"), "{'id': 7, 'name': 'truck'}");
    topics.addRecord(
        "topic", encodeKey.apply("{'kind': 'trailer', 'id': 7}"), "{'id': 7, 'name': 'trailer'}");
    topics.addRecord("topic", encodeKey.apply("{'id': 8}"), "{'id': 8}");
    topics.addRecord("topic", encodeKey.apply("{'id': 8}"), null);

    startWorker("lockstep.route-field=kind", "lockstep.tables=topic=trucks,trailer=trailers")
        .loadAllRecords();

    assertThat(dataset.queryColumn("SELECT name FROM ds.trucks")).containsExactly("truck");
    assertThat(dataset.queryColumn("SELECT name FROM ds.trailers")).containsExactly("trailer");
  }

  @Test
  void loadsNestedColumns() throws Exception {
    dataset =
        cluster.createDataset(
            "events (id INT, gps STRUCT(lat DOUBLE, \"order\" VARCHAR), counts MAP(INT, BLOB[]))");
    Schema gps = SchemaBuilder.struct().field("lat", Schema.FLOAT32_SCHEMA).build();
    Schema schema =
        SchemaBuilder.struct()
            .field("id", Schema.INT32_SCHEMA)
            .field("gps", gps)
            .field(
                "counts",
                SchemaBuilder.map(Schema.INT32_SCHEMA, SchemaBuilder.array(Schema.BYTES_SCHEMA)))
            .build();
    topics.addRecord(
        "events",
        null,
        new Struct(schema)
            .put("id", 1)
            .put("gps", new Struct(gps).put("lat", 0.1f))
            .put("counts", Map.of(7, List.of(new byte[] {'a'}))));
    topics.addRecord("events", null, "{'id': 2, 'gps': {'lat': 2}, 'counts': {'7': ['Yg==']}}");
    topics.addRecord("events", null, Map.of("id", 3, "gps", Map.of("lat", Double.NaN)));
    topics.addRecord("events", null, Map.of("id", 4, "gps", Map.of("order", Double.NaN)));
    topics.addRecord("events", null, "{'id': 5, 'gps': {'lat': 'north'}}");
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(3L, 4L);
    assertThat(
            dataset.queryColumn(
                "SELECT concat(gps.lat, counts[7][1]::VARCHAR) FROM ds.events ORDER BY id"))
        .containsExactly("0.10000000149011612a", "2.0b", "nan");
  }

  @Test
  void changesNoNumberOrTimeOfASchema() throws Exception {
    dataset = cluster.createDataset("events (number DOUBLE, text VARCHAR)");
    topics.addRecord("events", null, Map.of("number", new BigDecimal("9007199254740993")));
    topics.addRecord("events", null, Map.of("text", Float.POSITIVE_INFINITY));
    Schema schema =
        SchemaBuilder.struct()
            .field("number", Schema.FLOAT32_SCHEMA)
            .field("text", Time.SCHEMA)
            .build();
    topics.addRecord(
        "events",
        null,
        new Struct(schema)
            .put("number", 0x1.d6f346p26f)
            .put("text", Time.toLogical(Time.SCHEMA, 86_400_000)));
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(0L, 1L);
    assertThat(dataset.queryRows("SELECT number::BIGINT, text FROM ds.events"))
        .containsExactly(List.of(123456792L, "24:00:00"));
  }

  @Test
  void appliesUpsertsAndTombstonesInOrder() throws Exception {
    dataset =
        cluster.createDataset(
            "last (id INT PRIMARY KEY, time BIGINT)",
            "latest (id BIGINT PRIMARY KEY, time BIGINT NOT NULL) LATEST BY (time)",
            "history (time BIGINT)");
    FakeWorker worker = startWorker("lockstep.tables=topic=last, topic=latest, topic=history");
    Map<Object, Long> last = new HashMap<>();
    Map<Object, Long> latest = new HashMap<>();
    long rowCount = 0;
    Random random = new Random(1);
    for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
      for (int index = 0; index < 8_000; index++) {
        long id = random.nextLong(2_000);
        long time = random.nextLong(100);
        if (random.nextInt(4) == 0) {
          topics.addRecord("topic", Long.toString(id), null);
          last.remove(id);
          latest.remove(id);
        } else {
          topics.addRecord(
              "topic",
              (int) id,
              random.nextBoolean()
                  ? Map.of("time", time)
                  : Map.of("ID", (double) id, "time", time));
          last.put(id, time);
          latest.merge(id, time, Math::max);
          rowCount++;
        }
      }
      worker.loadAllRecords();

      assertThat(readTimes("last")).isEqualTo(last);
      assertThat(readTimes("latest")).isEqualTo(latest);
      assertThat(dataset.countRows("history")).isEqualTo(rowCount);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "VARCHAR | it's $1 \0 😀 | it's $1 \0 😀 | other",
        "BOOLEAN | true | true | false",
        "DECIMAL(30,2) | 1000.50 | 1.0005e3 | 1000.51",
        "UUID | 0000000a-0000-0000-0000-000000000001 | 0000000A-0000-0000-0000-000000000001 | 0000000b-0000-0000-0000-000000000001",
        "BLOB | AP8= | AP8 | AA==",
        "DATE | 1969-07-20 | 1969-07-20 | 2027-01-07",
        "TIMESTAMP | 2027-01-07 12:00 | 2027-01-07T14:00:00+02:00 | 2027-01-07T14:00:00",
        "TIMESTAMPTZ | 2027-01-07T12:00:00.000001Z | 2027-01-07T12:00:00.000001 | 2027-01-07T12:00:00Z"
      })
  void deletesByCompositeKey(String type, String value, String equalValue, String otherValue)
      throws Exception {
    dataset =
        cluster.createDataset(
            "t (\"a\"\"\" %s, b %s, n INT, PRIMARY KEY (\"a\"\"\", b))".formatted(type, type));
    FakeWorker worker = startWorker();
    topics.addRecord("t", Map.of("a\"", value, "b", value), Map.of("n", 1));
    topics.addRecord("t", Map.of("a\"", value, "b", otherValue), Map.of("n", 2));
    topics.addRecord("t", Map.of("a\"", otherValue, "b", otherValue), Map.of("n", 3));
    worker.loadAllRecords();
    topics.addRecord("t", Map.of("a\"", value, "b", value), Map.of("n", 4));
    topics.addRecord(
        "t",
        new ObjectMapper().writeValueAsString(Map.of("a\"", equalValue, "b", equalValue)),
        null);
    topics.addRecord("t", Map.of("a\"", otherValue, "b", otherValue), null);

    worker.loadAllRecords();

    assertThat(dataset.queryColumn("SELECT n FROM ds.t")).containsExactly(2L);
  }

  @Test
  void deletesNothingForInexactOrAmbiguousKey() throws Exception {
    dataset =
        cluster.createDataset(
            "a (id DECIMAL(5,1) PRIMARY KEY)", "b (other INT PRIMARY KEY)", "c (id INT)");
    FakeWorker worker = startWorker("lockstep.tables=a,b,c,both=a,both=b", DEAD_LETTER_QUEUE);
    topics.addRecord("both", null, "{'id': 7, 'other': 7}");
    worker.loadAllRecords();
    topics.addRecord("a", "7.01", null);
    topics.addRecord("b", "7.01", null);
    topics.addRecord("both", "7", null);
    topics.getLog("c").records.addAll(Collections.nCopies(2, null));
    topics.addRecord("c", "7", null);

    worker.loadAllRecords();

    assertThat(dataset.countRows("a")).isOne();
    assertThat(dataset.countRows("b")).isOne();
    assertThat(worker.deadLetters.get(0L)).contains("'7.01' is not a valid INTEGER");
    assertThat(worker.deadLetters.get(1L)).contains("no value for key column 'id'");
    assertThat(worker.deadLetters.get(2L)).contains("has a primary key");
  }

  @Test
  void refusesFloatsThatMayHaveLostDigits() throws Exception {
    dataset =
        cluster.createDataset("t (id BIGINT PRIMARY KEY, total BIGINT, amount DECIMAL(38,2))");
    topics.addRecord("t", null, Map.of("id", 1L << 53, "total", 16_777_215f));
    topics.addRecord("t", null, Map.of("id", 0x1p53));
    topics.addRecord("t", 0x1p53, null);
    topics.addRecord("t", null, Map.of("id", 1.2345679E+8f));
    topics.addRecord("t", null, "{'id': 1.23457E+17}");
    topics.addRecord("t", null, "{'id': 9007199254740992.0}");
    topics.addRecord("t", null, Map.of("id", 1, "total", 1.2345679E+8f));
    topics.addRecord("t", null, Map.of("id", 2, "amount", 0x1p60));
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(dataset.queryRows("SELECT id, total FROM ds.t"))
        .containsExactly(List.of(1L << 53, 16_777_215L));
    assertThat(worker.deadLetters.values())
        .hasSize(7)
        .allMatch(error -> error.contains("may have lost digits"));
  }

  @Test
  void refusesNestedNanAndOtherNotationsOfARoundedInteger() throws Exception {
    dataset = cluster.createDataset("t (x DOUBLE, j JSON)");
    topics.addRecord("t", null, Map.of("j", Map.of("v", Double.NaN)));
    topics.addRecord("t", null, Map.of("j", List.of(Float.NEGATIVE_INFINITY)));
    topics.addRecord("t", null, "{'x': '9007199254740993'}");
    topics.addRecord("t", null, "{'x': -9007199254740993.0}");
    topics.addRecord("t", null, "{'x': '9007199254740994'}");
    topics.addRecord("t", null, "{'x': 9007199254740996.0}");
    topics.addRecord("t", null, "{'x': 1e23}");
    topics.addRecord("t", null, Map.of("x", Double.POSITIVE_INFINITY, "j", List.of(0.5)));
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(0L, 1L, 2L, 3L);
    assertThat(dataset.queryColumn("SELECT x FROM ds.t ORDER BY 1"))
        .containsExactly(0x1p53 + 2, 0x1p53 + 4, 1e23, Double.POSITIVE_INFINITY);
  }

  @Test
  void refusesRecordWhoseTombstoneWouldDeleteAnotherRow() throws Exception {
    dataset = cluster.createDataset("t (id VARCHAR PRIMARY KEY)");
    String key = "{\"id\": \"a\"}";
    String keyWithoutColumn = "{\"name\": \"a\"}";
    topics.addRecord("t", key, Map.of("id", "a"));
    topics.addRecord("t", key, Map.of("id", key));
    topics.addRecord("t", keyWithoutColumn, Map.of("id", keyWithoutColumn));
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(1L);
    assertThat(dataset.queryColumn("SELECT id FROM ds.t ORDER BY 1"))
        .containsExactly("a", keyWithoutColumn);
  }

  @Test
  void refusesToRoundAnIntegerBeyond64Bits() throws Exception {
    dataset = cluster.createDataset("t (id INT)");
    topics.addRecord("t", null, "{'hash': 5}");
    topics.addRecord("t", null, "{'hash': 18446744073709551615}");
    topics.addRecord("t", null, "{'hash': 100000000000000000000}");
    FakeWorker worker = startWorker(ADD_COLUMNS, DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(dataset.queryColumn("SELECT hash FROM ds.t ORDER BY 1")).containsExactly(5.0, 1e20);
    assertThat(worker.deadLetters.get(1L)).contains("cannot hold the integer 18446744073709551615");
  }

  @Test
  void routesByFieldOfValueOrKey() throws Exception {
    TestCluster.Dataset other = cluster.createDataset("faults (id INT, kind VARCHAR)");
    dataset = cluster.createDataset("trips (id INT PRIMARY KEY)", "unlisted (id INT)");
    topics.addRecord("mixed", null, "{'kind': 'trips', 'id': 1}");
    topics.addRecord("mixed", null, "{'kind': 'trips', 'id': 2}");
    topics.addRecord("mixed", null, "{'kind': 'fault', 'id': 3}");
    topics.addRecord("mixed", null, "{'kind': 'unlisted', 'id': 4}");
    topics.addRecord("mixed", Map.of("kind", "trips", "id", 1), null);
    topics.addRecord("trips", null, "{'id': 5}");
    FakeWorker worker =
        startWorker(
            "lockstep.route-field=kind",
            "lockstep.tables=trips,fault=" + other.name + ".faults",
            DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(dataset.queryColumn("FROM ds.trips ORDER BY id")).containsExactly(2L, 5L);
    assertThat(other.queryRows("FROM ds.faults")).containsExactly(List.of(3L, "fault"));
    assertThat(worker.deadLetters).containsOnlyKeys(3L);
  }

  @Test
  void addsColumnsForConnectTypes() throws Exception {
    dataset = cluster.createDataset("t (optional INT)");
    Schema inner =
        SchemaBuilder.struct()
            .field("at", Timestamp.SCHEMA)
            .field("amounts", SchemaBuilder.array(Decimal.schema(2)))
            .build();
    Schema schema =
        SchemaBuilder.struct()
            .field("optional", SchemaBuilder.int32().optional().defaultValue(5).build())
            .field("small", Schema.INT8_SCHEMA)
            .field("float", Schema.FLOAT32_SCHEMA)
            .field("flag", Schema.BOOLEAN_SCHEMA)
            .field("bytes", Schema.BYTES_SCHEMA)
            .field("amount", Decimal.schema(2))
            .field("date", org.apache.kafka.connect.data.Date.SCHEMA)
            .field("time", Time.SCHEMA)
            .field("at", Timestamp.SCHEMA)
            .field("a \"nested\" $1", inner)
            .field("map", SchemaBuilder.map(Schema.INT32_SCHEMA, Schema.STRING_SCHEMA))
            .build();
    BigDecimal amount = new BigDecimal("1234567890123456789012.30");
    Instant instant = Instant.parse("1500-07-20T20:17:40.123Z");
    topics.addRecord(
        "t",
        null,
        new Struct(schema)
            .put("small", (byte) -1)
            .put("float", Float.NEGATIVE_INFINITY)
            .put("flag", true)
            .put("bytes", ByteBuffer.wrap(new byte[] {9, 0, -1}, 1, 2))
            .put("amount", amount)
            .put("date", Date.from(Instant.parse("1500-07-20T00:00:00Z")))
            .put("time", Date.from(Instant.ofEpochMilli(3_600_001)))
            .put("at", Date.from(instant))
            .put(
                "a \"nested\" $1",
                new Struct(inner).put("at", Date.from(instant)).put("amounts", List.of(amount)))
            .put("map", Map.of(1, "Zoë")));

    startWorker(ADD_COLUMNS).loadAllRecords();

    assertThat(Iterables.getOnlyElement(dataset.queryRows("FROM ds.t")))
        .containsExactly(
            null,
            -1L,
            Double.NEGATIVE_INFINITY,
            true,
            new byte[] {0, -1},
            amount,
            LocalDate.of(1500, 7, 20),
            "01:00:00.001",
            instant,
            "{\"at\":\"1500-07-20T20:17:40.123Z\",\"amounts\":[1234567890123456789012.30]}",
            "[[1,\"Zoë\"]]");
  }

  @Test
  void keepsDigitsAndStringsOfJsonText() throws Exception {
    dataset = cluster.createDataset("t (a DECIMAL(38,10), b JSON, c JSON, d VARCHAR, e BIGINT)");
    String nested = "{\"n\":[123456789012345678901234567890,0.10,-0.0,null],\"s\":\"é\"}";
    topics.addRecord(
        "t",
        null,
        ("{\"a\": 12345678901234567890.0123456789, \"b\": "
                + nested
                + ", \"c\": \"1\", \"D\": \"😀\", \"e\": 9223372036854775807, \"absent\": null}")
            .getBytes(UTF_8));

    startWorker().loadAllRecords();

    assertThat(dataset.queryRows("FROM ds.t"))
        .containsExactly(
            List.of(
                new BigDecimal("12345678901234567890.0123456789"),
                nested,
                "\"1\"",
                "😀",
                Long.MAX_VALUE));
  }

  @Test
  void rejectsValuesThatWouldChange() throws Exception {
    dataset =
        cluster.createDataset("t (id INT, text VARCHAR, real DOUBLE, doc JSON)", "copy (id INT)");
    List<Object> invalidValues =
        List.of(
            "{'id': 1.5}",
            "{'id': 4294967297}",
            "{'id': 1, 'ID': 2}",
            "{'id': 1, 'id': null}",
            "{'id': 1} {'id': 2}",
            "[1]",
            "",
            7,
            "{'id': 1, 'text': {}}",
            "{'doc': [1",
            "{'doc': " + "[".repeat(5_000),
            Map.of("text", "\uD800"),
            Map.of("doc", "\uD800"),
            Map.of("text", new byte[] {1}),
            Map.of("real", (1L << 53) + 1),
            Map.of("real", Long.MAX_VALUE),
            Map.of(1, 2));
    invalidValues.forEach(value -> topics.addRecord("t", null, value));
    topics.addRecord("t", null, "{'id': 3}");
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE, "lockstep.tables=t=copy,t");

    worker.loadAllRecords();

    assertThat(worker.deadLetters)
        .containsOnlyKeys(LongStream.range(0, invalidValues.size()).boxed().toList());
    assertThat(dataset.queryColumn("SELECT id FROM ds.t UNION ALL FROM ds.copy"))
        .containsExactly(3L, 3L);
  }

  @Test
  void addsNoColumnForInvalidRecordAndAcceptsLaterFractions() throws Exception {
    dataset = cluster.createDataset("t (id INT)");
    topics.addRecord("t", null, "{'id': 'text', 'noise': 1}");
    topics.addRecord("t", null, "{'id': 0, '': 1}");
    topics.addRecord("t", null, "{'id': 1, 'volts': 12}");
    topics.addRecord("t", null, "{'id': 2, 'Volts': 12.5}");
    FakeWorker worker = startWorker(ADD_COLUMNS, DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(dataset.queryRows("FROM ds.t ORDER BY id"))
        .containsExactly(List.of(1L, 12.0), List.of(2L, 12.5));
    assertThat(worker.deadLetters).containsOnlyKeys(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void usesColumnThatAnotherWriterHasAdded(boolean addsColumns) throws Exception {
    dataset = cluster.createDataset("t (id INT)");
    topics.addRecord("t", null, "{'id': 1}");
    FakeWorker worker = startWorker("lockstep.add-columns=" + addsColumns);
    worker.loadAllRecords();
    dataset.executeSql("ALTER TABLE ds.t ADD COLUMN extra JSON");
    topics.addRecord("t", null, "{'id': 2, 'extra': '1'}");

    worker.loadAllRecords();

    assertThat(dataset.queryColumn("SELECT extra FROM ds.t ORDER BY id"))
        .containsExactly(null, "\"1\"");
  }

  @Test
  void addsNoJsonColumnThatWouldTakeTheStructsOfFilesFromFieldColumns() throws Exception {
    dataset = cluster.createDataset("t (gps_lat DOUBLE)");
    topics.addRecord("t", null, "{'GPS': {'lat': 1}}");
    topics.addRecord("t", null, "{'gps_lat': 2, 'trip': {'id': 3}}");
    FakeWorker worker = startWorker("lockstep.add-columns=true", DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(0L);
    assertThat(dataset.queryRows("FROM ds.t")).containsExactly(List.of(2.0, "{\"id\":3}"));
  }

  @Test
  void encodesForColumnThatWasReplaced() throws Exception {
    dataset = cluster.createDataset("t (note VARCHAR)");
    topics.addRecord("t", null, "{'note': '1'}");
    FakeWorker worker = startWorker();
    worker.loadAllRecords();
    dataset.executeSql("CREATE OR REPLACE TABLE ds.t (note JSON)");
    topics.addRecord("t", null, "{'note': '2'}");

    worker.loadAllRecords();

    assertThat(dataset.queryColumn("FROM ds.t")).containsExactly("\"2\"");
  }

  @Test
  void fillsNewColumnThatAnotherTableOfTheRouteHas() throws Exception {
    dataset = cluster.createDataset("t (id INT, extra INT)", "copy (id INT)");
    topics.addRecord("t", null, "{'id': 1, 'extra': 1}");
    FakeWorker worker = startWorker("lockstep.tables=t,t=copy");
    worker.loadAllRecords();
    dataset.executeSql("ALTER TABLE ds.copy ADD COLUMN extra INT");
    topics.addRecord("t", null, "{'id': 2, 'extra': 2}");

    worker.loadAllRecords();

    assertThat(dataset.queryColumn("SELECT extra FROM ds.copy ORDER BY id"))
        .containsExactly(null, 2L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "consumer.override.isolation.level=read_uncommitted | read_committed",
        "consumer.override.group.protocol=CONSUMER | group.protocol=classic",
        "'consumer.override.group.protocol=consumer ' | group.protocol=classic",
        "lockstep.route-field=kind | needs lockstep.tables",
        "lockstep.tables=a=b.c.d | expected [route=][dataset.]table",
        "lockstep.tables=a,a=A | occurs twice",
        "lockstep.url=node | not of the form"
      })
  void refusesInvalidSetting(String setting, String message) {
    dataset = cluster.createDataset();

    assertThatThrownBy(() -> startWorker(setting))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  private Map<Object, Object> readTimes(String table) {
    return dataset.queryRows("FROM ds." + table).stream()
        .collect(Collectors.toMap(List::getFirst, List::getLast));
  }
}
