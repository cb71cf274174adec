package io.tidemark.owner.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Stores windows as an owner would. */
public final class SampleWindows {
  private SampleWindows() {}

  /** Appends the window that has just this authorization, whose stamp lies within it. */
  public static void append(Catalog archive, Settings settings, Event event) throws IOException {
    long window = event.savedStamp().window(settings.windowMicros());
    ResultWriter result = new ResultWriter(64);
    byte[] key = event.key().getBytes(UTF_8);
    result.totals(key, 0, key.length, 1, event.amount(), event.amount(), event.amount(), 0);
    result.pairs(0, 0, 0, 0);
    WindowFinals finals =
        WindowFinals.of(
            new ResultBlock(archive.id().number(), window, Stage.FINAL, true, result.toBytes()));

    EventPage page = EventPage.of(List.of(event));
    PageView view = PageView.of(window, 0, page);
    WireWriter out = new WireWriter();
    new PageCodec(List.of(view)).write(page, new int[0], out);
    PageView stored =
        view.at(new PageLocation.Archived(0, Checksums.of(out.array(), 0, out.size()), 0));

    long end = window + settings.windowMicros();
    archive.attach(window, 0, List.of(ByteBuffer.wrap(out.toBytes())));
    archive.append(StoredWindow.of(finals, end, 0, List.of(stored)).toRecord(), 1, end);
  }
}
