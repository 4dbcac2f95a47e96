package dev.lockstep.format.table;

import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.proto.TableProtos;
import java.util.Optional;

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

  default Optional<RowPredicate> findPredicate() {
    return this instanceof PredicateDelete(RowPredicate predicate)
        ? Optional.of(predicate)
        : Optional.empty();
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
    return this instanceof PredicateDelete(RowPredicate predicate)
        ? filter.mayOverlap(predicate.filter())
        : filter.mayMatch(getBounds());
  }

  default TableProtos.EntryContent toProto() {
    var proto = TableProtos.EntryContent.newBuilder();
    switch (this) {
      case Rows(DataFile file) -> proto.setRows(file.toProto());
      case EqualityDelete(DataFile file) -> proto.setEqualityDelete(file.toProto());
      case PredicateDelete(RowPredicate predicate) -> proto.setPredicateDelete(predicate.toProto());
    }
    return proto.build();
  }

  static EntryContent fromProto(TableProtos.EntryContent proto) {
    return switch (proto.getKindCase()) {
      case ROWS -> new Rows(DataFile.fromProto(proto.getRows()));
      case EQUALITY_DELETE -> new EqualityDelete(DataFile.fromProto(proto.getEqualityDelete()));
      case PREDICATE_DELETE ->
          new PredicateDelete(RowPredicate.fromProto(proto.getPredicateDelete()));
      case KIND_NOT_SET -> throw Messages.createUnknownKindError("EntryContent");
    };
  }
}
