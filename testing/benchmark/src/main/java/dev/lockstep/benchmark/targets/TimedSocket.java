package dev.lockstep.benchmark.targets;

import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Optional;
import javax.net.SocketFactory;

/**
 * A socket that reports to the calling thread's {@link RequestTimer}. It holds back a timed request
 * until the first read, which shows that the request is complete.
 */
public final class TimedSocket extends Socket {
  private final ByteArrayOutputStream unsentBytes = new ByteArrayOutputStream();

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        boolean isEarly = RequestTimer.findCurrent().filter(timer -> !timer.isSent()).isPresent();
        (isEarly ? unsentBytes : out).write(bytes, offset, length);
      }
    };
  }

  @Override
  public InputStream getInputStream() throws IOException {
    OutputStream output = super.getOutputStream();
    InputStream input = super.getInputStream();
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        Optional<RequestTimer> timer = RequestTimer.findCurrent();
        if (timer.isPresent() && unsentBytes.size() > 0) {
          byte[] request = unsentBytes.toByteArray();
          unsentBytes.reset();
          timer.get().sendRequest(output, input, request);
        }
        int byteCount = input.read(bytes, offset, length);
        timer.ifPresent(current -> current.recordRead(byteCount));
        return byteCount;
      }
    };
  }

  /** The {@code socketFactory} of the JDBC driver, which asks only for unconnected sockets. */
  public static final class Factory extends SocketFactory {
    @Override
    public Socket createSocket() {
      return new TimedSocket();
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
      throw new UnsupportedOperationException();
    }
  }
}
