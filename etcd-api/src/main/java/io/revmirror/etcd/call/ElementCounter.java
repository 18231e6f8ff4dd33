package io.revmirror.etcd.call;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Counts the elements of the repeated fields of an encoded message, without creating them. */
final class ElementCounter {
  /** The recursion limit of protobuf's parser. */
  private static final int MAX_DEPTH = 100;

  private ElementCounter() {}

  /**
   * Includes nested messages, and counts each byte of a packed field as an element. Returns at
   * least {@link Integer#MAX_VALUE} if the nesting exceeds {@link #MAX_DEPTH}.
   */
  static long countElements(byte[] message, Descriptor type) throws IOException {
    return countElements(CodedInputStream.newInstance(message), type, 0);
  }

  private static long countElements(CodedInputStream input, Descriptor type, int depth)
      throws IOException {
    if (depth > MAX_DEPTH) {
      input.skipRawBytes(input.getBytesUntilLimit());
      return Integer.MAX_VALUE;
    }
    long elementCount = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean hasLength = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (field == null) {
        input.skipField(tag);
      } else if (hasLength && field.isPackable()) {
        int byteCount = input.readRawVarint32();
        input.skipRawBytes(byteCount);
        elementCount += byteCount;
      } else {
        elementCount += field.isRepeated() ? 1 : 0;
        if (hasLength && field.getType() == FieldDescriptor.Type.MESSAGE) {
          int outerLimit = input.pushLimit(input.readRawVarint32());
          elementCount += countElements(input, field.getMessageType(), depth + 1);
          input.popLimit(outerLimit);
        } else {
          input.skipField(tag);
        }
      }
    }
    return elementCount;
  }
}
