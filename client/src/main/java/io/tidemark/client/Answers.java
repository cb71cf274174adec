package io.tidemark.client;

import io.tidemark.event.Names;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the client answers by itself, and what it makes of the answers that are failures. */
final class Answers {
  private Answers() {}

  /** Empty if the query's names are well formed. */
  static Optional<Answer> toBadNames(Query query) {
    return nameFaults(query).filter(Objects::nonNull).findFirst().map(Answer.Invalid::new);
  }

  private static Stream<@Nullable String> nameFaults(Query query) {
    if (!(query instanceof Query.OfKey one)) {
      return Stream.empty();
    }
    String idFault = null;
    if (query instanceof Query.FindEvent find) {
      idFault = Names.idFault("id", find.id());
    } else if (query instanceof Query.Pairs pairs && pairs.authorization() != null) {
      idFault = Names.idFault("authorization", pairs.authorization());
    }
    return Stream.of(Names.keyFault("key", one.key()), idFault);
  }

  static <T extends Answer> T expect(Class<T> type, Answer answer) {
    if (answer instanceof Answer.Unavailable unavailable) {
      throw new UnavailableException(unavailable.detail());
    }
    if (answer instanceof Answer.Invalid invalid) {
      throw new TidemarkException(invalid.detail());
    }
    if (answer instanceof Answer.BeforeStart before) {
      throw new TidemarkException(before.detail());
    }
    if (isIncomplete(answer)) {
      throw new IncompleteException(answer);
    }
    if (answer instanceof Answer.Removed removed) {
      throw new TidemarkException(
          "The cluster keeps only the windows from " + removed.oldestWindow() + " on.");
    }
    return type.cast(answer);
  }

  private static boolean isIncomplete(Answer answer) {
    return answer instanceof Answer.Lost
        || (answer instanceof Answer.WithStatus whole && whole.status() == Status.INCOMPLETE)
        || (answer instanceof Answer.OneResult one
            && one.result().stage() != one.result().settled());
  }
}
