package dev.lockstep.server.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.JsonRows;
import dev.lockstep.input.TimeOptions;
import dev.lockstep.input.TypedRows;
import dev.lockstep.input.json.JsonBatch;
import dev.lockstep.server.json.JsonReader;
import dev.lockstep.server.json.JsonValues;
import dev.lockstep.server.query.SelectorComments;
import dev.lockstep.server.query.SnapshotSource;
import dev.lockstep.server.service.Limits;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RowInput;
import dev.lockstep.transaction.ddl.TtlChoice;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One element of {@code operations}. Its fields may come in any order. */
final class OperationFields {
  private static final Set<String> ROW_FIELDS =
      Set.of(
          "table",
          "rows",
          "value_types",
          "float_rows",
          "part",
          "options",
          "table_id",
          "files",
          "key_hashes");
  private static final Map<String, Set<String>> FIELDS_BY_OPERATION =
      Map.of(
          "append",
          ROW_FIELDS,
          "upsert",
          ROW_FIELDS,
          "overwrite",
          Sets.union(ROW_FIELDS, Set.of("where")),
          "delete",
          Set.of("table", "where"),
          "sql",
          Set.of("sql", "parameters"),
          "check_schema",
          Set.of("table", "table_id", "schema_id"),
          "advance",
          Set.of("dataset", "stream", "expected", "next"),
          "delete_position",
          Set.of("dataset", "stream", "expected"),
          "import",
          Set.of("table", "uris", "options"),
          "restore",
          Set.of("table", "version", "tag", "pin", "timestamp", "ttl"));

  private final Set<String> names = new HashSet<>();
  private final SelectorFields selector = new SelectorFields();
  private String pointer = "";
  private @Nullable String op;
  private @Nullable TableName table;
  private @Nullable String dataset;
  private @Nullable String stream;
  private @Nullable Long expectedPosition;
  private @Nullable Long nextPosition;
  private @Nullable String ttl;
  private @Nullable String where;
  private @Nullable String sql;
  private List<@Nullable Object> parameters = List.of();
  private @Nullable List<String> uris;
  private @Nullable JsonBatch rows;
  private @Nullable String part;
  private Map<String, String> valueTypes = Map.of();
  private final Map<String, BitSet> floatRows = new HashMap<>();
  private Map<String, String> optionTexts = Map.of();
  private InputOptions options = InputOptions.DEFAULT;
  private @Nullable Long tableId;
  private @Nullable Long schemaId;
  private @Nullable List<DataFile> files;
  private List<Optional<KeyHashes>> keyHashes = List.of();

  private OperationFields() {}

  static OperationFields readOperation(JsonReader reader) throws IOException {
    OperationFields fields = new OperationFields();
    reader.readObject(name -> fields.readField(name, reader));
    fields.pointer = reader.getPointer();
    String op = fields.requireField(fields.op, "op");
    Set<String> allowedNames = FIELDS_BY_OPERATION.get(op);
    if (allowedNames == null) {
      throw fields.createError(
          "has the op \"%s\", which is not one of %s"
              .formatted(
                  Ascii.truncate(op, 40, "..."), new TreeSet<>(FIELDS_BY_OPERATION.keySet())));
    }
    for (String name : fields.names) {
      if (!name.equals("op") && !allowedNames.contains(name)) {
        throw fields.createError("is %s, which does not take \"%s\"".formatted(op, name));
      }
    }
    return fields;
  }

  /** Builds the operation, once all parts of the request have arrived. */
  Operation toOperation(UploadedParts parts, SnapshotSource snapshots) {
    return switch (requireNonNull(op)) {
      case "append" -> new Operation.Append(getTable(), getRows(parts));
      case "upsert" -> new Operation.Upsert(getTable(), getRows(parts));
      case "overwrite" ->
          new Operation.Overwrite(getTable(), requireField(where, "where"), getRows(parts));
      case "delete" -> new Operation.Delete(getTable(), requireField(where, "where"));
      case "import" -> createImport();
      case "check_schema" ->
          new Operation.CheckSchema(
              getTable(), requireField(tableId, "table_id"), requireField(schemaId, "schema_id"));
      case "advance" -> createMove(requireField(nextPosition, "next"));
      case "delete_position" -> createMove(null);
      case "restore" -> createRestore(snapshots);
      case "sql" -> Operation.Sql.of(requireField(sql, "sql"), parameters);
      default -> throw new IllegalStateException("unchecked op=" + op);
    };
  }

  private void readField(String name, JsonReader reader) throws IOException {
    names.add(name);
    switch (name) {
      case "op" -> op = reader.readString();
      case "table" -> table = TableName.parse(reader.readString());
      case "dataset" -> dataset = reader.readString();
      case "stream" -> stream = reader.readString();
      case "expected" -> expectedPosition = reader.readNonNegativeLong();
      case "next" -> nextPosition = reader.readNonNegativeLong();
      case "ttl" -> ttl = reader.readString();
      case "where" -> where = readSql(reader);
      case "sql" -> sql = readSql(reader);
      case "parameters" -> parameters = JsonValues.readParameters(reader);
      case "uris" -> uris = reader.readStrings();
      case "rows" -> rows = JsonRows.read(reader.getParser());
      case "part" -> part = reader.readString();
      case "value_types" -> valueTypes = reader.readStringMap();
      case "float_rows" ->
          reader.readObject(field -> floatRows.put(field, reader.readEncoded(BitSet::valueOf)));
      case "options" -> {
        optionTexts = reader.readStringMap();
        options = InputOptions.parse(optionTexts);
      }
      case "schema_id" -> schemaId = reader.readNonNegativeLong();
      case "table_id" -> tableId = reader.readNonNegativeLong();
      case "files" -> files = reader.readList(Limits.MAX_LIST_LENGTH, OperationFields::readFile);
      case "key_hashes" ->
          keyHashes = reader.readList(Limits.MAX_LIST_LENGTH, OperationFields::readKeyHashes);
      default -> selector.readField(name, reader);
    }
  }

  private static String readSql(JsonReader reader) throws IOException {
    String text = reader.readString();
    if (!(SelectorComments.parseSelector(text) instanceof VersionSelector.Latest)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a lockstep comment cannot select a version in a write, which reads its base_version");
    }
    return text;
  }

  private static DataFile readFile(JsonReader reader) throws IOException {
    return reader.readEncoded(DataFile::fromBytes);
  }

  private static Optional<KeyHashes> readKeyHashes(JsonReader reader) throws IOException {
    return reader.getParser().hasToken(JsonToken.VALUE_NULL)
        ? Optional.empty()
        : Optional.of(reader.readEncoded(bytes -> KeyHashes.fromBytes(ByteString.copyFrom(bytes))));
  }

  private TableName getTable() {
    return requireField(table, "table");
  }

  private RowInput getRows(UploadedParts parts) {
    if (Sets.intersection(names, Set.of("rows", "part", "files")).size() != 1) {
      throw createError("needs exactly one of \"rows\", \"part\" and \"files\"");
    }
    boolean declaresTypes = !valueTypes.isEmpty() || !floatRows.isEmpty();
    if (declaresTypes && rows == null) {
      throw createError("has \"value_types\" or \"float_rows\", which apply only to \"rows\"");
    }
    if (part != null) {
      return RowInput.of(parts.openPart(part, options));
    }
    if (rows == null ? !options.equals(InputOptions.DEFAULT) : !options.setsOnlyTimes()) {
      throw createError(
          "has \"options\" that apply only to a \"part\"; \"rows\" take " + TimeOptions.NAMES);
    }
    if (rows == null) {
      return getStagedRows(requireNonNull(files));
    }
    RowSource source = rows.withTimes(options.times());
    return RowInput.of(declaresTypes ? new TypedRows(source, valueTypes, floatRows) : source);
  }

  private RowInput getStagedRows(List<DataFile> dataFiles) {
    if (!keyHashes.isEmpty() && keyHashes.size() != dataFiles.size()) {
      throw createError("needs one element of \"key_hashes\" for each of \"files\"");
    }
    return new RowInput.Staged(
        requireField(tableId, "table_id"),
        IntStream.range(0, dataFiles.size())
            .mapToObj(
                index ->
                    new StagedFile(
                        dataFiles.get(index),
                        keyHashes.isEmpty() ? Optional.empty() : keyHashes.get(index)))
            .toList());
  }

  private Operation createImport() {
    if (!Set.of("partition_time_zone").containsAll(optionTexts.keySet())) {
      throw createError("is import, whose only option is partition_time_zone");
    }
    return new Operation.Import(getTable(), requireField(uris, "uris"), options);
  }

  private Operation createMove(@Nullable Long next) {
    return new Operation.MovePosition(
        new Change.MovePosition(
            requireField(dataset, "dataset"),
            requireField(stream, "stream"),
            expectedPosition,
            next));
  }

  private Operation createRestore(SnapshotSource snapshots) {
    if (!selector.isPresent()) {
      throw createError("needs \"version\", \"tag\", \"pin\" or \"timestamp\"");
    }
    // Resolved on execution, so that a retry replays after the version, tag or pin is gone.
    VersionSelector source = selector.getSelector();
    List<TableName> tables = List.of(getTable());
    LongSupplier resolver = () -> snapshots.resolveVersion(source);
    TtlChoice choice =
        switch (ttl) {
          case null -> TtlChoice.UNSPECIFIED;
          case "keep" -> TtlChoice.KEEP;
          case "drop" -> TtlChoice.DROP;
          default -> throw createError("has a \"ttl\" that is neither \"keep\" nor \"drop\"");
        };
    return switch (source) {
      case VersionSelector.Exact(long version) -> new Operation.Restore(tables, version, choice);
      case VersionSelector.Tagged(String tag) ->
          new Operation.Restore(tables, "tag " + tag, resolver, choice);
      case VersionSelector.Pinned(String pin) ->
          new Operation.Restore(tables, "pin " + pin, resolver, choice);
      case VersionSelector.AsOf(var timestamp) ->
          new Operation.Restore(tables, "timestamp " + timestamp, resolver, choice);
      default -> throw new IllegalStateException("unchecked selector=" + source);
    };
  }

  private <T> T requireField(@Nullable T value, String name) {
    if (value == null) {
      throw createError("needs the field \"%s\"".formatted(name));
    }
    return value;
  }

  private LockstepException createError(String problem) {
    return new LockstepException(ErrorCode.INVALID_REQUEST, pointer + " " + problem);
  }
}
