package io.tidemark.cli.use;

import io.tidemark.client.TidemarkClient;
import io.tidemark.input.EventReader;
import io.tidemark.input.FileEnd;
import io.tidemark.input.InputFile;
import io.tidemark.input.InputMapping;
import io.tidemark.input.InputRow;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads all files to their ends before {@code send} sends any, and reports what is wrong. */
final class FileCheck {
  private final TidemarkClient client;
  private final InputMapping mapping;
  private final boolean mayHaveTotals;
  private final SendReport report;
  private final PrintWriter err;
  private final Path scratch;
  private final CheckedFile checked;
  private final ProgressLogger progress;
  private final List<String> notices = new ArrayList<>();
  private long rowCount;

  FileCheck(
      TidemarkClient client,
      InputMapping mapping,
      boolean mayHaveTotals,
      SendReport report,
      PrintWriter err,
      Path scratch) {
    this.client = client;
    this.mapping = mapping;
    this.mayHaveTotals = mayHaveTotals;
    this.report = report;
    this.err = err;
    this.scratch = scratch;
    checked = new CheckedFile(scratch);
    progress = new ProgressLogger(err);
  }

  /** Returns all of the files if they may be sent, and else none. */
  List<SentFile> run(List<InputFile> files) throws IOException {
    List<FileFingerprint> prints = new ArrayList<>();
    for (InputFile file : files) {
      String name = file.isStandardInput() ? "The input" : file.path().toString();
      String place = files.size() > 1 ? name + ", " : "";
      var print = new FileFingerprint(name);
      prints.add(print);
      try (InputStream in = print.watch(file.open())) {
        if (!read(new FileEnd(in, mapping.encoding()), print, place)) {
          err.println(
              files.size() > 1 ? name + ": " + EventReader.NO_EVENTS : EventReader.NO_EVENTS);
          return List.of();
        }
      } catch (SetupException e) {
        throw files.size() > 1 ? new SetupException(name + ": " + e.getMessage(), e) : e;
      }
    }
    long repeats = checked.findConflicts(report::addMalformed);
    if (repeats > 0) {
      report.sortReceiptsIn(CheckedFile.newSorter(scratch));
    }
    if (!report.finishCheck(rowCount, repeats)) {
      return List.of();
    }
    notices.forEach(err::println);
    return IntStream.range(0, files.size())
        .mapToObj(file -> prints.get(file).finish(checked.eventsIn(file)))
        .toList();
  }

  CheckedFile.Events events() throws IOException {
    return checked.events();
  }

  /** Returns whether the file has any row. */
  private boolean read(FileEnd in, FileFingerprint print, String place) throws IOException {
    var rows = new SendableRows(in, mapping, client, false);
    var totals = new TotalsRows();
    long rowsBefore = rowCount;
    checked.beginFile(place);
    for (InputRow read; (read = rows.next()) != null; progress.tick(++rowCount, "rows checked")) {
      InputRow row = mayHaveTotals && rows.isCsv() ? totals.judge(read) : read;
      if (row instanceof InputRow.Sound sound) {
        checked.add(sound);
        print.add(sound.event());
        rows.outsideHorizon(sound.event(), System.currentTimeMillis() * Micros.MILLI)
            .ifPresent(refused -> report.add(place, sound, refused));
      } else {
        report.addMalformed(place, (InputRow.Faulty) row);
      }
    }
    if (rowCount == rowsBefore) {
      return false;
    }
    rows.requireNamedColumns();
    totals.judgeLast().ifPresent(row -> report.addMalformed(place, row));
    totals.notice().ifPresent(notice -> note(place, notice));
    if (rows.isCsv() && in.isWithinALine() && !report.hasFaults()) {
      if (in.grows()) {
        throw new SetupException(
            "The file is still being written, so its last row may be cut off. Send it once it is"
                + " complete.\nNothing was sent.");
      }
      note(place, "The last row has no line end. It is taken to be whole, and not cut off.");
    }
    return true;
  }

  private void note(String place, String notice) {
    notices.add(place.replaceFirst(", $", ": ") + notice);
  }
}
