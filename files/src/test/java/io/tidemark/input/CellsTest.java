package io.tidemark.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CellsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1200||1200",
        "+7||7",
        "1200.0||1200",
        "-5.0||-5",
        "45|2|4500",
        "12.5|2|1250",
        "12,50|2|1250",
        "-.05|2|-5",
        "12.5000|2|1250",
        "12.00|0|12",
        "0.100|2|10",
        "-0,250|3|-250",
        "1,200.50|2|120050",
        "-1.234.567,8|2|-123456780",
        "1\u00a0900,00|2|190000",
        "1\u202f900,00|2|190000",
        "1.200|3|1200"
      })
  void amountsAreExact(String text, Integer scale, long expected) throws BadCell {
    assertThat(CellNumbers.amount(text, scale)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "12.5||--scale",
        "12.00||--scale",
        "1,200||--scale",
        "1,200|2|thousands",
        "1.200|2|thousands",
        "1,200|3|thousands",
        "1.000|0|thousands",
        "0.3000001|2|rounded",
        "0.125|2|rounded",
        "001.200|2|thousands",
        "1,200,00|2|plain",
        "1,20.00|2|plain",
        "1,200.000,00|2|plain",
        "1,200.00||--scale",
        "$12|2|plain",
        "(12)||plain",
        "1.2E+3||plain",
        "NaN||plain",
        "-||plain",
        "100000000000||10^11",
        "1000000000|2|10^11",
        "18446744073709551617||10^11"
      })
  void anAmountInDoubtIsRefused(String text, Integer scale, String cause) {
    assertThatThrownBy(() -> CellNumbers.amount(text, scale)).hasMessageContainingAll(text, cause);
  }

  @Property
  void amountsAgreeWithBigDecimal(
      @ForAll @LongRange(min = -99_999_999_999L, max = 99_999_999_999L) long cents,
      @ForAll @IntRange(max = 10) int scale)
      throws BadCell {
    assertThat(CellNumbers.amount(BigDecimal.valueOf(cents, scale).toPlainString(), scale))
        .isEqualTo(cents);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1799020800000000",
        "1799020800000000.0",
        "2027-01-04 1:00:00+01",
        "2027-01-04T00:00",
        "2027-01-04 00:00:00",
        "2027-01-04 00:00:00 UTC",
        "2027-01-04 01:00:00+01",
        "2027-01-03T20:30:00.000-0330",
        "2027-01-04 05:30:00 +05:30",
        "2027-01-04T00:00:00.0000009Z"
      })
  void oneTimeHasManySpellings(String text) throws BadCell {
    assertThat(TimeFormat.USUAL.micros("t", text)).isEqualTo(1_799_020_800_000_000L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "01/02/2027",
        "2027-02-30 00:00",
        "2027-01-04T25:00:00",
        "2027-01-04 1:00:00 PM",
        "46391.5",
        "2027-01-04 01:00:00 PM",
        "2027-01-04 01:00:00 CET",
        "2027-01-04 01:00:00 UTC+1",
        "1799020800000000000",
        "1.79902E+15"
      })
  void anyOtherTimeIsRefused(String text) {
    assertThatThrownBy(() -> TimeFormat.USUAL.micros("t", text))
        .hasMessageContainingAll(text, "microseconds");
  }

  @Property
  void timesAgreeWithJavaTime(
      @ForAll @LongRange(min = -9_000_000_000_000_000L, max = 9_000_000_000_000_000L) long micros,
      @ForAll @IntRange(min = -1080, max = 1080) int offsetMinutes)
      throws BadCell {
    Instant time = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    String text = time.atOffset(ZoneOffset.ofTotalSeconds(60 * offsetMinutes)).toString();

    assertThat(TimeFormat.USUAL.micros("t", text)).isEqualTo(micros);
  }
}
