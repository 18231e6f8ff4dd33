package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies one commit attempt. Its text form, such as {@code 00f3a9c2d41e7b05-12}, can be passed
 * to any process to resolve the outcome.
 *
 * @param sessionId the client session, assigned by the store
 * @param sequence the number of the attempt within the session, starting at 1
 */
public record TransactionId(long sessionId, long sequence) {
  /** The id of commits that belong to no client session, such as an index backfill. */
  public static final TransactionId NONE = new TransactionId(0, 0);

  private static final Pattern TEXT_FORM = Pattern.compile("(\\p{XDigit}{16})-(\\d{1,18})");

  /**
   * Parses the result of {@link #toString()}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static TransactionId parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "transaction id '" + text + "' is not 16 hexadecimal digits, '-' and a sequence number");
    }
    return new TransactionId(
        HexFormat.fromHexDigitsToLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
  }

  public static TransactionId readFrom(ByteReader reader) {
    return new TransactionId(reader.readLong(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(sessionId).writeVarLong(sequence);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(sessionId) + "-" + sequence;
  }
}
