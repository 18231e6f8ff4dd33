package io.revmirror.engine.compress;

import static io.revmirror.engine.compress.SymbolTable.CODE_BITS;
import static io.revmirror.engine.compress.SymbolTable.CODE_COUNT;
import static io.revmirror.engine.compress.SymbolTable.CODE_MASK;
import static io.revmirror.engine.compress.SymbolTable.LITERAL_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Learns a table from a sample. Each round codes the sample with the previous round's table, and
 * keeps the most useful of its symbols and of their concatenations. The result is deterministic.
 */
final class SymbolTrainer {
  /** For each round, the stride at which it reads the values. Early rounds find few symbols. */
  private static final int[] STRIDES = {8, 4, 2, 2, 1, 1, 1, 1};

  /** A longer symbol is discounted, because it is less likely to recur outside the sample. */
  private static final int MAX_SHORT_SYMBOL_BYTES = 3;

  private static final int LONG_SYMBOL_DISCOUNT = 2;
  private static final int MIN_PAIR_COUNT = 2;
  private static final int PAIR_INDEX_BITS = 17;
  private static final int MAX_PAIR_COUNT = 3 << (PAIR_INDEX_BITS - 2);

  private final ValueSample sample;
  private final int[] codeCounts = new int[CODE_COUNT];

  /** An open-addressing map from two adjacent codes, in the high half, to their count. */
  private final long[] pairCounts = new long[1 << PAIR_INDEX_BITS];

  private int pairCount;

  private SymbolTrainer(ValueSample sample) {
    this.sample = sample;
  }

  static SymbolEncoder trainEncoder(ValueSample sample) {
    SymbolTrainer trainer = new SymbolTrainer(sample);
    SymbolEncoder encoder = new SymbolEncoder(new SymbolTable());
    for (int round = 0; round < STRIDES.length; round++) {
      trainer.clearCounts();
      int stride = STRIDES[round];
      for (int index = round % stride; index < sample.getValueCount(); index += stride) {
        trainer.countCodes(encoder, index);
      }
      // No round would evaluate a long symbol that the last one creates.
      int maxNewBytes = round == STRIDES.length - 1 ? MAX_SHORT_SYMBOL_BYTES : Symbol.MAX_BYTES;
      encoder = selectSymbols(trainer.countCandidates(encoder.getTable(), maxNewBytes));
    }
    return encoder;
  }

  private void clearCounts() {
    Arrays.fill(codeCounts, 0);
    Arrays.fill(pairCounts, 0);
    pairCount = 0;
  }

  private void countCodes(SymbolEncoder encoder, int valueIndex) {
    byte[] bytes = sample.getBytes();
    int end = sample.getStart(valueIndex + 1);
    int previousCode = -1;
    for (int position = sample.getStart(valueIndex); position < end; ) {
      int match = encoder.findMatch(bytes, position);
      int code = match & CODE_MASK;
      codeCounts[code]++;
      if (previousCode >= 0) {
        countPair(previousCode << CODE_BITS | code);
        if (code >= LITERAL_COUNT) {
          countPair(previousCode << CODE_BITS | (bytes[position] & 0xFF));
        }
      }
      previousCode = code;
      position += match >>> CODE_BITS;
    }
  }

  private void countPair(int pair) {
    int index = (pair * 0x9E3779B1) >>> -PAIR_INDEX_BITS;
    while (pairCounts[index] != 0 && pairCounts[index] >>> Integer.SIZE != pair) {
      index = (index + 1) & (pairCounts.length - 1);
    }
    if (pairCounts[index] != 0) {
      pairCounts[index]++;
    } else if (pairCount < MAX_PAIR_COUNT) {
      pairCounts[index] = (long) pair << Integer.SIZE | 1;
      pairCount++;
    }
  }

  private Map<Symbol, Integer> countCandidates(SymbolTable table, int maxNewBytes) {
    Map<Symbol, Integer> counts = new HashMap<>();
    for (int code = LITERAL_COUNT; code < table.getSymbolCount(); code++) {
      counts.put(table.getSymbol(code), codeCounts[code]);
    }
    for (long entry : pairCounts) {
      int pair = (int) (entry >>> Integer.SIZE);
      if ((int) entry >= MIN_PAIR_COUNT && table.getLength(pair >>> CODE_BITS) < Symbol.MAX_BYTES) {
        Symbol symbol =
            table.getSymbol(pair >>> CODE_BITS).append(table.getSymbol(pair & CODE_MASK));
        if (symbol.length() <= maxNewBytes) {
          counts.merge(symbol, (int) entry, Integer::sum);
        }
      }
    }
    return counts;
  }

  private static SymbolEncoder selectSymbols(Map<Symbol, Integer> counts) {
    List<Symbol> symbols = new ArrayList<>(counts.size());
    long[] ranking = new long[counts.size()];
    counts.forEach(
        (symbol, count) -> {
          int discount = symbol.length() <= MAX_SHORT_SYMBOL_BYTES ? 0 : LONG_SYMBOL_DISCOUNT;
          long gain = (long) (count - discount) * symbol.length();
          ranking[symbols.size()] = -gain << Integer.SIZE | symbols.size();
          symbols.add(symbol);
        });
    Arrays.sort(ranking);
    SymbolEncoder encoder = new SymbolEncoder(new SymbolTable());
    for (int rank = 0;
        rank < ranking.length && encoder.getTable().getSymbolCount() < CODE_COUNT;
        rank++) {
      encoder.offerSymbol(symbols.get((int) ranking[rank]));
    }
    return encoder;
  }
}
