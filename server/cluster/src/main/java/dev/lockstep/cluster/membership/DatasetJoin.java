package dev.lockstep.cluster.membership;

import dev.lockstep.cluster.proto.DatasetJoinMessage;

/** Pages that run on the owners of {@code dataset} also read {@code joinedDataset}. */
record DatasetJoin(String dataset, String joinedDataset) {
  static DatasetJoin fromMessage(DatasetJoinMessage message) {
    return new DatasetJoin(message.getDataset(), message.getJoinedDataset());
  }

  DatasetJoinMessage toMessage() {
    return DatasetJoinMessage.newBuilder()
        .setDataset(dataset)
        .setJoinedDataset(joinedDataset)
        .build();
  }
}
