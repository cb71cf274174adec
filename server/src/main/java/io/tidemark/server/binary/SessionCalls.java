package io.tidemark.server.binary;

import io.tidemark.binary.Frame;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.runtime.Caller;
import io.tidemark.wire.WireReader;

/** Serves one greeted client's calls, on the loop of its node or gateway. */
interface SessionCalls {
  Caller caller();

  /** Any thread may call it. */
  void understand(ClientFields meant);

  /** A bad call gets an error of its own, and harms no other. {@code lease} is on the frame. */
  void serve(Frame type, long call, WireReader body, Lease lease);

  void cancelFollow(long call, WireReader frame);

  /** The process will stop in a moment. */
  void sendReadersAwayLater();

  /** The client has gone. */
  void withdrawAll();
}
