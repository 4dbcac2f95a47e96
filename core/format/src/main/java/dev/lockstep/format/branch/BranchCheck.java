package dev.lockstep.format.branch;

import com.google.common.collect.Lists;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.proto.BranchProtos;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How the rows that a branch depends on differ between its base and {@code version}. The next check
 * continues from here.
 *
 * @param timestamp the time of {@code version}
 * @param conflict why the branch could not be published at {@code version}, or null
 * @param newRows for each table that has any
 */
public record BranchCheck(
    long version, Instant timestamp, @Nullable String conflict, List<NewRows> newRows) {
  public static final NodeCodec<BranchCheck> CODEC =
      NodeCodec.ofLeaf(
          check -> check.toProto().toByteString(),
          bytes -> fromProto(Messages.parse(BranchProtos.BranchCheck.parser(), bytes)));

  /**
   * The rows of a table that were added since the base, and match a condition of the branch.
   *
   * @param copies hold those of the rows that the deletes of the branch would remove
   */
  public record NewRows(long tableId, long rowCount, List<RowCopy> copies) {
    public NewRows {
      copies = List.copyOf(copies);
    }
  }

  /**
   * A file with copies of new rows.
   *
   * @param objectVersion the version that first referenced its object; 0 until it is committed
   */
  public record RowCopy(DataFile file, long objectVersion) {
    public FileEntry toEntry() {
      return new FileEntry(0, 0, 0, objectVersion, new EntryContent.Rows(file));
    }
  }

  public BranchCheck {
    newRows = List.copyOf(newRows);
  }

  public long countNewRows() {
    return newRows.stream().mapToLong(NewRows::rowCount).sum();
  }

  public Optional<NewRows> findNewRows(long tableId) {
    return newRows.stream().filter(rows -> rows.tableId == tableId).findFirst();
  }

  public List<FileEntry> listEntries() {
    return newRows.stream().flatMap(rows -> rows.copies.stream()).map(RowCopy::toEntry).toList();
  }

  /** Returns this check as the commit {@code commitVersion} stores it. */
  public BranchCheck assignObjectVersions(long commitVersion) {
    return new BranchCheck(
        version,
        timestamp,
        conflict,
        Lists.transform(
            newRows,
            rows ->
                new NewRows(
                    rows.tableId,
                    rows.rowCount,
                    Lists.transform(
                        rows.copies,
                        copy ->
                            copy.objectVersion == 0
                                ? new RowCopy(copy.file, commitVersion)
                                : copy))));
  }

  public BranchProtos.BranchCheck toProto() {
    var proto =
        BranchProtos.BranchCheck.newBuilder()
            .setVersion(version)
            .setTimestampMicros(Timestamps.toMicros(timestamp));
    Optional.ofNullable(conflict).ifPresent(proto::setConflict);
    for (NewRows rows : newRows) {
      var rowsProto = proto.addNewRowsBuilder().setTableId(rows.tableId).setRowCount(rows.rowCount);
      for (RowCopy copy : rows.copies) {
        rowsProto
            .addCopiesBuilder()
            .setFile(copy.file.toProto())
            .setObjectVersion(copy.objectVersion);
      }
    }
    return proto.build();
  }

  public static BranchCheck fromProto(BranchProtos.BranchCheck proto) {
    return new BranchCheck(
        proto.getVersion(),
        Timestamps.toInstant(proto.getTimestampMicros()),
        proto.hasConflict() ? proto.getConflict() : null,
        Lists.transform(
            proto.getNewRowsList(),
            rows ->
                new NewRows(
                    rows.getTableId(),
                    rows.getRowCount(),
                    Lists.transform(
                        rows.getCopiesList(),
                        copy ->
                            new RowCopy(
                                DataFile.fromProto(copy.getFile()), copy.getObjectVersion())))));
  }
}
