package io.tidemark.client;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** TLS that checks the node's name. The handshake advances with the first reads and writes. */
final class TlsTransport implements ByteTransport {
  private final SocketChannel channel;
  private final SSLEngine engine;
  private final ByteBuffer incoming;
  private final ByteBuffer outgoing;

  /** With a null {@code context}, uses the JVM's own. */
  TlsTransport(SocketChannel channel, SSLContext context, URI address) throws IOException {
    this.channel = channel;
    try {
      engine =
          (context != null ? context : SSLContext.getDefault())
              .createSSLEngine(address.getHost(), address.getPort());
    } catch (NoSuchAlgorithmException e) {
      throw new SSLException(e);
    }
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    incoming = ByteBuffer.allocate(4 * engine.getSession().getPacketBufferSize());
    outgoing = ByteBuffer.allocate(2 * engine.getSession().getPacketBufferSize()).flip();
  }

  @Override
  public boolean read(ByteBuffer into) throws IOException {
    boolean open = channel.read(incoming) >= 0;
    incoming.flip();
    for (boolean progress = true; progress && incoming.hasRemaining(); ) {
      SSLEngineResult result = engine.unwrap(incoming, into);
      open &= result.getStatus() != Status.CLOSED;
      progress = result.bytesConsumed() > 0;
      runTasks();
      write(new ByteBuffer[0]);
    }
    incoming.compact();
    return open;
  }

  @Override
  public boolean write(ByteBuffer[] buffers) throws IOException {
    while (drain()) {
      if (!ByteTransport.hasRemaining(buffers)
          && engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP) {
        return true;
      }
      SSLEngineResult result = engine.wrap(buffers, outgoing.clear());
      outgoing.flip();
      runTasks();
      if (result.bytesProduced() == 0) {
        return true;
      }
    }
    return false;
  }

  private boolean drain() throws IOException {
    if (outgoing.hasRemaining()) {
      channel.write(outgoing);
    }
    return !outgoing.hasRemaining();
  }

  private void runTasks() {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
  }
}
