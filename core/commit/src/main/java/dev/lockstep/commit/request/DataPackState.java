package dev.lockstep.commit.request;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/** Where the data pack of an attempt is when its change set is submitted. */
public sealed interface DataPackState {
  record Stored() implements DataPackState {}

  /** The writer is storing it. The sequencer checks conflicts meanwhile, but does not commit. */
  record Uploading(CompletableFuture<?> upload, ByteString changeSet) implements DataPackState {}

  /** The request carries it, and the sequencer embeds its files in the metadata pack. */
  record Attached(ByteString files, ByteString changeSet) implements DataPackState {}
}
