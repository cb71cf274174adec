package io.tidemark.clock;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.clock.BorrowedClock.Moment;
import io.tidemark.time.Stamp;
import org.junit.jupiter.api.Test;

class BorrowedClockTest {
  private final BorrowedClock clock = new BorrowedClock();
  private long trueMicros = 1_000_000 * MILLI;
  private long wallBehindMicros;
  private long suspendedMicros;

  @Test
  void aReadingFromBeforeTheWallClockWasSetBackIsNotCarriedThroughASuspension() {
    read(() -> {});
    wallBehindMicros += 12 * MILLI;
    read(() -> {});
    suspend(300 * MILLI);
    assertThat(clock.at(now())).isNull();

    read(() -> {});

    assertThat(clock.at(now())).matches(this::holdsTheTrueTime);
  }

  @Test
  void aReadingIsNotTakenIfBothClocksLostTimeWhileItCameBack() {
    read(
        () -> {
          suspend(300 * MILLI);
          wallBehindMicros += 50 * MILLI;
        });
    assertThat(clock.at(now())).isNull();

    read(() -> {});

    assertThat(clock.at(now())).matches(this::holdsTheTrueTime);
  }

  @Test
  void earlierReadingsGoWithOneThatIsNotTaken() {
    read(() -> {});
    read(() -> wallBehindMicros += 12 * MILLI);
    suspend(12 * MILLI);
    assertThat(clock.at(now())).isNull();

    read(() -> trueMicros += 50 * MILLI);

    assertThat(clock.at(now())).matches(this::holdsTheTrueTime);
  }

  @Test
  void aFaultThatWasSeenBetweenTwoReadingsIsNotUndoneByOneOfTheOtherClock() {
    read(() -> {});
    wallBehindMicros += 12 * MILLI;
    assertThat(clock.at(now())).isNull();

    suspend(12 * MILLI);

    assertThat(clock.at(now())).isNull();
  }

  @Test
  void anEarlierReadingNarrowsOneThatCameBackSlowly() {
    read(() -> {});
    read(() -> trueMicros += 50 * MILLI);

    assertThat(clock.at(now()))
        .matches(this::holdsTheTrueTime)
        .matches(stamp -> stamp.latest() - stamp.earliest() < 25 * MILLI);
  }

  /** After a tenth of a second, it asks a node whose clock is good to 9 ms. */
  private void read(Runnable onTheWayBack) {
    trueMicros += 100 * MILLI;
    Moment asked = now();
    trueMicros += MILLI;
    Stamp reading = new Stamp(trueMicros - 9 * MILLI, trueMicros + 9 * MILLI);
    onTheWayBack.run();
    trueMicros += MILLI;
    clock.take(reading, asked, now());
  }

  private void suspend(long micros) {
    trueMicros += micros;
    suspendedMicros += micros;
  }

  private Moment now() {
    long wall = trueMicros - wallBehindMicros;
    long monotonic = trueMicros - suspendedMicros;
    return new Moment(new Stamp(wall, wall), new ClockInstant(monotonic, wall, monotonic));
  }

  private boolean holdsTheTrueTime(Stamp stamp) {
    return stamp.earliest() <= trueMicros && trueMicros <= stamp.latest();
  }
}
