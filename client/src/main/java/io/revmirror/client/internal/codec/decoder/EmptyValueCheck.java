package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;
import java.lang.reflect.Type;

/**
 * Refuses a blank string, {@code "null"} and an empty array where the mapper reads them as null,
 * which for an expiry means "never". It passes every other value to {@code check}.
 *
 * @param isScalar whether to refuse also a value that only its member's annotations make readable
 */
record EmptyValueCheck(Type type, boolean isScalar, MapperInspector mapper, EncodingCheck check)
    implements EncodingCheck {
  @Override
  public void checkValue(EncodingScan scan) throws IOException {
    JsonInput input = scan.input;
    int start = input.getPosition();
    if (input.peekByte() == '"') {
      input.setPosition(start + 1);
      int firstByte = input.peekByte();
      input.setPosition(start);
      if (!isPlainText(firstByte) && ScalarChecks.isNullText(input.readString())) {
        checkDecodedValue(scan, start);
      }
      input.setPosition(start);
    }
    check.checkValue(scan);
  }

  @Override
  public void checkArray(EncodingScan scan) throws IOException {
    int start = scan.input.getPosition();
    if (!(check instanceof ArrayCheck) && !scan.input.seekFirstItem('[', ']')) {
      checkDecodedValue(scan, start);
    }
    scan.input.setPosition(start);
    check.checkArray(scan);
  }

  private static boolean isPlainText(int firstByte) {
    return firstByte != 'n' && firstByte < Byte.MAX_VALUE && Character.isLetterOrDigit(firstByte);
  }

  private void checkDecodedValue(EncodingScan scan, int start) throws IOException {
    String json = scan.input.copyText(start);
    boolean isNull;
    try {
      isNull = mapper.readValue(type, json) == null;
    } catch (IOException | RuntimeException _) {
      isNull = isScalar;
    }
    if (isNull) {
      scan.reject("is " + json + ", which the mapper reads as null; store null or a value");
    }
  }
}
