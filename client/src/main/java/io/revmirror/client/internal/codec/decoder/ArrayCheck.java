package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;

/** Checks each element. Under default typing, the array may be wrapped with its class name. */
record ArrayCheck(EncodingCheck elementCheck, boolean mayHaveTypeId) implements EncodingCheck {
  @Override
  public void checkValue(EncodingScan scan) throws IOException {
    elementCheck.checkValue(scan);
  }

  @Override
  public void checkArray(EncodingScan scan) throws IOException {
    int start = scan.input.getPosition();
    if (mayHaveTypeId && scan.tryEnterTypeWrapper() != null && scan.input.peekByte() == '[') {
      scan.checkElements(elementCheck);
      scan.input.seekNextItem(']');
    } else {
      scan.input.setPosition(start);
      scan.checkElements(elementCheck);
    }
  }
}
