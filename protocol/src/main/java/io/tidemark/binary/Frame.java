package io.tidemark.binary;

import io.tidemark.event.Refusal;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireWriter;

/**
 * The frames of the binary protocol, which {@code docs/reference/binary-protocol.md} describes.
 * Each is its length, its type, the id of the call that it belongs to, and a body. The order is
 * part of the format.
 */
public enum Frame {
  ERROR,
  HELLO,
  WELCOME,
  DESCRIBE,
  DIRECTORY,
  SUBMIT,
  RECEIPTS,
  ASK,
  ANSWER,
  CANCEL,
  HOLD,
  HELD,
  LIFT,
  LIFTED,
  /** Unasked, from a node that will stop in a moment. It still replies to all that it is sent. */
  GOODBYE,
  /** Unasked: the {@link ClusterDirectory#recency} of the node's layout, unless that is 0. */
  MEMBERS,
  FIND_HOLD,
  HOLD_FOUND,
  READ_CLOCK,
  CLOCK,
  READ_LATEST,
  LATEST,
  /** Unasked: whether the node is in trouble, so that other owners are better asked first. */
  IMPAIRED,
  FOLLOW,
  /** A {@link #FOLLOW} gets one of these or many. */
  PUSH,
  /** From a client, with no reply: the fields that it means by the positions in events. */
  FIELDS,
  /** Asks for the directory only if the node is sure that it has every answered statement. */
  CONFIRM,
  CONFIRMED,
  /** Moves holds of another node, which the client can't reach. */
  ADVANCE_HOLDS,
  PASSED_ON,
  LIST_HOLDS,
  HOLDS_LISTED;

  /** A client's first four bytes, high byte first. Neither HTTP nor TLS can start this way. */
  public static final int MAGIC = 0xB754444D;

  public static final int VERSION = Format.CLIENT_PROTOCOL.version();

  /** The call id of the greeting, and of an error that ends the connection. */
  public static final long CONNECTION = 0;

  public static final int MAX_HELLO_BYTES = 4 << 10;
  public static final int MAX_REQUEST_BYTES = 8 << 20;
  public static final int MAX_ASK_BYTES = 1 << 20;
  public static final int MAX_SUBMIT_EVENTS = 1 << 16;
  public static final int MAX_ADVANCE_BYTES = 128 << 10;
  public static final int MAX_REPLY_BYTES = 129 << 20;

  /** Why a call got an {@link #ERROR}. The order is part of the format. */
  public enum ErrorCode {
    MALFORMED,
    TOO_LARGE,
    UNSUPPORTED_VERSION,
    FORBIDDEN,
    /** The node, or the token, is at one of its limits. Try again, or another node. */
    OVERLOADED;

    /** What it means for each event of a batch. */
    public Refusal refusal() {
      return switch (this) {
        case MALFORMED -> Refusal.MALFORMED;
        case OVERLOADED -> Refusal.OVERLOADED;
        default -> Refusal.UNAVAILABLE;
      };
    }
  }

  /** All that goes before a body of the given length. */
  public byte[] header(long call, int bodyLength) {
    byte[] rest = new WireWriter(12).int8(ordinal()).varint(call).toBytes();
    return new WireWriter(4 + rest.length).int32(rest.length + bodyLength).raw(rest).array();
  }
}
