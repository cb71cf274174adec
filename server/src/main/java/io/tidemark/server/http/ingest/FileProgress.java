package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.http.call.HttpCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a sender tells the cluster of a file. The file's events are numbered from 0.
 *
 * @param events a hash of the events that the sender's options make of the file
 * @param ids the same for only their keys, kinds and ids
 * @param round rises each time that the file is meant to count again
 * @param from with {@code to}, which is exclusive: the events that are about to be sent
 * @param sent what those are given, unless they have a time of their own
 * @param saved all events before this one have been saved
 * @param losses how many losses had been accepted when the sender began. A later one voids {@code
 *     saved}
 */
public record FileProgress(
    long events, long ids, long round, long from, long to, long sent, long saved, long losses) {
  /** Every program reads a JSON number up to this size exactly. */
  public static final long MAX_VALUE = (1L << 53) - 1;

  static final List<String> MEMBERS =
      List.of("events", "ids", "round", "from", "to", "sent", "saved", "losses");

  public static FileProgress of(JsonNode json) {
    return of(
        MEMBERS.stream().map(name -> HttpCall.wholeNumber(json, name, 0, MAX_VALUE)).toList());
  }

  static FileProgress of(List<Long> values) {
    return new FileProgress(
        values.get(0),
        values.get(1),
        values.get(2),
        values.get(3),
        values.get(4),
        values.get(5),
        values.get(6),
        values.get(7));
  }

  List<Long> values() {
    return List.of(events, ids, round, from, to, sent, saved, losses);
  }

  public Map<String, Long> toMap() {
    Map<String, Long> map = new LinkedHashMap<>();
    for (int i = 0; i < MEMBERS.size(); i++) {
      map.put(MEMBERS.get(i), values().get(i));
    }
    return map;
  }
}
