package io.tidemark.testkit;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Passes TCP connections on to a local port, except while it is cut. */
public final class CuttableLink implements AutoCloseable {
  private final ServerSocket listener;
  private volatile boolean isCut;

  public CuttableLink(int port, int targetPort) throws IOException {
    this(new ServerSocket(port), new InetSocketAddress(targetPort));
  }

  public CuttableLink(ServerSocket listener, InetSocketAddress target) {
    this.listener = listener;
    inBackground(
        () -> {
          while (!listener.isClosed()) {
            Socket caller = listener.accept();
            inBackground(() -> serve(caller, target));
          }
        });
  }

  public int port() {
    return listener.getLocalPort();
  }

  public void setCut(boolean cut) {
    isCut = cut;
  }

  private void serve(Socket caller, InetSocketAddress address) throws IOException {
    try (caller;
        Socket target = new Socket(address.getAddress(), address.getPort())) {
      inBackground(() -> copy(target, caller));
      copy(caller, target);
    }
  }

  private void copy(Socket from, Socket to) throws IOException {
    try (to) {
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(bytes)) > 0 && !isCut; ) {
        to.getOutputStream().write(bytes, 0, count);
      }
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void inBackground(Work work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // Both ends see their connection close.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
