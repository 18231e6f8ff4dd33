package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class IndexKeyBuilderTest {
  private static final List<String> CHARACTERS = List.of("\0", "\1", "a", "é", "😀");
  private static final long[] INTEGERS = {Long.MIN_VALUE, -256, -1, 0, 1, 255, Long.MAX_VALUE};
  private static final IndexSpec SPEC =
      IndexSpec.of(
          "test",
          "",
          IndexField.ofJson("/text"),
          IndexField.ofJson("/number", FieldType.INTEGER),
          IndexField.ofJson("/flag", FieldType.BOOLEAN));
  private static final Comparator<Member> VALUE_ORDER =
      Comparator.comparing((Member member) -> Keys.fromString(member.text()), Keys.ORDER)
          .thenComparingLong(Member::number)
          .thenComparing(Member::flag)
          .thenComparing(member -> Keys.fromString(member.rowKey()), Keys.ORDER);

  private record Member(String text, long number, boolean flag, String rowKey) {
    byte[] encodePosition() {
      byte[] indexKey =
          new IndexKeyBuilder()
              .appendString(text)
              .appendInteger(number)
              .appendBoolean(flag)
              .build();
      return Keys.concat(indexKey, Keys.fromString(rowKey));
    }
  }

  private static String generateText(Random random) {
    return String.join(
        "",
        random.ints(random.nextInt(3), 0, CHARACTERS.size()).mapToObj(CHARACTERS::get).toList());
  }

  private static Member generateMember(Random random) {
    return new Member(
        generateText(random),
        INTEGERS[random.nextInt(INTEGERS.length)],
        random.nextBoolean(),
        generateText(random));
  }

  @Test
  void positionsSortSelectAndDecodeAsTheirValues() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 10_000; iteration++) {
      Member first = generateMember(random);
      Member second = generateMember(random);
      KeyRange leadingField =
          KeyRange.ofPrefix(new IndexKeyBuilder().appendString(first.text()).build());

      assertThat(
              Integer.signum(Keys.ORDER.compare(first.encodePosition(), second.encodePosition())))
          .as("order of %s and %s", first, second)
          .isEqualTo(Integer.signum(VALUE_ORDER.compare(first, second)));
      assertThat(leadingField.contains(second.encodePosition()))
          .as("leading field of %s selects %s", first, second)
          .isEqualTo(first.text().equals(second.text()));
      assertThat(IndexKeyBuilder.decodeValues(SPEC, first.encodePosition()))
          .containsExactly(first.text(), first.number(), first.flag());
    }
  }
}
