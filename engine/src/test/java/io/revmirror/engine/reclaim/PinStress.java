package io.revmirror.engine.reclaim;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressMeta;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.ZZ_Result;

/**
 * Races of the pin protocol. Each result is: the reader may touch memory, the writer may free it.
 */
@Outcome(id = "true, true", expect = FORBIDDEN, desc = "Use after free")
@Outcome(expect = ACCEPTABLE)
public final class PinStress {
  private PinStress() {}

  /** The steps of {@code openView} against those of {@code publish}. */
  @JCStressTest
  @JCStressMeta(PinStress.class)
  @State
  public static class PinAgainstPublication {
    private final PinTable pins = new PinTable();
    private volatile long publishedEpoch;

    @Actor
    public void pinEpoch(ZZ_Result result) {
      pins.pinEpoch(0);
      result.r1 = publishedEpoch == 0;
    }

    @Actor
    public void publishEpoch(ZZ_Result result) {
      publishedEpoch = 1;
      result.r2 = pins.getProtectedEpochs().length == 0;
    }
  }

  @JCStressTest
  @JCStressMeta(PinStress.class)
  @State
  public static class AccessAgainstExpiry {
    private final PinTable pins = new PinTable();
    private final Pin pin = pins.pinEpoch(0);

    @Actor
    public void beginAccess(ZZ_Result result) {
      result.r1 = pin.tryBeginAccess();
    }

    @Actor
    public void expirePin(ZZ_Result result) {
      pins.expirePinsThrough(0);
      result.r2 = pins.getProtectedEpochs().length == 0;
    }
  }

  /** Another thread closes the view, and a pin of a later epoch may take its slot. */
  @JCStressTest
  @JCStressMeta(PinStress.class)
  @State
  public static class AccessAgainstRelease {
    private final PinTable pins = new PinTable();
    private final Pin pin = pins.pinEpoch(0);

    @Actor
    public void beginAccess(ZZ_Result result) {
      result.r1 = pin.tryBeginAccess();
    }

    @Actor
    public void releasePin(ZZ_Result result) {
      pin.release();
      pins.pinEpoch(1);
      result.r2 = pins.getProtectedEpochs()[0] == 1;
    }
  }
}
