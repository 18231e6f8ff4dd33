package io.revmirror.etcd.call;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.BindableService;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/**
 * Parses a request once the {@link RequestMeter} has charged its repeated fields, and without its
 * unknown fields. Either can retain many times its encoded size.
 */
public final class RequestMarshaller<Q> implements MethodDescriptor.Marshaller<Q> {
  private final Class<Q> requestClass;
  private final Message prototype;
  private final Parser<? extends Message> parser;

  private RequestMarshaller(PrototypeMarshaller<Q> original) {
    requestClass = original.getMessageClass();
    prototype = (Message) Objects.requireNonNull(original.getMessagePrototype());
    parser = DiscardUnknownFieldsParser.wrap(prototype.getParserForType());
  }

  /** Returns the methods of {@code service}, each with this marshaller for its requests. */
  public static ServerServiceDefinition wrapService(BindableService service) {
    ServerServiceDefinition original = service.bindService();
    ServerServiceDefinition.Builder builder =
        ServerServiceDefinition.builder(original.getServiceDescriptor().getName());
    original.getMethods().forEach(method -> builder.addMethod(wrapMethod(method)));
    return builder.build();
  }

  private static <Q, R> ServerMethodDefinition<Q, R> wrapMethod(
      ServerMethodDefinition<Q, R> definition) {
    MethodDescriptor<Q, R> method = definition.getMethodDescriptor();
    RequestMarshaller<Q> marshaller =
        new RequestMarshaller<>((PrototypeMarshaller<Q>) method.getRequestMarshaller());
    return ServerMethodDefinition.create(
        method.toBuilder(marshaller, method.getResponseMarshaller()).build(),
        definition.getServerCallHandler());
  }

  @Override
  public InputStream stream(Q request) {
    throw new UnsupportedOperationException("a server sends no requests");
  }

  @Override
  public Q parse(InputStream stream) {
    try {
      byte[] bytes;
      if (stream instanceof KnownLength) {
        bytes = new byte[stream.available()];
        stream.readNBytes(bytes, 0, bytes.length);
      } else {
        bytes = stream.readAllBytes(); // gRPC limits the decompressed size.
      }
      long elementCount = ElementCounter.countElements(bytes, prototype.getDescriptorForType());
      // The meter discards the message of a refused call. gRPC would log an exception.
      return requestClass.cast(
          RequestMeter.tryChargeElements(elementCount) ? parser.parseFrom(bytes) : prototype);
    } catch (IOException e) {
      RequestMeter.refuseCurrentCall(
          Status.INTERNAL.withDescription("Invalid protobuf byte sequence"));
    } catch (StatusRuntimeException e) {
      RequestMeter.refuseCurrentCall(e.getStatus());
    }
    return requestClass.cast(prototype);
  }
}
