package dev.lockstep.format.branch;

import dev.lockstep.format.proto.BranchProtos;

/** Identifies a branch. Another one that takes its name later has another {@code baseVersion}. */
public record BranchId(String name, long baseVersion) {
  public BranchProtos.BranchId toProto() {
    return BranchProtos.BranchId.newBuilder().setName(name).setBaseVersion(baseVersion).build();
  }

  public static BranchId fromProto(BranchProtos.BranchId proto) {
    return new BranchId(proto.getName(), proto.getBaseVersion());
  }

  @Override
  public String toString() {
    return "branch '" + name + "'";
  }
}
