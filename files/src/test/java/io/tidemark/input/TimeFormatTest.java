package io.tidemark.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeFormatTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          M/d/yyyy H:mm              |               | 1/5/2027 9:01                | 2027-01-05T09:01:00Z
          d/M/yy H:mm[:ss]           |               | 01/05/27 9:01:21             | 2027-05-01T09:01:21Z
          dd.MM.uuuu HH:mm           | Europe/Berlin | 05.01.2027 09:01             | 2027-01-05T08:01:00Z
          dd.MM.yyyy HH:mm           | Europe/Berlin | 05.07.2027 09:01             | 2027-07-05T07:01:00Z
          MMM d, yyyy h:mm:ss.SSS a  | -05:00        | JAN 5, 2027 12:01:02.345 am  | 2027-01-05T05:01:02.345Z
          yyyyMMddHHmmssXX           | Asia/Tokyo    | 20270105090100+0100          | 2027-01-05T08:01:00Z
          yyyy-MM-dd HH:mm VV        |               | 2027-01-05 09:01 Asia/Tokyo  | 2027-01-05T00:01:00Z
          yyyy-MM-dd HH:mm 'EST'     | -05:00        | 2027-01-05 09:01 EST         | 2027-01-05T14:01:00Z
                                     | Europe/Berlin | 2027-07-05 9:01              | 2027-07-05T07:01:00Z
                                     | Europe/Berlin | 2027-10-31T02:30:00Z         | 2027-10-31T02:30:00Z
                                     | Europe/Berlin | 1799020800000000             | 2027-01-04T00:00:00Z
          seconds                    |               | 1799020800.1234567           | 2027-01-04T00:00:00.123456Z
          milliseconds               |               | 1799020800123                | 2027-01-04T00:00:00.123Z
          nanoseconds                |               | 1799020800123456789          | 2027-01-04T00:00:00.123456Z
          """)
  void aTimeIsReadAsDescribed(String format, String zone, String text, Instant time)
      throws BadCell {
    assertThat(TimeFormat.of(format, zone).micros("t", text))
        .isEqualTo(ChronoUnit.MICROS.between(Instant.EPOCH, time));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          M/d/yyyy H:mm     |               | 23/11/2027 9:01    | as '11/23/2027 21:47'
          M/d/yyyy H:mm     |               | 2/30/2027 9:01     | no time in --time-format
          M/d/yyyy[ H:mm]   |               | 2/3/2027           | no time in --time-format
          M/d/y H:mm        |               | 2/3/27 9:01        | the year 27
          dd.MM.yyyy HH:mm  | Europe/Berlin | 31.10.2027 02:30   | show that time twice
                            | Europe/Berlin | 2027-03-28 02:30   | skip that time
          seconds           |               | 1799020800123      | too many for seconds
          milliseconds      |               | 1.79902E+12        | a number of milliseconds
                            |               | 1/5/2027 9:01      | --time-format
          """)
  void anUnclearTimeIsRefused(String format, String zone, String text, String why) {
    assertThatThrownBy(() -> TimeFormat.of(format, zone).micros("t", text))
        .isInstanceOf(BadCell.class)
        .hasMessageContaining(why);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          YYYY-MM-DD HH:mm   |     | a whole date and time
          yyyy-mm-dd HH:MM   |     | minutes are mm
          d.M.yyyy HH:mm:SS  |     | seconds are ss
          yyyy-MM-dd hh:mm   |     | a whole date and time
          dd.MM.yyyy         |     | a whole date and time
          %Y-%m-%d %H:%M     |     | a whole date and time
          millis             |     | milliseconds
          yyyy-MM-dd HH:mm z |     | names of zones
                             | CST | Europe/Berlin
          seconds            | UTC | has no zone
          """)
  void aMistakenOptionIsRefusedBeforeAnyRow(String format, String zone, String why) {
    assertThatThrownBy(() -> TimeFormat.of(format, zone)).hasMessageContaining(why);
  }

  @Test
  void onePatternDescribesTwoColumns() throws BadCell {
    assertThat(TimeFormat.of("d.M.yyyy H:mm", null).micros("t", "4.1.2027", "0:01"))
        .isEqualTo(1_799_020_860_000_000L);
  }
}
