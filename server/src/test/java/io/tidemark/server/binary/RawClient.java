package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.binary.Frame;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;

/** Writes frames by hand to a secure cluster's first node. */
final class RawClient implements AutoCloseable {
  private final Socket socket;

  RawClient(LocalCluster cluster) throws IOException {
    URI address = URI.create(cluster.address(0));
    SSLContext tls = cluster.sslContext();
    SocketFactory sockets = tls == null ? SocketFactory.getDefault() : tls.getSocketFactory();
    socket = sockets.createSocket(address.getHost(), address.getPort());
    socket.setSoTimeout(60_000);
    write(ByteBuffer.allocate(Integer.BYTES).putInt(Frame.MAGIC).array());
  }

  RawClient greet(String token) throws IOException {
    write(Frame.HELLO, Frame.CONNECTION, new WireWriter().varint(Frame.VERSION).optional(token));
    read(Frame.WELCOME, Frame.CONNECTION);
    return this;
  }

  void write(Frame type, long call, WireWriter body) throws IOException {
    write(new WireWriter().raw(type.header(call, body.size())).raw(body.toBytes()).toBytes());
  }

  void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  WireReader read(Frame type, long call) throws IOException {
    int length = new WireReader(socket.getInputStream().readNBytes(Integer.BYTES)).int32();
    WireReader frame = new WireReader(socket.getInputStream().readNBytes(length));
    Frame got = frame.oneOf(Frame.values());
    if (got == Frame.MEMBERS) {
      return read(type, call);
    }
    assertThat(got).isEqualTo(type);
    assertThat(frame.varint()).isEqualTo(call);
    return frame;
  }

  String readError(long call) throws IOException {
    WireReader error = read(Frame.ERROR, call);
    return error.oneOf(Frame.ErrorCode.values()) + ": " + error.string();
  }

  boolean isClosedByNode() throws IOException {
    return socket.getInputStream().read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
