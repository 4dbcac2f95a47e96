package dev.lockstep.format.table;

import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.PredicateCodec;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.proto.TableProtos;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** What a {@link FileEntry} does to the rows of entries with a lower sequence. */
public sealed interface EntryContent {
  /** Adds rows. On a keyed table, keys are unique in the file and replace older rows. */
  record Rows(DataFile file) implements EntryContent {}

  /** Removes older rows that are null-safe equal to a row of the file on the file's columns. */
  record EqualityDelete(DataFile file) implements EntryContent {}

  /** Removes older rows for which the predicate is true, after keys have been deduplicated. */
  record PredicateDelete(RowPredicate predicate) implements EntryContent {}

  default Optional<DataFile> findFile() {
    return switch (this) {
      case Rows(DataFile file) -> Optional.of(file);
      case EqualityDelete(DataFile file) -> Optional.of(file);
      case PredicateDelete _ -> Optional.empty();
    };
  }

  /** Returns the file if this content adds rows. */
  default Optional<DataFile> findRows() {
    return switch (this) {
      case Rows(DataFile file) -> Optional.of(file);
      case EqualityDelete _, PredicateDelete _ -> Optional.empty();
    };
  }

  default Optional<RowPredicate> findPredicate() {
    return switch (this) {
      case PredicateDelete(RowPredicate predicate) -> Optional.of(predicate);
      case Rows _, EqualityDelete _ -> Optional.empty();
    };
  }

  /** Returns whether this content only removes rows. */
  default boolean isDelete() {
    return switch (this) {
      case Rows _ -> false;
      case EqualityDelete _, PredicateDelete _ -> true;
    };
  }

  /** Returns every file that this content references, including imported and derived ones. */
  default List<FileLocation> listFiles() {
    return findFile().map(DataFile::listLocations).orElse(List.of());
  }

  /** Returns content of the same kind, with each data file replaced by {@code mapper}. */
  default EntryContent mapFiles(UnaryOperator<DataFile> mapper) {
    return switch (this) {
      case Rows(DataFile file) -> new Rows(mapper.apply(file));
      case EqualityDelete(DataFile file) -> new EqualityDelete(mapper.apply(file));
      case PredicateDelete _ -> this;
    };
  }

  /** Returns bounds on the rows that this content adds or removes. */
  default Bounds getBounds() {
    return switch (this) {
      case Rows(DataFile file) -> file.bounds();
      case EqualityDelete(DataFile file) -> file.bounds();
      case PredicateDelete(RowPredicate predicate) -> predicate.filter().getEnvelope();
    };
  }

  /** Returns false only if no row that this content adds or deletes satisfies {@code filter}. */
  default boolean mayMatch(Filter filter) {
    return switch (this) {
      case PredicateDelete(RowPredicate predicate) -> filter.mayOverlap(predicate.filter());
      case Rows _, EqualityDelete _ -> filter.mayMatch(getBounds());
    };
  }

  default TableProtos.EntryContent toProto() {
    var proto = TableProtos.EntryContent.newBuilder();
    switch (this) {
      case Rows(DataFile file) -> proto.setRows(file.toProto());
      case EqualityDelete(DataFile file) -> proto.setEqualityDelete(file.toProto());
      case PredicateDelete(RowPredicate predicate) ->
          proto.setPredicateDelete(PredicateCodec.encodePredicate(predicate));
    }
    return proto.build();
  }

  static EntryContent fromProto(TableProtos.EntryContent proto) {
    return switch (proto.getKindCase()) {
      case ROWS -> new Rows(DataFile.fromProto(proto.getRows()));
      case EQUALITY_DELETE -> new EqualityDelete(DataFile.fromProto(proto.getEqualityDelete()));
      case PREDICATE_DELETE ->
          new PredicateDelete(PredicateCodec.decodePredicate(proto.getPredicateDelete()));
      case KIND_NOT_SET -> throw Messages.createUnknownKindError("EntryContent");
    };
  }
}
