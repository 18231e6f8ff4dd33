package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** 128 MiB of rows expire together, which is four seconds of a {@link DeletionBudget}. */
class ExpiryRateTest {
  private static final int ROW_COUNT = 16_384;
  private static final Instant DUE_TIME = Instant.ofEpochSecond(1_000_000_000);
  private static final String VALUE =
      "{\"at\":\"" + DUE_TIME + "\",\"state\":\"" + "x".repeat(8 << 10) + "\"}";

  enum Expiry {
    INDEX,
    ONE_LEASE,
    MANY_LEASES
  }

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @BeforeEach
  void createIndexes() {
    for (String name : new String[] {"large", "small"}) {
      session.createIndex(
          IndexSpec.of(name, name + "/", IndexField.ofJson("/at", FieldType.INSTANT)).asExpiring());
    }
  }

  @ParameterizedTest
  @CsvSource({"INDEX,true", "ONE_LEASE,true", "MANY_LEASES,true", "INDEX,false"})
  void expiryIsLimitedOnlyWhileAFeedHoldsTheRowHistory(Expiry expiry, boolean isHeld) {
    putLargeRows(expiry);
    leader.getPipeline().setRowHistoryHeld(isHeld);

    runExpiry(800);
    assertThat(leader.getView().getRowCount())
        .isBetween(isHeld ? ROW_COUNT * 2L / 5 : 0, isHeld ? ROW_COUNT * 3L / 4 : 0);

    runExpiry(3500);
    assertThat(leader.getView().getRowCount()).isZero();
  }

  @Test
  void exhaustedBudgetDelaysNeitherAnotherIndexNorALease() {
    putLargeRows(Expiry.INDEX);
    leader.getPipeline().setRowHistoryHeld(true);
    putRows("lock/", 0, 1, grantLease(1));
    runExpiry(800);
    putRows("small/", 0, 1, Lease.NO_ID);

    runExpiry(300);

    assertThat(leader.getValue("small/0")).isNull();
    assertThat(leader.getValue("lock/0")).isNull();
    assertThat(leader.getView().getRowCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"ONE_LEASE", "MANY_LEASES"})
  void largeLeasesDoNotDelayASmallLease(Expiry expiry) {
    putLargeRows(expiry);
    leader.getPipeline().setRowHistoryHeld(true);
    putRows("lock/", 0, 1, grantLease(ROW_COUNT + 1));

    runExpiry(1100);

    assertThat(leader.getValue("lock/0")).isNull();
    assertThat(leader.getView().getRowCount()).isPositive();
  }

  @Test
  void leaseThatIsRenewedWhileItWaitsForTheBudgetIsKept() {
    putLargeRows(Expiry.MANY_LEASES);
    long leaseId = ROW_COUNT + 1;
    putRows("renewed/", 0, 8, grantLease(leaseId));
    leader.getPipeline().setRowHistoryHeld(true);
    runExpiry(1100);

    for (int count = 0; count < 7; count++) {
      assertThat(leader.getPipeline().getLeases().renewLease(leaseId, Lease.UNRESTRICTED_SCOPE_ID))
          .extracting(LeaseManager.LeaseStatus::lease)
          .isNotNull();
      runExpiry(500);
    }

    assertThat(leader.getView().getRowCount()).isEqualTo(8);
  }

  private void putLargeRows(Expiry expiry) {
    long leaseId = expiry == Expiry.ONE_LEASE ? grantLease(1) : Lease.NO_ID;
    for (int index = 0; index < ROW_COUNT; index += 8) {
      if (expiry == Expiry.MANY_LEASES) {
        leaseId = grantLease(index + 1);
      }
      putRows(expiry == Expiry.INDEX ? "large/" : "leased/", index, 8, leaseId);
    }
    leader.advanceTime(Duration.ofSeconds(2));
  }

  private long grantLease(long leaseId) {
    var _ =
        leader
            .getPipeline()
            .getLeases()
            .grantLease(
                new LeaseManager.LeaseCaller(
                    -1, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {}),
                new Lease(leaseId, leaseId, 1, Lease.UNRESTRICTED_SCOPE_ID, false));
    leader.commitAll();
    return leaseId;
  }

  private void putRows(String prefix, int firstIndex, int rowCount, long leaseId) {
    Procedure<Boolean> put =
        draft -> {
          for (int index = firstIndex; index < firstIndex + rowCount; index++) {
            draft
                .getLeases()
                .putRow(Keys.fromString(prefix + index), Keys.fromString(VALUE), leaseId);
          }
          return true;
        };
    var result = leader.getPipeline().submitProcedure(-1, 0, put);
    while (!result.isDone()) {
      leader.commitAll();
      leader.advanceTime(Duration.ofNanos(100_000));
    }
    assertThat(result).isCompleted();
  }

  private void runExpiry(int durationMillis) {
    long endNanos = leader.getRuntime().nanoTime() + Duration.ofMillis(durationMillis).toNanos();
    while (leader.getRuntime().nanoTime() < endNanos) {
      leader.getPipeline().expireRows(() -> OptionalLong.of(DUE_TIME.toEpochMilli() + 1));
      leader.commitAll();
    }
  }
}
