package io.tidemark.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.host.MemoryBudget.Account;
import io.tidemark.host.MemoryBudget.Use;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long TOTAL_BYTES = 200 << 20;
  private final MemoryBudget budget = new MemoryBudget(TOTAL_BYTES, Long.MAX_VALUE, Tuning.USUAL);

  @Test
  void holdersThatKeepToTheirRoomStayWithinTheTotalAndLeaveEachUseItsReserve() {
    List<Account> accounts = Arrays.stream(Use.values()).map(budget::open).toList();
    var random = new SplittableRandom(1);
    for (int step = 0; step < 2_000; step++) {
      Use use = Use.values()[random.nextInt(accounts.size())];
      Account account = accounts.get(use.ordinal());
      account.add(random.nextBoolean() ? budget.roomBytes(use) : -account.bytes());
      assertThat(budget.heldBytes()).isLessThanOrEqualTo(TOTAL_BYTES);
      assertThat(account.bytes() + budget.roomBytes(use))
          .isBetween(budget.reserveBytes(use), budget.ceilingBytes(use));
    }
  }

  @Test
  void theStateGivesWayToQueuesBeforeItsRoomEnds() {
    Account state = budget.open(Use.STATE);
    state.add(-budget.excessBytes(Use.STATE));
    assertThat(budget.excessBytes(Use.STATE)).isZero();
    assertThat(budget.roomBytes(Use.STATE)).isPositive();

    Account feeds = budget.open(Use.FEEDS);
    feeds.add(budget.reserveBytes(Use.FEEDS) + (8 << 20));
    assertThat(budget.excessBytes(Use.STATE)).isGreaterThan(7 << 20);
    feeds.close();
    assertThat(budget.excessBytes(Use.STATE)).isZero();
  }

  @Test
  void aClosedAccountIgnoresLateChargesAndAnOpenOneCannotFreeMoreThanItHas() {
    Account work = budget.open(Use.WORK);
    work.add(10);
    assertThatThrownBy(() -> work.add(-11)).isInstanceOf(IllegalStateException.class);
    work.close();
    work.add(-10);
    work.add(5);
    assertThat(budget.heldBytes()).isZero();
  }
}
