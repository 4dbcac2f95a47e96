package dev.lockstep.format.change;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.ChangeProtos;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.NamePattern;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * A definition that a commit depends on. It is validated by value, so the check reads no history.
 *
 * @param digest the digest of the definition's value at the base version, as nodes up to 0.3.0
 *     compute it. It misses all of a view but its SQL, and changes with a table's rollups.
 * @param exactDigest the digest without those faults; empty in a commit from such a node
 */
public record DefinitionRead(Definition definition, long digest, OptionalLong exactDigest) {
  private static final long ABSENT_DIGEST = computeDigest(Stream.empty());

  public static DefinitionRead of(Definition definition, Snapshot snapshot) {
    return new DefinitionRead(
        definition,
        computeDigest(readValue(definition, snapshot, /* isExact= */ false)),
        OptionalLong.of(computeDigest(readValue(definition, snapshot, /* isExact= */ true))));
  }

  /** Returns how the definition differs in {@code snapshot}, if it does. */
  public Optional<String> findChange(Snapshot snapshot) {
    long currentDigest = computeDigest(readValue(definition, snapshot, exactDigest.isPresent()));
    if (currentDigest == exactDigest.orElse(digest)) {
      return Optional.empty();
    }
    boolean isName =
        definition instanceof Definition.RelationName
            || definition instanceof Definition.DatasetName;
    if (isName && digest == ABSENT_DIGEST) {
      return Optional.of("already exists");
    }
    return Optional.of(
        isName && currentDigest == ABSENT_DIGEST ? "was dropped or renamed" : "has changed");
  }

  private static Stream<String> readValue(
      Definition definition, Snapshot snapshot, boolean isExact) {
    return switch (definition) {
      case Definition.DatasetList _ -> snapshot.listDatasets().stream().map(Dataset::name);
      case Definition.DatasetName(String dataset) ->
          snapshot.findDataset(dataset).stream().map(Dataset::name);
      case Definition.RelationList(String dataset) ->
          snapshot.findDataset(dataset).stream()
              .flatMap(
                  found ->
                      Stream.concat(
                          snapshot.listRelations(found).stream(),
                          snapshot.listPolicies(found).stream()))
              .flatMap(relation -> listFields(relation, isExact));
      case Definition.TablePolicies(String dataset, long tableId) ->
          Stream.of(tableId, Relation.Policies.ALL_TABLES)
              .flatMap(id -> listFields(snapshot.getPolicies(dataset, id), isExact));
      case Definition.RelationName(TableName name) ->
          snapshot.findRelation(name).stream().flatMap(relation -> listFields(relation, isExact));
      case Definition.ViewSearch(List<String> words) ->
          snapshot.searchViews(words).entrySet().stream()
              .flatMap(view -> Stream.of(view.getKey().toString(), view.getValue().sql()));
      case Definition.RelationSearch search ->
          snapshot.searchRelations(search).entrySet().stream()
              .flatMap(entry -> listFields(entry.getKey(), entry.getValue(), snapshot, isExact));
      case Definition.Schema(TableName name) ->
          snapshot.findTable(name).stream()
              .map(
                  table ->
                      table.getId()
                          + "/"
                          + (isExact ? hashSchema(table.getSchema()) : table.getSchema().id()));
    };
  }

  /** Omits the rollups, which change no result, and the id, which changes with them. */
  private static HashCode hashSchema(TableSchema schema) {
    return Hashing.sha256()
        .hashBytes(schema.toProto().toBuilder().clearId().clearRollups().build().toByteArray());
  }

  /** Has no id of a table or schema, which two uncommitted transactions can both assign. */
  private static Stream<String> listFields(
      TableName name, Relation relation, Snapshot snapshot, boolean isExact) {
    List<String> fields = new ArrayList<>(listFields(relation, isExact).toList());
    if (relation instanceof Relation.TableLink) {
      TableSchema schema = snapshot.withObserver(_ -> {}).getTable(name).getSchema();
      for (Column column : schema.columns()) {
        fields.add(
            "%s %s %s %s %s"
                .formatted(
                    schema.primaryKey().indexOf(column.id()),
                    column.nullable(),
                    column.maxLength(),
                    column.type(),
                    column.name()));
      }
    }
    return Stream.concat(
        Stream.of(name.dataset(), Integer.toString(fields.size())), fields.stream());
  }

  private static Stream<String> listFields(Relation relation, boolean isExact) {
    return switch (relation) {
      case Relation.Policies(long tableId, var conditionsByName, _) ->
          conditionsByName.entrySet().stream()
              .flatMap(
                  policy -> Stream.of(Long.toString(tableId), policy.getKey(), policy.getValue()));
      case Relation.View view when isExact ->
          Stream.of(
              view.name(),
              view.sql(),
              view.maxLengths().toString(),
              view.postgresTemplate(),
              view.baseTable());
      case Relation.View view -> Stream.of(view.name(), view.sql());
      case Relation.TableLink _, Relation.Position _ -> Stream.of(relation.name(), "");
    };
  }

  private static long computeDigest(Stream<String> fields) {
    Hasher hasher = Hashing.sha256().newHasher();
    fields.forEachOrdered(field -> hasher.putInt(field.length()).putUnencodedChars(field));
    return hasher.hash().asLong();
  }

  ChangeProtos.DefinitionRead toProto() {
    var proto = ChangeProtos.DefinitionRead.newBuilder().setDigest(digest);
    exactDigest.ifPresent(proto::setExactDigest);
    switch (definition) {
      case Definition.DatasetList _ -> proto.setDatasetList(true);
      case Definition.DatasetName(String dataset) -> proto.setDatasetName(dataset);
      case Definition.RelationList(String dataset) -> proto.setRelationList(dataset);
      case Definition.TablePolicies(String dataset, long tableId) ->
          proto.getTablePoliciesBuilder().setDataset(dataset).setTableId(tableId);
      case Definition.RelationName(TableName name) -> proto.setRelationName(name.toProto());
      case Definition.ViewSearch(List<String> words) ->
          proto.setDatasetList(true).addAllViewWords(words);
      case Definition.RelationSearch(NamePattern dataset, NamePattern name) ->
          proto
              .setDatasetList(true)
              .getRelationSearchBuilder()
              .setDataset(dataset.text())
              .setName(name.text());
      case Definition.Schema(TableName name) -> proto.setSchema(name.toProto());
    }
    return proto.build();
  }

  private static Definition decodeListing(ChangeProtos.DefinitionRead proto) {
    if (proto.hasRelationSearch()) {
      return new Definition.RelationSearch(
          new NamePattern(proto.getRelationSearch().getDataset()),
          new NamePattern(proto.getRelationSearch().getName()));
    }
    return proto.getViewWordsCount() == 0
        ? new Definition.DatasetList()
        : new Definition.ViewSearch(proto.getViewWordsList());
  }

  static DefinitionRead fromProto(ChangeProtos.DefinitionRead proto) {
    Definition definition =
        switch (proto.getKindCase()) {
          case DATASET_LIST -> decodeListing(proto);
          case DATASET_NAME -> new Definition.DatasetName(proto.getDatasetName());
          case RELATION_LIST -> new Definition.RelationList(proto.getRelationList());
          case TABLE_POLICIES ->
              new Definition.TablePolicies(
                  proto.getTablePolicies().getDataset(), proto.getTablePolicies().getTableId());
          case RELATION_NAME ->
              new Definition.RelationName(TableName.fromProto(proto.getRelationName()));
          case SCHEMA -> new Definition.Schema(TableName.fromProto(proto.getSchema()));
          case KIND_NOT_SET -> throw Messages.createUnknownKindError("DefinitionRead");
        };
    return new DefinitionRead(
        definition,
        proto.getDigest(),
        proto.hasExactDigest() ? OptionalLong.of(proto.getExactDigest()) : OptionalLong.empty());
  }
}
