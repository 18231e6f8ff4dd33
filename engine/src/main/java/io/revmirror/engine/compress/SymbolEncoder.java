package io.revmirror.engine.compress;

import static io.revmirror.engine.compress.SymbolTable.ARRAY_LONG;
import static io.revmirror.engine.compress.SymbolTable.CODE_BITS;
import static io.revmirror.engine.compress.SymbolTable.CODE_COUNT;
import static io.revmirror.engine.compress.SymbolTable.CODE_MASK;

import java.util.Arrays;

/**
 * A {@link SymbolTable} with the lookup structures that find the longest symbol at a position.
 * Thread-safe once its last symbol has been added.
 *
 * <p>A <em>match</em> is {@code length << 12 | code}. Symbols of two and three bytes, into which
 * identifiers and numbers decompose, are found without a branch. Longer ones are in hash chains, by
 * their first four or eight bytes. A symbol that would make a lookup slow is refused.
 */
final class SymbolEncoder {
  /** The result of {@link #encodeValue} for a value that coding would enlarge. */
  static final int INCOMPRESSIBLE = -1;

  /** Encoding ends once the codes are this much longer than the bytes that they stand for. */
  static final int MAX_EXPANSION_BYTES = 32;

  private static final int CHAIN_INDEX_BITS = 14;
  private static final int TRIPLE_INDEX_BITS = 13;
  private static final int MAX_CHAIN_LENGTH = 8;
  private static final int INT_MULTIPLIER = 0x9E3779B1;
  private static final long LONG_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** In the head of a chain by four bytes: some symbol of eight or more starts with them. */
  private static final int HAS_LONG_SYMBOLS = CODE_COUNT;

  /** Has a bit that no tag has. */
  private static final int NO_TRIPLE = CODE_COUNT;

  private final SymbolTable table;

  /** By the first two bytes, the longest match of at most two bytes. */
  private final char[] shortMatches = new char[1 << Character.SIZE];

  /** The code, below the bits of the symbol's invertible hash that are not its index. */
  private final int[] triples = new int[1 << TRIPLE_INDEX_BITS];

  /** Chains of codes by descending length. They end with 0. */
  private final char[] chainHeads = new char[1 << CHAIN_INDEX_BITS];

  private final char[] chainLinks = new char[CODE_COUNT];

  SymbolEncoder(SymbolTable table) {
    this.table = table;
    for (int pair = 0; pair < shortMatches.length; pair++) {
      shortMatches[pair] = (char) (1 << CODE_BITS | (pair & 0xFF));
    }
    Arrays.fill(triples, NO_TRIPLE);
    for (int code = SymbolTable.LITERAL_COUNT; code < table.getSymbolCount(); code++) {
      boolean _ = tryIndexSymbol(table.getSymbol(code), code);
    }
  }

  SymbolTable getTable() {
    return table;
  }

  /** Adds a symbol of at least two bytes to the table, unless it collides with others. */
  void offerSymbol(Symbol symbol) {
    if (tryIndexSymbol(symbol, table.getSymbolCount())) {
      table.addSymbol(symbol);
    }
  }

  /**
   * Codes the bytes of {@code source} from {@code start} to {@code end}, which 16 more must follow.
   * {@code target} needs {@link #MAX_EXPANSION_BYTES} and 16 bytes more than the value.
   *
   * @return the length of the codes, or {@link #INCOMPRESSIBLE}
   */
  int encodeValue(byte[] source, int start, int end, byte[] target, int targetOffset) {
    int maxLead = targetOffset - start + MAX_EXPANSION_BYTES;
    int targetPosition = targetOffset;
    int pendingBits = 0;
    int pendingBitCount = 0;
    for (int position = start; position < end; ) {
      int match = findMatch(source, position);
      position += match >>> CODE_BITS;
      pendingBits |= (match & CODE_MASK) << pendingBitCount;
      pendingBitCount += CODE_BITS;
      ARRAY_LONG.set(target, targetPosition, (long) pendingBits);
      targetPosition += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & -Byte.SIZE;
      pendingBitCount &= 7;
      if (targetPosition - position > maxLead) {
        return INCOMPRESSIBLE;
      }
    }
    return targetPosition - targetOffset + ((pendingBitCount + 7) >>> 3);
  }

  /** Returns the longest match at {@code position}, from which 16 bytes must be readable. */
  int findMatch(byte[] source, int position) {
    long word = (long) ARRAY_LONG.get(source, position);
    int head = chainHeads[getChainIndex((int) word)];
    if (head != 0) {
      long highWord = (long) ARRAY_LONG.get(source, position + Long.BYTES);
      int code = 0;
      if (head >= HAS_LONG_SYMBOLS) {
        code = searchChain(chainHeads[getChainIndex(word)], word, highWord);
      }
      if (code == 0) {
        code = searchChain(head, word, highWord);
      }
      if (code != 0) {
        return table.getLength(code) << CODE_BITS | code;
      }
    }
    int hash = hashTriple(word);
    int triple = triples[hash >>> -TRIPLE_INDEX_BITS] ^ (hash << TRIPLE_INDEX_BITS);
    int tripleMask = ((triple >>> CODE_BITS) - 1) >> (Integer.SIZE - 1);
    return ((3 << CODE_BITS | triple) & tripleMask) | (shortMatches[(char) word] & ~tripleMask);
  }

  private int searchChain(int head, long lowWord, long highWord) {
    int code = head & CODE_MASK;
    while (code != 0 && !table.isPrefix(code, lowWord, highWord)) {
      code = chainLinks[code];
    }
    return code;
  }

  private boolean tryIndexSymbol(Symbol symbol, int code) {
    long word = symbol.lowWord();
    if (symbol.length() == 2) {
      shortMatches[(int) word] = (char) (2 << CODE_BITS | code);
      return true;
    }
    if (symbol.length() == 3) {
      int hash = hashTriple(word);
      boolean isFree = triples[hash >>> -TRIPLE_INDEX_BITS] == NO_TRIPLE;
      if (isFree) {
        triples[hash >>> -TRIPLE_INDEX_BITS] = hash << TRIPLE_INDEX_BITS | code;
      }
      return isFree;
    }
    if (symbol.length() < Long.BYTES) {
      return tryAddToChain(getChainIndex((int) word), symbol.length(), code);
    }
    chainHeads[getChainIndex((int) word)] |= (char) HAS_LONG_SYMBOLS;
    return tryAddToChain(getChainIndex(word), symbol.length(), code);
  }

  private boolean tryAddToChain(int chainIndex, int symbolLength, int code) {
    int firstCode = chainHeads[chainIndex] & CODE_MASK;
    int chainLength = 0;
    int predecessor = 0;
    for (int other = firstCode; other != 0; other = chainLinks[other]) {
      chainLength++;
      predecessor = table.getLength(other) >= symbolLength ? other : predecessor;
    }
    if (chainLength == MAX_CHAIN_LENGTH) {
      return false;
    }
    if (predecessor == 0) {
      chainLinks[code] = (char) firstCode;
      chainHeads[chainIndex] = (char) ((chainHeads[chainIndex] & HAS_LONG_SYMBOLS) | code);
    } else {
      chainLinks[code] = chainLinks[predecessor];
      chainLinks[predecessor] = (char) code;
    }
    return true;
  }

  private static int hashTriple(long word) {
    return ((int) word << Byte.SIZE) * INT_MULTIPLIER;
  }

  private static int getChainIndex(int firstFourBytes) {
    return (firstFourBytes * INT_MULTIPLIER) >>> -CHAIN_INDEX_BITS;
  }

  private static int getChainIndex(long firstEightBytes) {
    return (int) ((firstEightBytes * LONG_MULTIPLIER) >>> -CHAIN_INDEX_BITS);
  }
}
