package io.revmirror.server.schema;

import com.networknt.schema.regex.RegularExpression;
import java.util.Arrays;
import java.util.List;

/**
 * A pattern with the meaning of ECMA-262 in Unicode mode. It simulates a Thompson automaton, so it
 * executes each instruction at most once for each code point of the input. Thread-safe.
 */
final class EcmaPattern implements RegularExpression {
  private static final int CHARACTER_NANOS = 30;
  private static final int END_OF_INPUT = -1;

  enum Opcode {
    /** Consumes a code point that is in the instruction's set. */
    CONSUME,
    /** Continues both with the next instruction and at the offset. */
    FORK,
    JUMP,
    ASSERT_START,
    ASSERT_END,
    ASSERT_WORD_BOUNDARY,
    ASSERT_NO_WORD_BOUNDARY
  }

  /**
   * One state of the automaton. The input matches once execution passes the last instruction.
   *
   * @param offset the target of a fork or a jump, relative to this instruction
   * @param boundaries the ascending starts and exclusive ends of the ranges of the set
   */
  @SuppressWarnings("ArrayRecordComponent") // Instructions are never compared.
  record Instruction(Opcode opcode, int offset, int[] boundaries) {
    boolean containsCodePoint(int codePoint) {
      int index = Arrays.binarySearch(boundaries, codePoint);
      return (index & 1) == 0; // A start has an even index, and ~index is odd inside a range.
    }
  }

  private final Instruction[] program;
  private final long atomCount;
  private final long heapBytes;

  EcmaPattern(List<Instruction> instructions, long atomCount, long heapBytes) {
    program = instructions.toArray(new Instruction[0]);
    this.atomCount = atomCount;
    this.heapBytes = heapBytes;
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  @Override
  public boolean matches(String value) {
    CostBudget.CURRENT.get().chargeCost((value.length() + 1L) * (CHARACTER_NANOS + 2 * atomCount));
    return containsMatch(value);
  }

  boolean containsMatch(String value) {
    boolean isAnchored = program.length > 0 && program[0].opcode() == Opcode.ASSERT_START;
    // An instruction adds at most one state to a stack in a step, and the search adds its start.
    int[] states = new int[program.length + 1];
    int[] nextStates = new int[program.length + 1];
    int[] visitedSteps = new int[program.length];
    int stateCount = 0;
    int previous = END_OF_INPUT;
    for (int offset = 0; ; offset += Character.charCount(previous)) {
      int current = offset < value.length() ? value.codePointAt(offset) : END_OF_INPUT;
      int nextStateCount = 0;
      states[stateCount++] = 0;
      while (stateCount > 0) {
        int state = states[--stateCount];
        if (state == program.length) {
          return true;
        }
        if (visitedSteps[state] == offset + 1) {
          continue;
        }
        visitedSteps[state] = offset + 1;
        Instruction instruction = program[state];
        switch (instruction.opcode()) {
          case CONSUME -> {
            if (instruction.containsCodePoint(current)) {
              nextStates[nextStateCount++] = state + 1;
            }
          }
          case FORK -> {
            states[stateCount++] = state + instruction.offset();
            states[stateCount++] = state + 1;
          }
          case JUMP -> states[stateCount++] = state + instruction.offset();
          default -> {
            if (satisfiesAssertion(instruction.opcode(), previous, current)) {
              states[stateCount++] = state + 1;
            }
          }
        }
      }
      if (current == END_OF_INPUT || (isAnchored && nextStateCount == 0)) {
        return false;
      }
      int[] emptyStates = states;
      states = nextStates;
      nextStates = emptyStates;
      stateCount = nextStateCount;
      previous = current;
    }
  }

  private static boolean satisfiesAssertion(Opcode opcode, int previous, int current) {
    return switch (opcode) {
      case ASSERT_START -> previous == END_OF_INPUT;
      case ASSERT_END -> current == END_OF_INPUT;
      case ASSERT_WORD_BOUNDARY -> isWordCharacter(previous) != isWordCharacter(current);
      case ASSERT_NO_WORD_BOUNDARY -> isWordCharacter(previous) == isWordCharacter(current);
      case CONSUME, FORK, JUMP -> throw new IllegalArgumentException(opcode + " is no assertion");
    };
  }

  private static boolean isWordCharacter(int codePoint) {
    return codePoint == '_'
        || (codePoint >= 0 && codePoint < 0x80 && Character.isLetterOrDigit(codePoint));
  }
}
