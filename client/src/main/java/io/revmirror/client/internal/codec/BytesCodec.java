package io.revmirror.client.internal.codec;

import io.revmirror.client.ValueCodec;

/** Opaque values. */
public final class BytesCodec implements ValueCodec<byte[]> {
  @Override
  public byte[] decode(byte[] bytes) {
    return bytes;
  }

  @Override
  public byte[] encode(byte[] value) {
    return value.clone();
  }
}
