package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class InstantFormatTest {
  /** An index must derive the entries that earlier versions derived with the JDK's parser. */
  @Test
  void utcFormIsParsedAsByTheJdk() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      String fraction = ".9081726354".substring(0, random.nextInt(12));
      StringBuilder text = new StringBuilder("2024-02-29T23:59:50" + fraction + "Z");
      for (int edit = random.nextInt(3); edit > 0; edit--) {
        text.setCharAt(random.nextInt(text.length()), "0123469x.\u0663".charAt(random.nextInt(10)));
      }

      assertThat(tryParse(text.toString(), InstantFormat::parseInstant))
          .as("%s", text)
          .isEqualTo(tryParse(text.toString(), Instant::parse));
    }
  }

  private static Optional<Instant> tryParse(String text, Function<String, Instant> parser) {
    try {
      return Optional.of(parser.apply(text));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }
}
