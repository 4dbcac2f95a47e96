package dev.lockstep.postgres;

import static dev.lockstep.postgres.RawClient.encodeFields;
import static dev.lockstep.postgres.RawClient.encodeMessage;
import static dev.lockstep.postgres.RawClient.encodePacket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.wire.MessageReader;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks message sequences against the "Message Flow" section of the PostgreSQL manual. */
class ProtocolTest extends EndpointTestBase {
  private static final short NONE = 0;
  private static final byte[] SYNC = encodeMessage('S');
  private static final byte[] BIND = encodeMessage('B', "", "", NONE, NONE, NONE);

  private RawClient client;

  @BeforeEach
  void logIn() throws Exception {
    execute("CREATE TABLE t (id BIGINT)");
    client = new RawClient(endpoint).logIn(dataset);
  }

  @AfterEach
  void closeClient() throws IOException {
    client.close();
  }

  private static byte[] encodeParse(String sql) {
    return encodeMessage('P', "", sql, NONE);
  }

  private static byte[] encodeExecute(int maxRowCount) {
    return encodeMessage('E', "", maxRowCount);
  }

  private String exchange(byte[]... messages) throws IOException {
    client.send(messages);
    return String.join(" ", client.readUntil('Z'));
  }

  @Test
  void appliesACancelRequestThatOvertakesExecuteButNotOneForAnIdleSession() throws IOException {
    try (RawClient early = new RawClient(endpoint);
        RawClient late = new RawClient(endpoint)) {
      client.send(encodeParse("INSERT INTO t VALUES (1)"), BIND, encodeMessage('H'));
      client.readUntil('2');
      early.cancelSession(client);
      assertThat(exchange(encodeExecute(0), SYNC)).isEqualTo("E:57014 Z:I");

      late.cancelSession(client);
      assertThat(exchange(encodeMessage('Q', "SELECT * FROM t"))).isEqualTo("T C:SELECT 0 Z:I");
    }
  }

  @Test
  void answersEachStatementOfAQuery() throws IOException {
    assertThat(exchange(encodeMessage('Q', " ; -- nothing"))).isEqualTo("I Z:I");
    assertThat(exchange(encodeMessage('Q', "BEGIN; SELECT ';'; TRUNCATE t")))
        .isEqualTo("C:BEGIN T D C:SELECT 1 C:TRUNCATE TABLE Z:T");
    assertThat(exchange(encodeMessage('Q', "SELECT x; SELECT 1"))).isEqualTo("E:42703 Z:E");
    assertThat(exchange(encodeMessage('Q', "COMMIT"))).isEqualTo("C:ROLLBACK Z:I");
  }

  @Test
  void suspendsAPortalAndDropsItAtTheEndOfTheTransaction() throws IOException {
    byte[] parse = encodeParse("SELECT * FROM range(3)");

    assertThat(exchange(parse, BIND, encodeExecute(2), encodeExecute(2), encodeExecute(2), SYNC))
        .isEqualTo("1 2 D D s D C:SELECT 1 C:SELECT 0 Z:I");
    assertThat(exchange(BIND, encodeExecute(1), SYNC)).isEqualTo("2 D s Z:I");
    assertThat(exchange(encodeExecute(1), SYNC)).isEqualTo("E:34000 Z:I");
  }

  @Test
  void skipsToSyncAfterAnErrorAndRollsBackThePipeline() throws Exception {
    byte[] insert = encodeFields(encodeParse("INSERT INTO t VALUES (1)"), BIND, encodeExecute(0));

    assertThat(exchange(insert, encodeParse("SELECT x"), BIND, encodeExecute(0), insert, SYNC))
        .isEqualTo("1 2 C:INSERT 0 1 1 2 E:42703 Z:I");
    assertThat(query("SELECT * FROM t")).isEmpty();
  }

  @Test
  void answersAtFlushWithoutCommitting() throws Exception {
    client.send(
        encodeParse("INSERT INTO t VALUES (1)"),
        BIND,
        encodeMessage('D', 'P', ""),
        encodeExecute(0),
        encodeMessage('H'));

    assertThat(client.readUntil('C')).containsExactly("1", "2", "n", "C:INSERT 0 1");
    assertThat(query("SELECT * FROM t")).isEmpty();
    assertThat(exchange(SYNC)).isEqualTo("S Z:I");
    assertThat(query("SELECT * FROM t")).containsExactly("1");
  }

  @Test
  void runsAWriteOnlyOncePerBind() throws IOException {
    assertThat(
            exchange(
                encodeParse("INSERT INTO t VALUES (1)"),
                BIND,
                encodeExecute(0),
                encodeExecute(0),
                SYNC))
        .endsWith("E:55000 Z:I");
  }

  @Test
  void ignoresSyncDuringAnExtendedCopy() throws Exception {
    client.send(encodeParse("COPY t FROM STDIN"), BIND, encodeExecute(0), SYNC);
    assertThat(client.readUntil('G')).containsExactly("1", "2", "G");

    assertThat(exchange(encodeMessage('d', "7\n".getBytes(UTF_8)), encodeMessage('c'), SYNC))
        .isEqualTo("C:COPY 1 S Z:I");
    assertThat(query("SELECT * FROM t")).containsExactly("7");
  }

  @Test
  void loadsNothingIfTheConnectionEndsDuringCopy() throws Exception {
    client.send(encodeMessage('Q', "COPY t FROM STDIN"), encodeMessage('d', "7\n".getBytes(UTF_8)));
    client.finishSending();

    assertThat(client.readUntilClosed()).containsExactly("G");
    assertThat(query("SELECT * FROM t")).isEmpty();
  }

  @Test
  void refusesMalformedUtf8() throws IOException {
    assertThat(
            exchange(encodeMessage('Q', "SELECT '".getBytes(UTF_8), new byte[] {(byte) 0xe9}, "'")))
        .isEqualTo("E:22021 Z:I");
  }

  @Test
  void refusesAnOversizedMessageBeforeItsBodyArrives() throws IOException {
    client.send(encodeFields('Q', MessageReader.MAX_MESSAGE_BYTES + 1));
    assertThat(client.readUntilClosed()).containsExactly("E:08P01");

    try (RawClient anonymous = new RawClient(endpoint)) {
      anonymous.send(encodeFields(MessageReader.MAX_STARTUP_MESSAGE_BYTES + 1));
      assertThat(anonymous.readUntilClosed()).containsExactly("E:08P01");
    }
  }

  @Test
  void limitsThePortalsOfATransaction() throws IOException {
    client.send(encodeParse("SELECT 1"));
    for (int index = 0; index <= 64; index++) {
      client.send(encodeMessage('B', "portal" + index, "", NONE, NONE, NONE));
    }

    assertThat(exchange(SYNC)).isEqualTo("1" + " 2".repeat(64) + " E:54000 Z:I");
  }

  @Test
  void negotiatesANewerMinorVersionAndRunsNoQueryBeforeAuthentication() throws IOException {
    try (RawClient anonymous = new RawClient(endpoint)) {
      anonymous.send(
          encodePacket(RawClient.PROTOCOL_3_0 + 2, "user", "lockstep", ""),
          encodeMessage('Q', "SELECT 1"));

      assertThat(anonymous.readUntilClosed()).containsExactly("v", "R", "E:08P01");
    }
  }

  @Test
  void hidesLaterWritesFromABoundPortal() throws Exception {
    execute("INSERT INTO t VALUES (1), (2)");
    exchange(encodeMessage('Q', "BEGIN"));
    exchange(encodeParse("TABLE t"), encodeMessage('B', "rows", "", NONE, NONE, NONE), SYNC);
    exchange(encodeMessage('Q', "DELETE FROM t"));

    assertThat(exchange(encodeMessage('E', "rows", 0), SYNC)).isEqualTo("D D C:SELECT 2 Z:T");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsALoneCopyDespiteAConcurrentChangeOfItsKey(boolean isExtended) throws Exception {
    execute("CREATE TABLE k (id int PRIMARY KEY, n int)");
    String sql = "COPY k FROM STDIN (UPSERT)";
    if (isExtended) {
      client.send(encodeParse(sql), BIND, encodeExecute(0), SYNC);
    } else {
      client.send(encodeMessage('Q', sql));
    }
    client.readUntil('G');
    execute("INSERT INTO k VALUES (1, 1)");

    assertThat(
            exchange(
                encodeMessage('d', "1\t2\n".getBytes(UTF_8)),
                encodeMessage('c'),
                isExtended ? SYNC : new byte[0]))
        .isEqualTo("C:COPY 1 S Z:I");
    assertThat(query("TABLE k")).containsExactly("1|2");
  }

  @Test
  void rollsBackACopyWithItsPipeline() throws Exception {
    client.send(encodeParse("COPY t FROM STDIN"), BIND, encodeExecute(0));
    client.readUntil('G');
    client.send(encodeMessage('d', "7\n".getBytes(UTF_8)), encodeMessage('c'));

    assertThat(exchange(encodeParse("TABLE missing"), BIND, encodeExecute(0), SYNC))
        .isEqualTo("C:COPY 1 1 2 E:42P01 Z:I");
    assertThat(query("TABLE t")).isEmpty();
  }

  @Test
  void finishesACopyWhileTheServerCloses() throws Exception {
    TestNodes.Endpoint closing = nodes.startNode();
    try (RawClient loader = new RawClient(closing).logIn(dataset);
        RawClient idle = new RawClient(closing).logIn(dataset)) {
      loader.send(encodeMessage('Q', "COPY t FROM STDIN"));
      loader.readUntil('G');
      Thread closer = Thread.ofVirtual().start(closing.server()::close);
      idle.readUntilClosed();
      TestNodes.waitUntil(() -> closer.getState() != Thread.State.RUNNABLE);

      loader.send(encodeMessage('d', "7\n".getBytes(UTF_8)), encodeMessage('c'));
      assertThat(loader.readUntilClosed()).startsWith("C:COPY 1");
      closer.join();
    }
    assertThat(query("TABLE t")).containsExactly("7");
  }
}
