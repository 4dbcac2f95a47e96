package dev.lockstep.format.table;

import dev.lockstep.format.proto.TableProtos;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one rollup over all rows of one data file, deleted rows included.
 *
 * @param file null if aggregation does not reduce the rows enough, or fails on them
 * @param objectVersion the version that first referenced {@code file}; 0 until it is committed
 */
public record PartialAggregate(long rollupId, @Nullable DataFile file, long objectVersion) {
  PartialAggregate assignVersion(long version) {
    return objectVersion == 0 ? new PartialAggregate(rollupId, file, version) : this;
  }

  TableProtos.PartialAggregate toProto() {
    var proto =
        TableProtos.PartialAggregate.newBuilder()
            .setRollupId(rollupId)
            .setObjectVersion(objectVersion);
    if (file != null) {
      proto.setFile(file.toProto());
    }
    return proto.build();
  }

  static PartialAggregate fromProto(TableProtos.PartialAggregate proto) {
    return new PartialAggregate(
        proto.getRollupId(),
        proto.hasFile() ? DataFile.fromProto(proto.getFile()) : null,
        proto.getObjectVersion());
  }
}
