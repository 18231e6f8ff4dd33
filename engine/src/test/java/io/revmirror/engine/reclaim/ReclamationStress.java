package io.revmirror.engine.reclaim;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressMeta;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.L_Result;

/**
 * A reader against the writer of a real engine. Creating an engine for each sample would take far
 * longer than the race, so the samples of a forked JVM share one {@link CyclingEngine}.
 */
@Outcome(id = "exact", expect = ACCEPTABLE)
@Outcome(expect = FORBIDDEN, desc = "The view differs from its revision")
public final class ReclamationStress {
  private ReclamationStress() {}

  /**
   * Covers freed versions and nodes, reused row ids, packed id pages, merged segments and
   * relocation.
   */
  @JCStressTest
  @JCStressMeta(ReclamationStress.class)
  @State
  public static class ReadAgainstRelocation {
    private static final CyclingEngine ENGINE = new CyclingEngine(0, Long.MAX_VALUE);

    @Actor
    public void writeRows() {
      ENGINE.publishNextCommit();
    }

    @Actor
    public void readRows(L_Result result) {
      result.r1 = ENGINE.checkNewView();
    }
  }

  @JCStressTest
  @JCStressMeta(ReclamationStress.class)
  @State
  public static class HistoricalReadAgainstRelocation {
    private static final CyclingEngine ENGINE = new CyclingEngine(20, Long.MAX_VALUE);

    @Actor
    public void writeRows() {
      ENGINE.publishNextCommit();
    }

    @Actor
    public void readRows(L_Result result) {
      result.r1 = ENGINE.checkNewView();
    }
  }

  @JCStressTest
  @Outcome(
      id = {"exact", "expired"},
      expect = ACCEPTABLE)
  @Outcome(expect = FORBIDDEN, desc = "The view differs from its revision")
  @State
  public static class ReadAgainstExpiry {
    private static final CyclingEngine ENGINE = new CyclingEngine(0, 0);

    @Actor
    public void writeRows() {
      ENGINE.publishNextCommit();
    }

    @Actor
    public void readRows(L_Result result) {
      result.r1 = ENGINE.checkNewView();
    }
  }
}
