package io.tidemark.client;

import io.tidemark.binary.Frame;
import io.tidemark.binary.Welcome;
import io.tidemark.event.Field;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One connection to one node: the greeting, then calls and their replies. It is never reopened. */
final class NodeConnection {
  private static final long CONNECT_TIMEOUT_MICROS = 5 * Micros.SECOND;

  /** A node that owes a reply and says nothing for this long is taken as gone. */
  private static final long SILENCE_MICROS = 20 * Micros.SECOND;

  /** A reply that has had no more bytes for this long is not taken as arriving any more. */
  private static final long STALL_MICROS = Micros.SECOND;

  private record Pending<T>(Function<WireReader, T> decoder, PendingCall<T> call) {
    Runnable decode(WireReader body, Runnable ifLast) {
      T reply = decoder.apply(body);
      if (call.isLast(reply)) {
        ifLast.run();
      }
      return () -> call.onReply(reply);
    }
  }

  private final ClientLoop loop;
  private final String address;
  private final @Nullable String token;
  private final Predicate<Welcome> isExpected;
  private final OptionalInt throughTo;
  private final long delayMicros;
  private final FrameSocket socket;
  private final Cancellable watchdog;
  private final CompletableFuture<Welcome> welcome = new CompletableFuture<>();
  private final Map<Long, Pending<?>> pending = new LinkedHashMap<>();
  private final List<Runnable> untilWelcome = new ArrayList<>();
  private long lastCall = Frame.CONNECTION;
  private long heardAtMicros;
  private long withdrewAtMicros;
  private boolean closed;
  private boolean saidGoodbye;
  private boolean impaired;
  private @Nullable String refusal;
  private LongConsumer onNewLayout = recency -> {};

  /** {@code delayMicros} is the simulated time that traffic takes each way. */
  NodeConnection(
      ClientLoop loop,
      ClientConfig config,
      String address,
      long delayMicros,
      Predicate<Welcome> isExpected) {
    this(loop, config, address, OptionalInt.empty(), delayMicros, isExpected);
  }

  /** {@code throughTo} is the node to which the gateway at that address is to pass it all on. */
  NodeConnection(
      ClientLoop loop,
      ClientConfig config,
      String address,
      OptionalInt throughTo,
      long delayMicros,
      Predicate<Welcome> isExpected) {
    this.throughTo = throughTo;
    this.loop = loop;
    this.address = address;
    this.token = config.token;
    this.delayMicros = delayMicros;
    this.isExpected = isExpected;
    this.heardAtMicros = loop.nowMicros();
    this.watchdog = loop.every(Micros.SECOND, this::checkSilence);
    this.socket =
        new FrameSocket(
            loop,
            this::sayHello,
            frame -> travel(() -> onFrame(new WireReader(frame))),
            why -> travel(() -> close(why)));
    socket.connect(address, config.tls);
  }

  /** Completes when the node has greeted us, or can't be reached. */
  CompletableFuture<Welcome> welcome() {
    return welcome;
  }

  /** The listener hears the recency of the node's layout, whenever that has changed. */
  void onNewLayout(LongConsumer listener) {
    onNewLayout = listener;
  }

  /** Says what the positions in this client's events mean. */
  void declare(List<Field> fields) {
    if (!closed && !fields.isEmpty()) {
      send(
          Frame.FIELDS,
          Frame.CONNECTION,
          new WireWriter().list(fields, (out, field) -> field.writeTo(out)).toBytes());
    }
  }

  boolean isOpen() {
    return !closed && welcome.isDone();
  }

  boolean isToGateway() {
    return wasWelcomed() && welcome.join().isGateway();
  }

  /** If not, no call has left. */
  boolean wasWelcomed() {
    return welcome.isDone() && !welcome.isCompletedExceptionally();
  }

  /** Whether part of a reply is here, and more of it keeps coming. */
  boolean isReceiving() {
    return isOpen()
        && socket.isMidFrame()
        && loop.nowMicros() - socket.readAtMicros() < STALL_MICROS;
  }

  /** Whether the node has said that it is shutting down. */
  boolean saidGoodbye() {
    return saidGoodbye;
  }

  /** Whether the node's last word on this connection was that it is in trouble. */
  boolean isImpaired() {
    return impaired && !closed;
  }

  /** Whether it failed for a reason that no later try would escape. */
  boolean hasWrongSettings() {
    return refusal != null || socket.hasWrongSettings();
  }

  /** Why the node would not take this client's token or version, if that is how it ended. */
  @Nullable String refusal() {
    return refusal;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns a way to withdraw the call. It is told of its end only in a later turn. */
  <T> Cancellable call(
      Frame type, byte[] body, Function<WireReader, T> decoder, PendingCall<T> call) {
    if (closed || socket.isFull()) {
      return loop.schedule(0, () -> call.onLost(false, address + " is not taking requests."));
    }
    if (pending.isEmpty() && isOpen()) {
      // Only idle time is excused: the silence after calls that were withdrawn still adds up.
      heardAtMicros += loop.nowMicros() - Math.max(heardAtMicros, withdrewAtMicros);
    }
    long id = ++lastCall;
    pending.put(id, new Pending<>(decoder, call));
    send(type, id, body);
    return () -> {
      if (pending.remove(id) != null) {
        withdrewAtMicros = loop.nowMicros();
        send(Frame.CANCEL, id, new byte[0]);
      }
    };
  }

  /** The same, for a caller that only needs the reply or an exception. */
  <T> CompletableFuture<T> call(Frame type, WireWriter body, Function<WireReader, T> decoder) {
    CompletableFuture<T> future = new CompletableFuture<>();
    call(
        type,
        body.toBytes(),
        decoder,
        new PendingCall<T>() {
          @Override
          public void onReply(T reply) {
            future.complete(reply);
          }

          @Override
          public void onRejected(Frame.ErrorCode problem, String detail) {
            future.completeExceptionally(new TidemarkException(detail));
          }

          @Override
          public void onLost(boolean mayHaveArrived, String why) {
            future.completeExceptionally(new TidemarkException(why));
          }
        });
    return future;
  }

  void close(String cause) {
    if (closed) {
      return;
    }
    boolean wasOpen = isOpen();
    String why = address + ": " + cause + (cause.endsWith(".") ? "" : ".");
    closed = true;
    socket.close();
    watchdog.cancel();
    untilWelcome.clear();
    welcome.completeExceptionally(new TidemarkException(why));
    pending.values().forEach(each -> loop.execute(() -> each.call().onLost(wasOpen, why)));
    pending.clear();
  }

  /** Nothing leaves before the welcome, so a failure until then has surely saved nothing. */
  private void send(Frame type, long id, byte[] body) {
    if (isOpen()) {
      travel(() -> write(type, id, body));
    } else {
      untilWelcome.add(
          () -> {
            if (id == Frame.CONNECTION || pending.containsKey(id)) {
              send(type, id, body);
            }
          });
    }
  }

  private void sayHello() {
    socket.write(ByteBuffer.allocate(Integer.BYTES).putInt(Frame.MAGIC).array());
    WireWriter hello = new WireWriter().varint(Frame.VERSION).optional(token);
    throughTo.ifPresent(hello::varint);
    write(Frame.HELLO, Frame.CONNECTION, hello.toBytes());
  }

  private void write(Frame type, long id, byte[] body) {
    socket.write(type.header(id, body.length));
    socket.write(body);
  }

  private void travel(Runnable arrival) {
    if (delayMicros == 0) {
      arrival.run();
    } else {
      loop.schedule(delayMicros, arrival);
    }
  }

  private void onFrame(WireReader frame) {
    heardAtMicros = loop.nowMicros();
    try {
      Frame type = frame.oneOf(Frame.values());
      long id = frame.varint();
      if (type == Frame.GOODBYE) {
        saidGoodbye = true;
      } else if (type == Frame.IMPAIRED) {
        impaired = frame.bool();
      } else if (type == Frame.MEMBERS) {
        onNewLayout.accept(frame.varint());
      } else if (id == Frame.CONNECTION) {
        onGreeting(type, frame);
      } else if (pending.containsKey(id) && type == Frame.ERROR) {
        loop.execute(rejection(pending.get(id).call(), frame));
        pending.remove(id);
      } else if (pending.containsKey(id)) {
        loop.execute(pending.get(id).decode(frame, () -> pending.remove(id)));
      }
    } catch (MalformedException e) {
      close("The reply can't be read. " + e.getMessage());
    }
  }

  private static Runnable rejection(PendingCall<?> call, WireReader error) {
    Frame.ErrorCode problem = error.oneOf(Frame.ErrorCode.values());
    String detail = error.string();
    return () -> call.onRejected(problem, detail);
  }

  private void onGreeting(Frame type, WireReader body) {
    if (type != Frame.WELCOME) {
      Frame.ErrorCode problem = body.oneOf(Frame.ErrorCode.values());
      String detail = body.string();
      if (problem == Frame.ErrorCode.FORBIDDEN || problem == Frame.ErrorCode.UNSUPPORTED_VERSION) {
        refusal = detail;
      }
      close(detail);
      return;
    }
    Welcome greeting = Welcome.read(body);
    if (!isExpected.test(greeting)) {
      close("Another node, or another cluster, is at this address");
    } else if (welcome.complete(greeting)) {
      untilWelcome.forEach(Runnable::run);
      untilWelcome.clear();
    }
  }

  private void checkSilence() {
    long limit = isOpen() ? SILENCE_MICROS : CONNECT_TIMEOUT_MICROS;
    long lastMicros = isOpen() ? Math.max(heardAtMicros, socket.readAtMicros()) : heardAtMicros;
    if ((!isOpen() || !pending.isEmpty()) && loop.nowMicros() - lastMicros > limit) {
      close("No reply for " + Micros.format(limit));
    }
  }
}
