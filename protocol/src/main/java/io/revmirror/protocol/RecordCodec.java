package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Derives the encoding of a record from its declaration: the components in order, with integers as
 * varints. A component may also be a boolean, string, byte array, UUID, enum, list or record, and
 * is never null. Thread-safe.
 */
public final class RecordCodec {
  private record Codec(Function<ByteReader, ?> decoder, BiConsumer<ByteWriter, Object> encoder) {
    static <T> Codec of(
        Class<T> type, Function<ByteReader, T> decoder, BiConsumer<ByteWriter, T> encoder) {
      return new Codec(decoder, (writer, value) -> encoder.accept(writer, type.cast(value)));
    }
  }

  private static final Codec VAR_INT =
      Codec.of(Integer.class, ByteReader::readVarInt, ByteWriter::writeVarInt);
  private static final Codec VAR_LONG =
      Codec.of(Long.class, ByteReader::readVarLong, ByteWriter::writeVarLong);
  private static final Codec FIXED_LONG =
      Codec.of(Long.class, ByteReader::readLong, ByteWriter::writeLong);

  private static final Map<Type, Codec> CODECS_BY_TYPE =
      new ConcurrentHashMap<>(
          Map.of(
              int.class,
              VAR_INT,
              Integer.class,
              VAR_INT,
              long.class,
              VAR_LONG,
              Long.class,
              VAR_LONG,
              boolean.class,
              Codec.of(Boolean.class, ByteReader::readBoolean, ByteWriter::writeBoolean),
              String.class,
              Codec.of(String.class, ByteReader::readString, ByteWriter::writeString),
              byte[].class,
              Codec.of(byte[].class, ByteReader::readBytes, ByteWriter::writeBytes),
              UUID.class,
              Codec.of(UUID.class, ByteReader::readUuid, ByteWriter::writeUuid)));

  private RecordCodec() {}

  /** Also throws what the record's constructor throws. */
  public static <T> T readRecord(Class<T> recordClass, ByteReader reader) {
    return recordClass.cast(getCodec(recordClass).decoder().apply(reader));
  }

  public static void writeRecord(Object value, ByteWriter writer) {
    getCodec(value.getClass()).encoder().accept(writer, value);
  }

  private static Codec getCodec(Type type) {
    // Creating a codec adds those of its components, which computeIfAbsent does not allow.
    Codec codec = CODECS_BY_TYPE.get(type);
    if (codec == null) {
      codec = createCodec(type);
      CODECS_BY_TYPE.put(type, codec);
    }
    return codec;
  }

  private static Codec createCodec(Type type) {
    return switch (type) {
      case ParameterizedType list when list.getRawType() == List.class -> {
        Codec element = getCodec(list.getActualTypeArguments()[0]);
        yield new Codec(
            reader -> reader.readList(element.decoder()),
            (writer, value) ->
                writer.writeList(
                    (List<?>) value, (item, output) -> element.encoder().accept(output, item)));
      }
      case Class<?> enumClass when enumClass.getEnumConstants() instanceof Enum<?>[] constants ->
          new Codec(
              reader -> reader.readEnum(constants),
              (writer, value) -> writer.writeEnum((Enum<?>) value));
      case Class<?> recordClass when recordClass.isRecord() -> createRecordCodec(recordClass);
      default -> throw new IllegalStateException(type + " has no derived encoding");
    };
  }

  private static Codec createRecordCodec(Class<?> recordClass) {
    List<RecordComponent> components = List.of(recordClass.getRecordComponents());
    List<Codec> fields = components.stream().map(RecordCodec::createFieldCodec).toList();
    Class<?>[] types = components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
    Constructor<?> constructor = callReflectively(() -> recordClass.getConstructor(types));
    return new Codec(
        reader -> {
          Object[] values = new Object[fields.size()];
          Arrays.setAll(values, index -> fields.get(index).decoder().apply(reader));
          return callReflectively(() -> constructor.newInstance(values));
        },
        (writer, value) -> fields.forEach(field -> field.encoder().accept(writer, value)));
  }

  /** The encoder of the result takes the enclosing record. */
  private static Codec createFieldCodec(RecordComponent component) {
    Codec codec =
        component.isAnnotationPresent(FixedWidth.class)
            ? FIXED_LONG
            : getCodec(component.getGenericType());
    Method accessor = component.getAccessor();
    return new Codec(
        codec.decoder(),
        (writer, owner) ->
            codec.encoder().accept(writer, callReflectively(() -> accessor.invoke(owner))));
  }

  private static <T> T callReflectively(ReflectiveCall<T> call) {
    try {
      return call.call();
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private interface ReflectiveCall<T> {
    T call() throws ReflectiveOperationException;
  }
}
