package io.tidemark.cli.use;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.history.Hash;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The cluster's memory of the files that were sent. */
interface FileTable {
  /** In a stall each node takes seconds to give up, and there may be hundreds. */
  long PATIENCE_SECONDS = 20;

  /** For a file whose events have their own times, and so grow too old while it waits. */
  long TIMED_PATIENCE_SECONDS = 3;

  /** Fails by {@link IOException}, with the reason, if no node can know it all. */
  FileHistory read(SentFile file) throws IOException;

  /** Saves the entry, and then reads. So of two senders, at least one sees the other. */
  FileHistory add(SentFile file, FileProgress progress) throws IOException;

  record OverHttp(NodeHttp nodes) implements FileTable {
    @Override
    public FileHistory read(SentFile file) throws IOException {
      return historyIn(patienceFor(file), () -> get("/v1/files/" + file.sha256()));
    }

    @Override
    public FileHistory add(SentFile file, FileProgress progress) throws IOException {
      return historyIn(patienceFor(file), () -> post("/v1/files/" + file.sha256(), progress));
    }

    PrefixClaim.Table ofPrefix(String prefix) {
      String hash = HexFormat.of().formatHex(Hash.sha256().digest(prefix.getBytes(UTF_8)));
      String path = "/v1/files/" + hash + "?prefix=true";
      return new PrefixClaim.Table() {
        @Override
        public FileHistory read() throws IOException {
          return historyIn(PATIENCE_SECONDS, () -> get(path));
        }

        @Override
        public FileHistory add(FileProgress entry) throws IOException {
          return historyIn(PATIENCE_SECONDS, () -> post(path, entry));
        }
      };
    }

    private static long patienceFor(SentFile file) {
      return file.needsSent() ? PATIENCE_SECONDS : TIMED_PATIENCE_SECONDS;
    }

    private FileHistory historyIn(long seconds, Callable<JsonNode> call) throws IOException {
      JsonNode json = await(call, seconds);
      return new FileHistory(
          json.get("now").asLong(),
          json.get("losses").asLong(),
          json.get("token").asText(),
          json.get("entries")
              .valueStream()
              .map(
                  entry ->
                      new FileHistory.Entry(
                          entry.get("time").asLong(),
                          entry.get("token").asText(),
                          FileProgress.of(entry.get("progress"))))
              .toList());
    }

    /** A read comes first, so it finds the node for the entries. Each of those goes to one. */
    private JsonNode get(String path) throws Exception {
      Optional<JsonNode> quick = nodes.getFromQuickest(path);
      return quick.isPresent() ? quick.get() : atAnyMember(() -> nodes.get(path));
    }

    private JsonNode post(String path, FileProgress entry) throws Exception {
      return atAnyMember(() -> nodes.post(path, entry.toMap()));
    }

    /** The nodes that the user has named may be the only ones that can't answer. */
    private JsonNode atAnyMember(Callable<JsonNode> call) throws Exception {
      try {
        return call.call();
      } catch (SetupException e) {
        nodes.learnMembers();
        nodes.moveOn();
        return call.call();
      }
    }

    private static JsonNode await(Callable<JsonNode> call, long seconds) throws IOException {
      var task = new FutureTask<>(call);
      Thread thread = new Thread(task, "file-table");
      thread.setDaemon(true);
      thread.start();
      try {
        return task.get(seconds, TimeUnit.SECONDS);
      } catch (ExecutionException e) {
        throw new IOException(e.getCause() == null ? null : e.getCause().getMessage(), e);
      } catch (TimeoutException e) {
        throw new IOException("No node could say within " + seconds + " s. Is a lane stalled?", e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("Interrupted.", e);
      }
    }
  }
}
