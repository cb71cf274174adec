package io.tidemark.client;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.binary.Welcome;
import io.tidemark.fuzz.FuzzTarget;
import io.tidemark.fuzz.LoggedFailures;
import io.tidemark.fuzz.SeedSamples;
import io.tidemark.query.AnswerCodec;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.logging.Logger;

/** All that a node can send to the Java client, over a real socket. Every call must end. */
public final class ClientReplies implements FuzzTarget {
  private static final List<Function<WireReader, Object>> CALLS =
      List.of(ClusterDirectory::read, ReceiptCodec::read, AnswerCodec::read);
  private static final Logger CLIENT_LOG = Logger.getLogger(TidemarkClient.class.getName());

  private final ClientLoop loop = new ClientLoop();
  private final ServerSocket node;

  public ClientReplies() {
    CLIENT_LOG.setFilter(
        line -> {
          LoggedFailures.note(line.getThrown());
          return false;
        });
    try {
      node = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void read(byte[] input) throws IOException {
    CompletableFuture<Void> ended = CompletableFuture.supplyAsync(this::call, loop::execute).join();
    try (Socket socket = node.accept()) {
      // A reset leaves no port waiting, of which a long run would use up all.
      socket.setSoLinger(true, 0);
      try {
        socket.getOutputStream().write(input);
        socket.shutdownOutput();
      } catch (IOException clientHasHungUp) {
        // Its calls must end all the same.
      }
      ended.exceptionally(declared -> null).join();
    }
  }

  private CompletableFuture<Void> call() {
    String address = "127.0.0.1:" + node.getLocalPort();
    NodeConnection connection =
        new NodeConnection(loop, new ClientConfig(List.of(address)), address, 0, welcome -> true);
    return CompletableFuture.allOf(
        CALLS.stream()
            .map(decoder -> connection.call(Frame.ASK, new WireWriter(), decoder))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public List<byte[]> seeds() {
    return SeedSamples.answers().stream()
        .map(
            answer -> {
              WireWriter stream = new WireWriter();
              SeedSamples.frame(
                  stream,
                  Frame.WELCOME,
                  Frame.CONNECTION,
                  new Welcome(0, 7, true, true, true).write(new WireWriter()));
              SeedSamples.frame(
                  stream, Frame.ANSWER, 3, AnswerCodec.write(new WireWriter(), answer));
              SeedSamples.frame(
                  stream,
                  Frame.RECEIPTS,
                  2,
                  ReceiptCodec.write(new WireWriter(), SeedSamples.receipts()));
              return SeedSamples.frame(
                      stream, Frame.ERROR, 1, new WireWriter().varint(0).string("No."))
                  .toBytes();
            })
        .toList();
  }
}
