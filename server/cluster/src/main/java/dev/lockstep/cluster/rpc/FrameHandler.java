package dev.lockstep.cluster.rpc;

import dev.lockstep.common.TimeSlices;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends and receives the frames of one connection. Only its event loop may use it.
 *
 * <p>A header has a frame's kind, call id, argument and payload length. Large frames are sent in
 * fragments, one frame at a time, and the small frames of other calls pass between the fragments.
 * So a ping or a query never waits for a queue of files. See journal/internal-rpc.md.
 */
abstract class FrameHandler extends ByteToMessageDecoder {
  static final EventLoopGroup EVENT_LOOPS =
      new NioEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
          TimeSlices.createShortSliceFactory(new DefaultThreadFactory("rpc", /* daemon= */ true)));

  static final int HEADER_BYTES = 1 + 3 * Integer.BYTES;
  static final int MAX_SMALL_FRAME_BYTES = 16 << 10;
  private static final int MAX_FRAGMENT_BYTES = (128 << 10) - HEADER_BYTES;
  private static final List<Frame.Kind> KINDS = List.of(Frame.Kind.values());

  private final Queue<Frame> smallFrames = new ArrayDeque<>();
  private final Queue<Frame> largeFrames = new ArrayDeque<>();
  private @Nullable ChannelHandlerContext context;
  private boolean isWriting;
  private @Nullable Frame partlySentFrame;
  private int sentBytes;
  private @Nullable Frame partlyReceivedFrame;
  private int receivedBytes;

  abstract boolean isAuthenticated();

  abstract void handleFrame(Frame frame);

  final void sendFrame(Frame frame) {
    boolean isLarge = frame.payload().length > MAX_SMALL_FRAME_BYTES;
    (isLarge || hasLargeFrame(frame.callId()) ? largeFrames : smallFrames).add(frame);
    writeFrames();
  }

  /**
   * Drops the frames of a call whose transmission has not begun, and returns whether its request
   * was among them.
   */
  final boolean discardFrames(int callId) {
    boolean hadRequest =
        Stream.concat(smallFrames.stream(), largeFrames.stream())
            .anyMatch(frame -> frame.callId() == callId && frame.kind() == Frame.Kind.REQUEST);
    smallFrames.removeIf(frame -> frame.callId() == callId);
    largeFrames.removeIf(frame -> frame.callId() == callId);
    return hadRequest;
  }

  final void closeChannel() {
    if (context != null) {
      var _ = context.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    writeFrames();
  }

  private boolean hasLargeFrame(int callId) {
    for (Frame frame : largeFrames) {
      if (frame.callId() == callId) {
        return true;
      }
    }
    return partlySentFrame != null && partlySentFrame.callId() == callId;
  }

  private void writeFrames() {
    // A write can report a change of writability before it returns.
    if (isWriting || context == null) {
      return;
    }
    isWriting = true;
    try {
      while (context.channel().isWritable()) {
        if (!smallFrames.isEmpty()) {
          writeFragment(context, smallFrames.remove(), 0);
          continue;
        }
        Frame frame = partlySentFrame == null ? largeFrames.poll() : partlySentFrame;
        if (frame == null) {
          return;
        }
        sentBytes = writeFragment(context, frame, partlySentFrame == null ? 0 : sentBytes);
        partlySentFrame = sentBytes < frame.payload().length ? frame : null;
      }
    } finally {
      isWriting = false;
    }
  }

  /** Returns the offset of the next fragment. */
  @SuppressWarnings("EnumOrdinal")
  private static int writeFragment(ChannelHandlerContext context, Frame frame, int offset) {
    int remainingBytes = frame.payload().length - offset;
    int length = Math.min(remainingBytes, MAX_FRAGMENT_BYTES);
    ByteBuf buffer =
        context
            .alloc()
            .ioBuffer(HEADER_BYTES + length)
            .writeByte((offset == 0 ? frame.kind() : Frame.Kind.CONTINUATION).ordinal())
            .writeInt(frame.callId())
            .writeInt(frame.argument())
            .writeInt(remainingBytes)
            .writeBytes(frame.payload(), offset, length);
    var _ = context.writeAndFlush(buffer, context.voidPromise());
    return offset + length;
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < HEADER_BYTES) {
      return;
    }
    int kindIndex = input.markReaderIndex().readUnsignedByte();
    int callId = input.readInt();
    int argument = input.readInt();
    int remainingBytes = input.readInt();
    int maxBytes = isAuthenticated() ? RpcMethod.MAX_MESSAGE_BYTES : MAX_SMALL_FRAME_BYTES;
    if (kindIndex >= KINDS.size() || remainingBytes < 0 || remainingBytes > maxBytes) {
      input.clear();
      throw new CorruptedFrameException("malformed frame header; check the port and TLS settings");
    }
    int length = Math.min(remainingBytes, MAX_FRAGMENT_BYTES);
    if (input.readableBytes() < length) {
      input.resetReaderIndex();
      return;
    }
    Frame.Kind kind = KINDS.get(kindIndex);
    boolean isContinuation = kind == Frame.Kind.CONTINUATION;
    Frame frame =
        isContinuation
            ? partlyReceivedFrame
            : new Frame(kind, callId, argument, new byte[remainingBytes]);
    int offset = isContinuation ? receivedBytes : 0;
    if (frame == null
        || frame.callId() != callId
        || offset + remainingBytes != frame.payload().length) {
      input.clear();
      throw new CorruptedFrameException("a fragment continues no frame: call_id=" + callId);
    }
    input.readBytes(frame.payload(), offset, length);
    if (length < remainingBytes) {
      partlyReceivedFrame = frame;
      receivedBytes = offset + length;
      return;
    }
    if (isContinuation) {
      partlyReceivedFrame = null;
    }
    handleFrame(frame);
  }
}
