package io.tidemark.cli.use;

import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.history.Hash;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;

/**
 * Hashes a file and its events as they are read. Options are compared by the events that they give,
 * so their order and spelling don't matter. The cluster keeps these hashes across upgrades.
 */
final class FileFingerprint {
  private final String name;
  private final MessageDigest bytes = Hash.sha256();
  private final MessageDigest events = Hash.sha256();
  private final MessageDigest ids = Hash.sha256();
  private final WireWriter out = new WireWriter();
  private boolean needsSent;

  FileFingerprint(String name) {
    this.name = name;
  }

  static long of(Event event) {
    var alone = new FileFingerprint("");
    alone.add(event);
    return shortened(alone.events);
  }

  InputStream watch(InputStream in) {
    return new DigestInputStream(in, bytes);
  }

  void add(Event event) {
    needsSent |= FileSender.isUntimed(event);
    out.clear();
    out.string(event.key()).varint(event.kind().ordinal()).string(event.id());
    ids.update(out.array(), 0, out.size());
    Stamp stamp = Objects.requireNonNullElse(event.stamp(), new Stamp(0, 0));
    out.zigzag(event.amount()).optional(event.device()).bytes(AddedFields.encode(event.fields()));
    out.zigzag(Objects.requireNonNullElse(event.sent(), 0L));
    out.zigzag(stamp.earliest()).zigzag(stamp.latest());
    events.update(out.array(), 0, out.size());
  }

  SentFile finish(long count) {
    String sha256 = HexFormat.of().formatHex(bytes.digest());
    return new SentFile(name, sha256, shortened(events), shortened(ids), count, needsSent);
  }

  private static long shortened(MessageDigest digest) {
    return new WireReader(digest.digest()).int64() & FileProgress.MAX_VALUE;
  }
}
