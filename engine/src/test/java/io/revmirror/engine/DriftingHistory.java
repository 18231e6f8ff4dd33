package io.revmirror.engine;

import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.model.Keys;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Writes values from a vocabulary that keeps changing, so that symbol tables are replaced. Some
 * rows of each vocabulary are never written again, so only an eviction frees its table.
 */
public final class DriftingHistory {
  /** Small enough for a new table every 128 KiB. */
  public static final CompressionPolicy POLICY = new CompressionPolicy(1024);

  private static final int PREFIX_COUNT = 5;
  private static final int REWRITTEN_KEY_COUNT = 2000;
  private static final int STEPS_PER_VOCABULARY = 10;
  private static final int KEPT_WORD_COUNT = 6;
  private static final int ROWS_PER_STEP = 100;

  private final RandomHistory history;
  private final SplittableRandom random;
  private final byte[][] words = new byte[12][];
  private int stepCount;

  public DriftingHistory(long seed) {
    history = new RandomHistory(seed, KeyShape.DECIMAL, REWRITTEN_KEY_COUNT);
    random = new SplittableRandom(seed);
    history.commitCreateIndex(1);
  }

  public ModelState getModel() {
    return history.getModel();
  }

  /** Applies the next commits to each of {@code engines}, and publishes them. */
  public void publishStep(Engine... engines) {
    if (stepCount % STEPS_PER_VOCABULARY == 0) {
      // Some words stay, so that an evicted table's rows can be coded with a newer one.
      Arrays.setAll(
          words,
          index ->
              stepCount > 0 && index < KEPT_WORD_COUNT
                  ? words[index]
                  : nextBytes(1 + random.nextInt(24)));
    }
    String prefix = "table" + stepCount / STEPS_PER_VOCABULARY % PREFIX_COUNT + "/";
    for (int count = 0; count < ROWS_PER_STEP; count++) {
      int keyNumber = random.nextInt(REWRITTEN_KEY_COUNT / PREFIX_COUNT);
      history.commitPut(Keys.fromString(prefix + keyNumber), nextValue());
    }
    history.commitPut(Keys.fromString(prefix + "permanent-" + stepCount++), nextValue());
    history.commitRandomChanges(10, 0.5);
    history.commitDelete(
        Keys.fromString(prefix + random.nextInt(REWRITTEN_KEY_COUNT / PREFIX_COUNT)));
    var batch = history.takeBatch();
    for (Engine engine : engines) {
      engine.apply(batch);
      engine.publish();
      // Three ticks without an update let the engine code some of the values that it deferred.
      for (int count = stepCount % 4 == 0 ? 3 : 0; count > 0; count--) {
        engine.reclaimMemory();
      }
    }
  }

  /** Lengths cover the limits of coding, and values end within a word. */
  private byte[] nextValue() {
    int length = random.nextInt(random.nextInt(300) == 0 ? 20_000 : 300);
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    while (value.size() < length) {
      value.writeBytes(
          random.nextInt(20) == 0 ? nextBytes(2) : words[random.nextInt(words.length)]);
    }
    return Arrays.copyOf(value.toByteArray(), length);
  }

  private byte[] nextBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
