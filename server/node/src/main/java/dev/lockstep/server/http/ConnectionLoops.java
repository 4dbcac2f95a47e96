package dev.lockstep.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Gives a connection to the main event loops, or to spare ones if those have many or the process is
 * starved. A request waits in its socket for one round of its loop, and on a contended core the
 * kernel gives each thread the same share. So only more threads refuse a flood in time. A spare
 * loop's thread starts with its first connection. See journal/bugs/flooded-node-refuses-late.md.
 * Thread-safe.
 */
final class ConnectionLoops extends NioEventLoopGroup {
  static final int MAX_CONNECTIONS_PER_MAIN_LOOP = 512;

  private static final int MIN_SPARE_LOOP_COUNT = 7;

  private final EventLoopGroup mainLoops;
  private final BooleanSupplier isStarved;
  private final int maxMainConnectionCount;
  private final AtomicInteger mainConnectionCount = new AtomicInteger();

  ConnectionLoops(
      NioEventLoopGroup mainLoops, ThreadFactory threadFactory, BooleanSupplier isStarved) {
    super(Math.max(MIN_SPARE_LOOP_COUNT, mainLoops.executorCount()), threadFactory);
    this.mainLoops = mainLoops;
    this.isStarved = isStarved;
    this.maxMainConnectionCount = MAX_CONNECTIONS_PER_MAIN_LOOP * mainLoops.executorCount();
  }

  @Override
  public ChannelFuture register(Channel channel) {
    if (mainConnectionCount.get() >= maxMainConnectionCount || isStarved.getAsBoolean()) {
      return super.register(channel);
    }
    mainConnectionCount.incrementAndGet();
    // A listener needs the channel's loop, so it follows the registration.
    ChannelFuture registration = mainLoops.register(channel);
    var _ = channel.closeFuture().addListener(_ -> mainConnectionCount.decrementAndGet());
    return registration;
  }
}
