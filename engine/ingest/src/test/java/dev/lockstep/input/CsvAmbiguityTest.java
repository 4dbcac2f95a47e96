package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Text columns accept any field, so only the reader can notice a wrong header or delimiter. */
class CsvAmbiguityTest {
  private static final TableSchema SCHEMA =
      TestInput.createSchema("sender VARCHAR", "recipient VARCHAR", "folder VARCHAR", "id BIGINT");
  private static final Map<String, String> IGNORE = Map.of("unknown_columns", "ignore");
  private static final Map<String, String> IGNORE_AND_LOAD =
      Map.of("unknown_columns", "ignore", "header_like_rows", "load");

  private static List<List<Object>> readRows(String text, Map<String, String> options) {
    return TestInput.readRows(
        InputFiles.open(
            text.getBytes(UTF_8), InputFormat.CSV, "a.csv", InputOptions.parse(options)),
        SCHEMA);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sender, first\trecipient\nann, a\tbob\n",
        "sender;city, folder\nann;Berlin, inbox\n",
        "sender, first\tsubject\nann, a\thello\n",
        "sender;recipient;city, folder\nann;bob;Berlin, inbox\n"
      })
  void refusesHeaderThatTwoDelimitersSplit(String text) {
    assertThatThrownBy(() -> readRows(text, IGNORE))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("set the option delimiter");
  }

  @Test
  void refusesTitleThatIsAHeaderUnderAnotherDelimiter() {
    assertThatThrownBy(() -> readRows("Folder\nsender;recipient\nann;bob\n", Map.of()))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("skip_lines");
  }

  @Test
  void readsHeaderWithACommaInAnUnknownName() {
    List<Object> expected = Arrays.asList("ann", null, null, null);

    assertThat(readRows("sender\tprice, net\nann\t1,50\n", IGNORE)).containsExactly(expected);
    assertThat(
            readRows(
                "sender;city, folder\nann;Berlin, inbox\n",
                Map.of("unknown_columns", "ignore", "delimiter", ";")))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sender,recipient\nann,bob\n\uFEFFRecipient,Sender\nbob,ann\n",
        "sender,recipient\nann,bob\nfolder,sender\ninbox,ann\n",
        "sender,recipient\nann,bob\nsender,phone\nann,555\n",
        "sender,recipient\nann,bob\nphone,recipient\n555,bob\n",
        "sender,recipient,folder\nann,bob,inbox\nsender,phone,fax\nann,555,556\n",
        "sender\nann\nsender\nbob\n",
        "\uFEFF\"sender\"\nann\n\uFEFF\"sender\"\nbob\n",
        "sender,recipient\nann,bob\n\uFEFF\"recipient\",\"sender\"\nbob,ann\n",
        "sender\nann\nrecipient\nbob\n"
      })
  void refusesSecondHeaderWithOtherColumns(String text) {
    assertThatThrownBy(() -> readRows(text, Map.of()))
        .hasMessageContainingAll("line 3", "concatenated");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sender,subject,recipient\nann,hello,bob\nsender,recipient,size\nann,bob,3\n",
        "sender,recipient\nann,bob\nphone,sender\n555,ann\n",
        "sender,subject\nann,hello\nsubject,sender\nhello,bob\n",
        "sender,recipient,total\nann,bob,6\nFolder,2024,2025-01\ninbox,7,8\n",
        "sender,recipient,total\nann,bob,6\nfolder,0,1\ninbox,7,8\n",
        "sender,recipient,total\nann,bob,6\nSender,0,1\nann,7,8\n",
        "Folder,North\nsender,recipient\nann,bob\n",
        "Folder,North\nsender,subject\nann,hello\n",
        "Folder,North\nMonth,May\nsender,recipient\nann,bob\n"
      })
  void refusesLaterHeaderAmongIgnoredColumns(String text) {
    assertThatThrownBy(() -> readRows(text, IGNORE))
        .hasMessageContainingAll("concatenated", "skip_lines");
  }

  @Test
  void refusesHeaderThatRepeatsTheOnlyLoadedName() {
    assertThatThrownBy(() -> readRows("sender,subject\nann,hello\nsender,size\nann,3\n", IGNORE))
        .hasMessageContainingAll("line 3", "concatenated");
    assertThatThrownBy(() -> readRows("sender,subject\nann,hello\nSender,size\nbob,3\n", IGNORE))
        .hasMessageContainingAll("line 3", "the header occurs again");
    Map<String, String> options = Map.of("unknown_columns", "ignore", "columns", "sender,unused");
    assertThatThrownBy(() -> readRows("sender,size\nann,3\n", options))
        .hasMessageContainingAll("line 1", "the header occurs again");
  }

  @ParameterizedTest
  @ValueSource(strings = {"size|folder|date", "size;folder;date"})
  void readsListOfNamesInAField(String list) {
    assertThat(readRows("id,sender,order\n1,ann,%s\n".formatted(list), IGNORE))
        .containsExactly(Arrays.asList("ann", null, null, 1L));
  }

  @Test
  void needsOptionForRowThatWouldLoadAsAHeader() {
    String text = "sender,recipient,group,order\nann,bob,folder,id\n";

    assertThatThrownBy(() -> readRows(text, IGNORE))
        .hasMessageContainingAll("line 2", "header_like_rows");
    assertThat(readRows(text, IGNORE_AND_LOAD))
        .containsExactly(Arrays.asList("ann", "bob", null, null));
  }

  @Test
  void refusesRowOfEmptyStringsAboveTheHeader() {
    assertThatThrownBy(() -> readRows("\"\",\"\"\nsender,recipient\nann,bob\n", Map.of()))
        .hasMessageContainingAll("line 1", "skip_lines");
  }

  @Test
  void needsOptionForFirstRowWithAColumnNameInAnIgnoredField() {
    String text = "sender,group\nann,folder\n";

    assertThatThrownBy(() -> readRows(text, IGNORE))
        .hasMessageContainingAll("line 2", "header_like_rows");
    assertThat(readRows(text, IGNORE_AND_LOAD))
        .containsExactly(Arrays.asList("ann", null, null, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Sender,phone", "SENDER,bob", "phone,Recipient"})
  void needsOptionForLineThatRepeatsANameInAnotherCase(String line) {
    String text = "sender,recipient\nann,bob\n" + line + "\n";

    assertThatThrownBy(() -> readRows(text, Map.of()))
        .hasMessageContainingAll("line 3", "header_like_rows");
    assertThat(readRows(text, Map.of("header_like_rows", "load"))).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/csv-value-is-taken-for-a-header.md",
      withExceptions = AssertionError.class)
  void refusesSecondHeaderWithAMovedNameAndAnUnknownName() {
    assertThatThrownBy(() -> readRows("sender,recipient\nann,bob\nphone,sender\n", Map.of()))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void refusesSecondHeaderWithAnotherCaseAndANumericName() {
    assertThatThrownBy(() -> readRows("sender,total\nann,6\nSender,2024\nbob,7\n", IGNORE))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void refusesSecondHeaderWithOtherColumnsAndAnIgnoredOne() {
    assertThatThrownBy(
            () ->
                readRows(
                    "sender,recipient,source\nann,bob,web\nfolder,id,source\ninbox,7,web\n",
                    IGNORE))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void readsRowWithOneValueThatIsItsColumnsName() {
    assertThat(readRows("sender,recipient,folder\nann,bob,inbox\nann,bob,folder\n", Map.of()))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sender,recipient,group\nann,bob@example.com,folder\n",
        "sender,recipient,rank\nID,Idaho,2\n"
      })
  void readsRowWithAColumnNameBesideDataAmongIgnoredColumns(String text) {
    assertThat(readRows(text, IGNORE)).hasSize(1);
  }

  @Test
  void readsRowsWhoseValuesAreColumnNames() {
    assertThat(readRows("sender,recipient\nann,folder\nrecipient,bob\n", Map.of())).hasSize(2);
    assertThat(readRows("id,sender,folder\n1,recipient,sender\n", Map.of()))
        .containsExactly(Arrays.asList("recipient", null, "sender", 1L));
    assertThat(readRows("sender,trace_id\nann,6\nSender,7\n", IGNORE_AND_LOAD))
        .map(List::getFirst)
        .containsExactly("ann", "Sender");
    assertThat(
            readRows(
                "sender,recipient\nrecipient,sender\n",
                Map.of("columns", "sender,recipient", "skip_lines", "1")))
        .containsExactly(Arrays.asList("recipient", "sender", null, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {",\r\n", ",\r\n,\r\n", ",\r\nMail by id,\r\n,\r\n"})
  void skipsEmptyRowsAboveTheHeader(String prefix) {
    assertThat(readRows(prefix + "id,sender\r\n1,ann\r\n", Map.of()))
        .containsExactly(Arrays.asList("ann", null, null, 1L));
  }
}
