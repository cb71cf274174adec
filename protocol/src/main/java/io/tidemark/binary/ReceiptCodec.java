package io.tidemark.binary;

import io.tidemark.event.BusyKeys;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Receipts as bytes. */
public final class ReceiptCodec {
  private static final int SAVED = 0;
  private static final int REFUSED = 1;
  private static final int UNKNOWN = 2;

  private ReceiptCodec() {}

  public static WireWriter write(WireWriter out, Receipts receipts) {
    write(out, receipts.usual());
    out.list(
        receipts.exceptions().entrySet(),
        (to, each) -> write(to.varint(each.getKey()), each.getValue()));
    Stamp clock = receipts.ownClock();
    (clock == null ? out.bool(false) : writeStamp(out.bool(true), clock))
        .int32(identityIn(receipts));
    return writeBusyKeys(out, receipts);
  }

  /** Each is named once, with the places of its receipts. Place 0 is the usual one. */
  private static WireWriter writeBusyKeys(WireWriter out, Receipts receipts) {
    Map<BusyKeys, List<Integer>> places = new LinkedHashMap<>();
    notePlace(places, 0, receipts.usual());
    receipts.exceptions().forEach((position, receipt) -> notePlace(places, position + 1, receipt));
    return out.list(
        places.entrySet(),
        (to, each) ->
            to.varint(each.getKey().partition())
                .string(Objects.requireNonNullElse(each.getKey().key(), ""))
                .list(each.getValue(), (list, place) -> list.varint(place)));
  }

  private static void notePlace(Map<BusyKeys, List<Integer>> places, int place, Receipt receipt) {
    if (receipt instanceof Receipt.Refused refused && refused.busy() != null) {
      places.computeIfAbsent(refused.busy(), unused -> new ArrayList<>()).add(place);
    }
  }

  private static Receipt naming(BusyKeys busy, @Nullable Receipt receipt) {
    if (receipt instanceof Receipt.Refused refused && refused.refusal() == Refusal.OVERLOADED) {
      return new Receipt.Refused(refused.refusal(), refused.detail(), busy);
    }
    throw new MalformedException("Busy keys are named for an event that was not refused for them.");
  }

  /** One node's receipts all have the same. It comes late, where earlier clients don't look. */
  private static int identityIn(Receipts receipts) {
    if (receipts.usual() instanceof Receipt.Saved saved) {
      return saved.identity();
    }
    for (Receipt receipt : receipts.exceptions().values()) {
      if (receipt instanceof Receipt.Saved saved) {
        return saved.identity();
      }
    }
    return 0;
  }

  public static Receipts read(WireReader in) {
    Receipt usual = readOne(in);
    Map<Integer, Receipt> exceptions = readExceptions(in);
    Stamp ownClock = in.bool() ? readStamp(in) : null;
    int identity = in.int32();
    for (int left = in.count(); left > 0; left--) {
      int partition = in.natural();
      String key = in.string();
      BusyKeys busy = new BusyKeys(partition, key.isEmpty() ? null : key);
      IdentityHashMap<Receipt, Receipt> named = new IdentityHashMap<>();
      for (int place : in.list(WireReader::natural)) {
        if (place == 0) {
          usual = naming(busy, usual);
        } else {
          exceptions.put(
              place - 1,
              named.computeIfAbsent(exceptions.get(place - 1), one -> naming(busy, one)));
        }
      }
    }
    exceptions.replaceAll((position, receipt) -> with(identity, receipt));
    return new Receipts(with(identity, usual), exceptions, ownClock);
  }

  /**
   * A busy key's refusals are all alike, so one that repeats the bytes before it is not made anew.
   */
  private static Map<Integer, Receipt> readExceptions(WireReader in) {
    Map<Integer, Receipt> exceptions = new HashMap<>();
    Receipt last = null;
    int lastStart = 0;
    int lastBytes = 0;
    for (int left = in.count(); left > 0; left--) {
      int position = in.natural();
      int start = in.position();
      if (last != null
          && lastBytes <= in.remaining()
          && Arrays.equals(
              in.array(), start, start + lastBytes, in.array(), lastStart, lastStart + lastBytes)) {
        in.skip(lastBytes);
      } else {
        last = readOne(in);
        lastStart = start;
        lastBytes = in.position() - start;
      }
      exceptions.put(position, last);
    }
    return exceptions;
  }

  private static Receipt with(int identity, Receipt receipt) {
    return receipt instanceof Receipt.Saved saved
        ? new Receipt.Saved(saved.stamp(), identity)
        : receipt;
  }

  private static void write(WireWriter out, Receipt receipt) {
    if (receipt instanceof Receipt.Saved saved) {
      writeStamp(out.int8(SAVED), saved.stamp());
    } else if (receipt instanceof Receipt.Refused refused) {
      writeRefused(out.int8(REFUSED), refused);
    } else {
      out.int8(UNKNOWN).string(((Receipt.Unknown) receipt).detail());
    }
  }

  private static Receipt readOne(WireReader in) {
    return switch (in.below(UNKNOWN + 1)) {
      case SAVED -> new Receipt.Saved(readStamp(in));
      case REFUSED -> readRefused(in);
      default -> new Receipt.Unknown(in.string());
    };
  }

  public static WireWriter writeRefused(WireWriter out, Receipt.Refused refused) {
    return out.varint(refused.refusal().ordinal()).string(refused.detail());
  }

  public static Receipt.Refused readRefused(WireReader in) {
    return new Receipt.Refused(in.oneOf(Refusal.values()), in.string());
  }

  private static WireWriter writeStamp(WireWriter out, Stamp stamp) {
    return out.int64(stamp.earliest()).varint(stamp.uncertainty());
  }

  private static Stamp readStamp(WireReader in) {
    long earliest = in.int64();
    long latest = earliest + in.varint();
    if (latest < earliest) {
      throw new MalformedException("A receipt's stamp runs backwards.");
    }
    return new Stamp(earliest, latest);
  }
}
