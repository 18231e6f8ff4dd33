package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.InputStream;

/** Sends a response that is already encoded. */
final class EncodedMessageMarshaller implements MethodDescriptor.Marshaller<ByteString> {
  @Override
  public InputStream stream(ByteString message) {
    return message.newInput();
  }

  @Override
  public ByteString parse(InputStream stream) {
    throw new UnsupportedOperationException("a server parses no responses");
  }
}
