package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

final class WitnessConnectionTest {
  @Test
  void refusesRequestsInsteadOfBlockingOnFrozenWitness() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket frozen = new ServerSocket(0, 1, loopback);
        Socket socket = new Socket(loopback, frozen.getLocalPort())) {
      WitnessConnection connection =
          new WitnessConnection(socket, new DataInputStream(socket.getInputStream()));
      byte[] request = new byte[1020];
      int acceptedCount = 0;
      for (int index = 0; index < 100_000; index++) {
        acceptedCount += connection.sendRequest(request).isDone() ? 0 : 1;
      }
      assertThat(acceptedCount).isEqualTo(64);
    }
  }
}
