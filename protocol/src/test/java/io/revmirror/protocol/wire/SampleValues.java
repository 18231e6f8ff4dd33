package io.revmirror.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.ChunkDescriptor;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * Fills records with values derived from the names of their components, so that exchanging two
 * fields changes the encoding.
 */
final class SampleValues {
  private static final Map<Class<?>, IntFunction<Object>> FACTORIES =
      Map.of(
          boolean.class,
          number -> number % 2 == 0,
          int.class,
          number -> number,
          long.class,
          number -> (long) number,
          double.class,
          number -> (double) number,
          String.class,
          number -> "s" + number,
          byte[].class,
          number -> new byte[] {(byte) number, 1},
          UUID.class,
          number -> new UUID(number, -number),
          IndexField.Json.class,
          number -> IndexField.ofJson("/" + number),
          ChunkDescriptor.class,
          number -> new ChunkDescriptor(1, 2, number, 3, new byte[32]),
          ChangeBatch.class,
          number -> new ChangeBatchBuilder(number, 2).build(new byte[3]));

  private final Set<Class<?>> enumClasses = new LinkedHashSet<>();

  /** Returns the enums that occurred in the values created so far. */
  Set<Class<?>> getEnumClasses() {
    return enumClasses;
  }

  Object createValue(Type type, String name) {
    if (type instanceof ParameterizedType listType) {
      return createList((Class<?>) listType.getActualTypeArguments()[0], name);
    }
    Class<?> valueClass = MethodType.methodType((Class<?>) type).unwrap().returnType(); // Unboxed.
    int number = 128 + Math.floorMod(name.hashCode(), 10_000);
    if (name.equals("expiring")) {
      return false; // IndexSpec allows true only with one instant field.
    }
    if (valueClass.isEnum()) {
      enumClasses.add(valueClass);
      return valueClass.getEnumConstants()[1];
    }
    IntFunction<Object> factory = FACTORIES.get(valueClass);
    if (valueClass == Scope.class) {
      return Scope.of("s" + number);
    }
    return factory != null ? factory.apply(number) : createRecord(valueClass);
  }

  /** Returns one element, or one for each implementation of a sealed interface. */
  private List<Object> createList(Class<?> elementClass, String name) {
    return elementClass.isSealed()
        ? Arrays.stream(elementClass.getPermittedSubclasses())
            .flatMap(subclass -> createList(subclass, name).stream())
            .toList()
        : List.of(createValue(elementClass, name));
  }

  private Object createRecord(Class<?> recordClass) {
    assertThat(recordClass).as("a class without a factory").isRecord();
    List<RecordComponent> components = List.of(recordClass.getRecordComponents());
    try {
      return recordClass
          .getConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              components.stream()
                  .map(component -> createValue(component.getGenericType(), component.getName()))
                  .toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("add a factory for " + recordClass, e);
    }
  }
}
