package io.tidemark.server.binary;

import io.tidemark.event.AddedFields;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Field;
import io.tidemark.query.Answer;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.List;

/**
 * The fields that one client means by the positions in its events. They contradict the cluster's
 * only if an accepted loss took an ALTER TABLE away, and another field has got that position.
 */
public record ClientFields(List<Field> meant) {
  public static final ClientFields NONE = new ClientFields(List.of());

  public static final String OUTDATED =
      "This client knows of a field that the cluster has lost, and another has its place. Make a new client, and get its fields again.";

  private static final int MAX_BYTES = 128 * AddedFields.MAX_FIELDS;
  private static final int NO_CONFLICT = -1;

  public static ClientFields read(WireReader in) {
    if (in.remaining() > MAX_BYTES) {
      throw new MalformedException("No cluster has so many fields.");
    }
    return new ClientFields(in.list(Field::read));
  }

  public boolean wouldMisname(EventBatch events, List<Field> actual) {
    int conflict = firstConflict(actual);
    if (conflict != NO_CONFLICT) {
      for (EventCursor event = events.cursor(); event.next(); ) {
        if (AddedFields.decode(event.array(), event.fieldsOffset(), event.fieldsLength()).size()
            > conflict) {
          return true;
        }
      }
    }
    return false;
  }

  boolean wouldMisname(Answer answer, List<Field> actual) {
    int conflict = firstConflict(actual);
    return conflict != NO_CONFLICT
        && !answer.equals(answer.withEvents(event -> event.withFirstFields(conflict)));
  }

  private int firstConflict(List<Field> actual) {
    for (int position = 0; position < Math.min(meant.size(), actual.size()); position++) {
      if (!meant.get(position).equals(actual.get(position))) {
        return position;
      }
    }
    return NO_CONFLICT;
  }
}
