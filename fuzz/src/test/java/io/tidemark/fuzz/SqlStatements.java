package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.replay.Replay;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Grade;
import io.tidemark.time.Stamp;
import io.tidemark.views.PairedView;
import io.tidemark.views.Partial;
import io.tidemark.views.SlidingWindow;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import io.tidemark.views.sql.SqlFault;
import io.tidemark.views.sql.SqlScript;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.parser.impl.SqlParserImplConstants;

/**
 * Statements are refused at a place in their text, or make views that run and that their own text
 * makes again. In the input, # and two more characters stand for one of the grammar's many words.
 */
final class SqlStatements implements FuzzTarget {
  private static final Pattern SHORTHAND = Pattern.compile("#(.)(.)", Pattern.DOTALL);
  private static final List<String> WORDS =
      Arrays.stream(SqlParserImplConstants.tokenImage)
          .filter(image -> image.startsWith("\""))
          .map(image -> Matcher.quoteReplacement(image.replace('"', ' ')))
          .toList();

  @Override
  public void read(byte[] input) {
    String text =
        SHORTHAND
            .matcher(new String(input, UTF_8))
            .replaceAll(
                word ->
                    WORDS.get(
                        (word.group(1).charAt(0) * 97 + word.group(2).charAt(0)) % WORDS.size()));
    ViewCatalog catalog;
    try {
      catalog = apply(text, ViewCatalog.EMPTY);
    } catch (SqlFault e) {
      if (e.line() < 1 || e.line() > text.lines().count() + 1 || e.column() < 1) {
        throw new AssertionError("The error has no place in the text.", e);
      }
      return;
    }
    for (View view : catalog.views()) {
      if (!apply(view.sql(), new ViewCatalog(catalog.fields(), List.of()))
          .views()
          .equals(List.of(view))) {
        throw new AssertionError("Its own text makes another view: " + view.sql());
      }
      run(view, ViewCatalog.newRow());
      for (long number : new long[] {0, 7, 1 - Event.AMOUNT_LIMIT}) {
        Object[] row = ViewCatalog.newRow();
        for (int i = 0; i < catalog.columns().size(); i++) {
          row[i] = catalog.columns().get(i).type() == Field.Type.STRING ? "a" : (Object) number;
        }
        row[ViewCatalog.EVENT_TIME] = number;
        run(view, row);
      }
      if (!ViewCodec.decode(ViewCodec.encode(view)).equals(view)) {
        throw new AssertionError("It is not read back as it was saved: " + view.sql());
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(
        """
        ALTER TABLE events ADD COLUMN card STRING; ALTER TABLE events ADD `year` BIGINT; -- two
        CREATE VIEW a AS SELECT card, window_end, COUNT(DISTINCT device) AS n,
          SUM(year) FILTER (WHERE NOT (amount BETWEEN -1 AND 9) OR card IS NULL) AS sum
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '9' DAYS))
        WHERE key NOT IN ('x', 'it''s', NULL) AND id <> card /* why */
        GROUP BY card, year, window_start, window_end HAVING n >= 3 AND (2 < COUNT(*) OR sum < 0);
        """
            .getBytes(UTF_8),
        """
        drop view if exists b; create or replace view b as select count(*) n from
        table(tumble(table events, descriptor(event_time), interval '1' hour)) where key = 'k'
        group by key, window_start, window_end
        """
            .getBytes(UTF_8),
        """
        CREATE VIEW d AS SELECT SUBSTRING(id FROM 2 FOR amount), AVG(amount / 3) AS a, STDDEV_SAMP(amount) AS s,
          TIMESTAMPDIFF(SECOND, MIN(event_time), MAX(TO_TIMESTAMP_LTZ(amount, 0))) AS t,
          CASE WHEN COUNT(device) = 0 THEN 0.5 ELSE SUM(CASE kind WHEN 'authorization' THEN -amount END) / s END AS c
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' DAY, INTERVAL '-8' HOUR))
        WHERE (key LIKE 'a%!_' ESCAPE '!') IS NOT TRUE GROUP BY SUBSTRING(id FROM 2 FOR amount), window_start, window_end
        HAVING a * 2 >= 7 OR COALESCE(c, 0) > t + MAX(amount * amount)
        """
            .getBytes(UTF_8),
        """
        CREATE VIEW p AS SELECT a.key, COUNT(*) FILTER (WHERE NOT EXISTS (SELECT 1 FROM events s
          WHERE s.kind = 'signal' AND s.key = a.key AND s.device <> a.id AND a.amount > 0
          AND s.event_time BETWEEN a.event_time - INTERVAL '0.01' SECOND AND a.event_time)) AS n
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' DAY)) AS a
        WHERE a.kind = 'authorization' GROUP BY a.key, window_start, window_end HAVING n * 2 > COUNT(*)
        """
            .getBytes(UTF_8),
        "CREATE VIEW c AS SELECT #ab('1', 2) #cd #ef '3' FROM #gh".getBytes(UTF_8));
  }

  private static ViewCatalog apply(String text, ViewCatalog before) {
    return SqlScript.apply(text, before, Replay.limits(Settings.DEFAULTS));
  }

  private static void run(View view, Object[] row) {
    long step = view.hop().stepMicros();
    Partial partial = new Partial();
    int roles =
        view.hop().roles(new Stamp(0, 0), view.hop().stepOf(0), view.hop().stepOf(0) + step);
    if (view.subqueries().isEmpty()) {
      if (view.takes(row)) {
        partial.add(view, row, roles);
      }
    } else {
      PairedView paired = new PairedView(view);
      paired.found(0, Grade.POSSIBLE);
      if (view.withoutSubqueriesInWhere().takes(row) && paired.takes(row)) {
        WireWriter out = new WireWriter();
        paired.writeEvent(row, Partial.valuesOf(row), roles, out);
        partial.merge(new WireReader(out.toBytes()));
      }
    }
    SlidingWindow window = new SlidingWindow(view);
    window.moveTo(step, partial);
    view.values(window.totals());
    window.totals().grade(view.having());
    window.moveTo(window.nextLeaveMicros(), null);
    if (window.totals().grade(view.having()) != AlertGrade.NONE) {
      throw new AssertionError("An empty window alerts: " + view.sql());
    }
  }
}
