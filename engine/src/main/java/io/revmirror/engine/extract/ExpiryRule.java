package io.revmirror.engine.extract;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.InstantFormat;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** When the rows of an {@linkplain IndexSpec#asExpiring expiring} index are due. Thread-safe. */
public final class ExpiryRule {
  private final IndexSpec spec;
  private final IndexKeyExtractor extractor;
  private final RowParser parser;

  public ExpiryRule(IndexSpec spec) {
    this.spec = spec;
    extractor = new IndexKeyExtractor(IndexDefinition.ofReady(1, spec));
    parser = new RowParser(List.of(spec));
  }

  /** Returns the positions in an expiring index of the rows that are due at {@code time}. */
  public static KeyRange selectDuePositions(Instant time) {
    return new KeyRange(
        new byte[0], Keys.getPrefixEnd(new IndexKeyBuilder().appendInstant(time).build()));
  }

  public static Instant decodeTime(IndexSpec spec, byte[] indexKey) {
    return InstantFormat.parseInstant(
        String.valueOf(IndexKeyBuilder.decodeValues(spec, indexKey).getFirst()));
  }

  /** Returns the time of a row, unless it has none or the index would reject it. */
  public Optional<Instant> findTime(byte[] key, byte[] value) {
    if (!spec.coversKey(key)) {
      return Optional.empty();
    }
    try {
      return extractor
          .extractNewKeys(parser.openNewRow(new StoredRow(key, value, 1, 1, 1)))
          .stream()
          .findFirst()
          .map(indexKey -> decodeTime(spec, indexKey));
    } catch (InvalidValueException _) {
      return Optional.empty();
    }
  }
}
