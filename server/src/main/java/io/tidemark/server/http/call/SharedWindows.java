package io.tidemark.server.http.call;

import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.result.BlockIndex;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Cancellable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets one token's provisional streams share the count of a window's pairs that each wants as soon
 * as the totals are final. Use it only on the node's loop.
 */
public final class SharedWindows {
  private record Wanted(int owner, Query.Window query) {}

  private record Reader(KeyFilter keys, Consumer<ResultBlock> done) {}

  private static final class Count {
    final Set<Reader> readers = new LinkedHashSet<>();
    Cancellable asking = Cancellable.NOTHING;
  }

  private final QuerySender sender;
  private final Map<Wanted, Count> open = new HashMap<>();

  SharedWindows(QuerySender sender) {
    this.sender = sender;
  }

  /** Gives those keys' results. It asks once, and may never call back. */
  public Cancellable ask(
      int owner, Query.Window query, KeyFilter keys, Consumer<ResultBlock> done) {
    Wanted wanted = new Wanted(owner, query);
    Count count = open.computeIfAbsent(wanted, first -> new Count());
    Reader reader = new Reader(keys, done);
    count.readers.add(reader);
    if (count.readers.size() == 1) {
      count.asking = sender.ask(owner, query, 0, answer -> share(wanted, count, answer));
    }
    return () -> {
      if (count.readers.remove(reader) && count.readers.isEmpty() && open.remove(wanted, count)) {
        count.asking.cancel();
      }
    };
  }

  private void share(Wanted wanted, Count count, Answer answer) {
    open.remove(wanted, count);
    if (answer instanceof Answer.Blocks counted && !counted.blocks().isEmpty()) {
      ResultBlock block = counted.blocks().get(0);
      BlockIndex index = count.readers.size() > 1 ? new BlockIndex(block) : null;
      for (Reader reader : List.copyOf(count.readers)) {
        if (count.readers.remove(reader)) {
          reader.done.accept(index == null ? block.filter(reader.keys) : index.filter(reader.keys));
        }
      }
    }
  }
}
