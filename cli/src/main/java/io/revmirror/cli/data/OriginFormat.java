package io.revmirror.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.engine.model.CommitOrigin;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Optional;

/** Prints the origin of a commit. */
public final class OriginFormat {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private OriginFormat() {}

  /** Adds {@code time}, {@code identity} and {@code reason}, each null if it was not recorded. */
  public static ObjectNode addMembers(ObjectNode target, Optional<CommitOrigin> origin) {
    return target
        .put("time", origin.map(CommitOrigin::time).map(TIME_FORMAT::format).orElse(null))
        .put("identity", origin.map(CommitOrigin::identity).orElse(null))
        .put(
            "reason",
            origin.map(CommitOrigin::reason).filter(reason -> !reason.isEmpty()).orElse(null));
  }

  /** Returns the time, identity and reason, separated by tabs. */
  public static String formatColumns(Optional<CommitOrigin> origin) {
    return origin
        .map(
            recorded ->
                String.join(
                    "\t",
                    TIME_FORMAT.format(recorded.time()),
                    TerminalText.escapeControlCharacters(recorded.identity()),
                    TerminalText.escapeControlCharacters(recorded.reason())))
        .orElse("\t\t");
  }
}
