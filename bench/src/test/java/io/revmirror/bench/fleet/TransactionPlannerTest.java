package io.revmirror.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.fleet.TransactionPlan.Kind;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionPlannerTest {
  private static final int SECONDS = 20;

  /** The cap of 50 a second, plus four standard deviations of a 20 s count. */
  private static final int MAX_TOUCH_COUNT = 1_130;

  @ParameterizedTest
  @ValueSource(ints = {6_000, 60_000})
  void hottestRowAndEntryStayAtTheCap(int rate) {
    Dataset dataset = new Dataset(1, 1_000_000);
    TransactionPlanner planner = new TransactionPlanner(dataset, new SplittableRandom(1), rate);
    TableLayout devices = dataset.getTable(RecordType.DEVICE);
    int[] ownerIds =
        IntStream.range(0, devices.getEndRowId()).map(devices::getInitialEntryId).toArray();
    int[] rowTouchCounts = new int[dataset.getRowIdCount()];
    int[] entryTouchCounts = new int[dataset.getEntryIdCount()];
    int indexChangeCount = 0;
    for (int index = 0; index < rate * SECONDS; index++) {
      TransactionPlan plan = planner.samplePlan(0);
      rowTouchCounts[plan.deviceId()]++;
      rowTouchCounts[plan.routeId()]++;
      rowTouchCounts[plan.permissionId()]++;
      entryTouchCounts[plan.entryId()]++;
      indexChangeCount += plan.kind() == Kind.DISPATCH ? 0 : 1;
      if (plan.kind() == Kind.TRANSFER_DEVICE) {
        entryTouchCounts[ownerIds[plan.deviceId()]]++;
        ownerIds[plan.deviceId()] = plan.entryId();
      }
    }
    assertThat(Arrays.stream(rowTouchCounts).max().orElseThrow()).isBetween(900, MAX_TOUCH_COUNT);
    assertThat(Arrays.stream(entryTouchCounts).max().orElseThrow()).isBetween(200, MAX_TOUCH_COUNT);
    assertThat((double) indexChangeCount / rate / SECONDS).isCloseTo(1.0 / 3, within(0.01));
  }
}
