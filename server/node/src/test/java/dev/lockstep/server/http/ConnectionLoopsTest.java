package dev.lockstep.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectionLoopsTest {
  private boolean isStarved;
  private final NioEventLoopGroup mainLoops = new NioEventLoopGroup(1);
  private final ConnectionLoops loops =
      new ConnectionLoops(mainLoops, Executors.defaultThreadFactory(), () -> isStarved);

  @AfterEach
  void stopLoops() {
    var _ = mainLoops.shutdownGracefully();
    var _ = loops.shutdownGracefully();
  }

  @Test
  void usesSpareLoopsOnlyWhileTheMainLoopHasManyConnections() {
    EventLoop mainLoop = mainLoops.next();
    List<Channel> channels = openChannels(ConnectionLoops.MAX_CONNECTIONS_PER_MAIN_LOOP);

    assertThat(channels).extracting(Channel::eventLoop).containsOnly(mainLoop);
    assertThat(openChannels(7))
        .extracting(Channel::eventLoop)
        .doesNotContain(mainLoop)
        .doesNotHaveDuplicates();

    // Listeners run before the loop's next task.
    var _ = channels.getFirst().close();
    var _ = mainLoop.submit(() -> {}).syncUninterruptibly();
    assertThat(openChannels(1)).extracting(Channel::eventLoop).containsOnly(mainLoop);
  }

  @Test
  void usesSpareLoopsWhileTheProcessIsStarved() {
    isStarved = true;

    assertThat(openChannels(7)).extracting(Channel::eventLoop).doesNotContain(mainLoops.next());
  }

  private List<Channel> openChannels(int channelCount) {
    return Stream.generate(
            () -> loops.register(new NioSocketChannel()).syncUninterruptibly().channel())
        .limit(channelCount)
        .toList();
  }
}
