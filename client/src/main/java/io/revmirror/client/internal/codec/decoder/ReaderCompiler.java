package io.revmirror.client.internal.codec.decoder;

import static io.revmirror.client.internal.codec.decoder.UnsupportedBindingException.requireSupported;
import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.empty;
import static java.lang.invoke.MethodHandles.explicitCastArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.identity;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Composes a method handle from {@link JsonInput} to a type. The JVM compiles a frequently called
 * handle as a whole, with member names as constants and without boxing or an argument array.
 */
final class ReaderCompiler {
  private record Scalar(String deserializerName, Class<?> readerClass, String readerName) {}

  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final Pattern PLAIN_STRING = Pattern.compile("\"[ -~&&[^\"\\\\]]{1,256}\"");

  private static final Instant SAMPLE_INSTANT = Instant.parse("2030-05-06T12:34:56.123456789Z");

  /** Bounds the linear search for a constant. */
  private static final int MAX_ENUM_CONSTANT_COUNT = 256;

  private static final Map<Class<?>, Scalar> SCALARS =
      Map.of(
          String.class, new Scalar("StringDeserializer", JsonInput.class, "readString"),
          Boolean.class, new Scalar("BooleanDeserializer", JsonInput.class, "readBoolean"),
          Integer.class, new Scalar("IntegerDeserializer", JsonInput.class, "readInt"),
          Long.class, new Scalar("LongDeserializer", JsonInput.class, "readLong"),
          Double.class, new Scalar("DoubleDeserializer", JsonInput.class, "readDouble"),
          UUID.class, new Scalar("UUIDDeserializer", ValueReaders.class, "readUuid"),
          Instant.class, new Scalar("InstantDeserializer", ValueReaders.class, "readInstant"));

  private static final Map<Class<?>, Supplier<Collection<Object>>> COLLECTION_FACTORIES =
      Map.of(
          ArrayList.class, ArrayList::new,
          HashSet.class, LinkedHashSet::new, // As JsonBinding.withBeanCheck decodes it.
          LinkedHashSet.class, LinkedHashSet::new);

  private final MapperInspector mapper;
  private int depth;

  /** Whether an enclosing record may edit the collections that are being compiled. */
  private boolean isEditable;

  ReaderCompiler(MapperInspector mapper) {
    this.mapper = mapper;
  }

  /** Returns a handle of type {@code (JsonInput) Object}. */
  MethodHandle compileObjectReader(Type type) throws IOException, ReflectiveOperationException {
    return compileReader(type).asType(methodType(Object.class, JsonInput.class));
  }

  private MethodHandle compileReader(Type type) throws IOException, ReflectiveOperationException {
    Type rawType = type instanceof ParameterizedType generic ? generic.getRawType() : type;
    if (!(rawType instanceof Class<?> rawClass)) {
      throw new UnsupportedBindingException("type " + type.getTypeName());
    }
    StandardBindings.checkClass(mapper, rawClass);
    requireSupported(++depth <= StandardBindings.MAX_TYPE_DEPTH, "a recursive or very deep type");
    MethodHandle reader =
        compileNonNullReader(type, rawClass).asType(methodType(rawClass, JsonInput.class));
    depth--;
    return rawClass.isPrimitive()
        ? reader
        : guardWithTest(findMethod(JsonInput.class, "trySkipNull"), empty(reader.type()), reader);
  }

  private MethodHandle compileNonNullReader(Type type, Class<?> rawClass)
      throws IOException, ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      return rawClass == Map.class ? compileMapReader(generic) : compileCollectionReader(generic);
    }
    if (rawClass.isRecord()) {
      return compileRecordReader(rawClass);
    }
    return rawClass.isEnum() ? compileEnumReader(rawClass) : compileScalarReader(rawClass);
  }

  private MethodHandle compileScalarReader(Class<?> type)
      throws IOException, ReflectiveOperationException {
    Class<?> boxedType = methodType(type).wrap().returnType();
    Scalar scalar = SCALARS.get(boxedType);
    if (scalar == null) {
      throw new UnsupportedBindingException("type " + type.getTypeName());
    }
    checkDeserializer(type, scalar.deserializerName);
    requireSupported(
        boxedType != Double.class || Double.valueOf(1).equals(mapper.readValue(type, "1")),
        "the coercion of integers to double");
    requireSupported(
        type != UUID.class
            || mapper
                .writeValue(ValueReaders.SAMPLE_UUID)
                .equals("\"" + ValueReaders.SAMPLE_UUID + '"'),
        "the encoding of UUID");
    // The features of Jackson 2's JavaTimeModule cannot be read from its mapper.
    requireSupported(
        type != Instant.class
            || SAMPLE_INSTANT.equals(mapper.readValue(type, "\"" + SAMPLE_INSTANT + '"')),
        "the decoding of Instant");
    return findMethod(scalar.readerClass, scalar.readerName);
  }

  private MethodHandle compileEnumReader(Class<?> type)
      throws IOException, ReflectiveOperationException {
    checkDeserializer(type, "EnumDeserializer");
    Object[] constants = type.getEnumConstants();
    requireSupported(constants.length <= MAX_ENUM_CONSTANT_COUNT, "the size of " + type.getName());
    byte[][] names = new byte[constants.length][];
    for (int index = 0; index < constants.length; index++) {
      String json = mapper.writeValue(constants[index]);
      requireSupported(
          PLAIN_STRING.matcher(json).matches()
              && constants[index].equals(mapper.readValue(type, json)),
          "the encoding of " + type.getName());
      names[index] = json.substring(1, json.length() - 1).getBytes(UTF_8);
    }
    return insertArguments(findMethod(ValueReaders.class, "readEnum"), 0, names, constants);
  }

  private MethodHandle compileCollectionReader(ParameterizedType type)
      throws IOException, ReflectiveOperationException {
    requireSupported(
        Set.<Type>of(List.class, Set.class).contains(type.getRawType()), "type " + type);
    checkDeserializer(type, "CollectionDeserializer", "StringCollectionDeserializer");
    Class<?> implementation = findImplementation(type, "[]", COLLECTION_FACTORIES.keySet());
    return insertArguments(
        findMethod(ValueReaders.class, "readCollection"),
        0,
        COLLECTION_FACTORIES.get(implementation),
        compileObjectReader(type.getActualTypeArguments()[0]),
        isEditable);
  }

  private MethodHandle compileMapReader(ParameterizedType type)
      throws IOException, ReflectiveOperationException {
    requireSupported(type.getActualTypeArguments()[0].equals(String.class), "type " + type);
    checkDeserializer(type, "MapDeserializer");
    StandardBindings.checkImplementation(
        mapper.findKeyDeserializer(String.class), Set.of("StringKD"));
    findImplementation(type, "{}", Set.of(LinkedHashMap.class));
    return insertArguments(
        findMethod(ValueReaders.class, "readMap"),
        0,
        compileObjectReader(type.getActualTypeArguments()[1]),
        isEditable);
  }

  /** Reads the components in order, and calls the constructor unless the input was declined. */
  private MethodHandle compileRecordReader(Class<?> type)
      throws IOException, ReflectiveOperationException {
    checkDeserializer(type, "BeanDeserializer");
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] parameterTypes =
        Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    Constructor<?> constructor = type.getDeclaredConstructor(parameterTypes);
    constructor.setAccessible(true);
    List<String> names = mapper.findMemberNames(constructor);
    requireSupported(
        !names.isEmpty() && Set.copyOf(names).size() == components.length,
        "the creator of " + type.getName());
    byte[][] nameBytes = names.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    MethodHandle[] readers = new MethodHandle[components.length];
    boolean wasEditable = isEditable;
    isEditable |= CollectionSnapshot.mayEditCollections(type);
    for (int index = 0; index < readers.length; index++) {
      readers[index] = compileComponentReader(components[index], index, nameBytes);
    }
    isEditable = wasEditable;
    MethodHandle create =
        declineChanges(
            dropArguments(
                LOOKUP.unreflectConstructor(constructor), readers.length, MemberCursor.class),
            components);
    MethodHandle finish =
        insertArguments(findMethod(MemberCursor.class, "finishObject"), 1, (Object) nameBytes);
    MethodHandle createIfValid =
        guardWithTest(dropArguments(finish, 0, parameterTypes), create, empty(create.type()));
    MethodHandle readFromCursor =
        permuteArguments(
            filterArguments(createIfValid, 0, readers),
            methodType(type, MemberCursor.class),
            new int[readers.length + 1]);
    return filterArguments(
        readFromCursor,
        0,
        LOOKUP.findConstructor(MemberCursor.class, methodType(void.class, JsonInput.class)));
  }

  /** Follows {@code create} by {@link MemberCursor#declineChange} for each component. */
  private static MethodHandle declineChanges(MethodHandle create, RecordComponent[] components)
      throws IllegalAccessException {
    Class<?> type = create.type().returnType();
    MethodHandle result = dropArguments(identity(type), 1, create.type().parameterList());
    for (int index = 0; index < components.length; index++) {
      Class<?> componentType = components[index].getType();
      Method accessor = components[index].getAccessor();
      accessor.setAccessible(true);
      boolean isPrimitive = componentType.isPrimitive();
      MethodHandle check =
          explicitCastArguments(
              insertArguments(
                  findMethod(
                      MemberCursor.class, isPrimitive ? "declinePrimitiveChange" : "declineChange"),
                  1,
                  explicitCastArguments(
                      LOOKUP.unreflect(accessor),
                      methodType(isPrimitive ? long.class : Object.class, Object.class))),
              methodType(void.class, MemberCursor.class, type, componentType));
      int cursorIndex = components.length + 1;
      result =
          foldArguments(
              result,
              permuteArguments(
                  check, result.type().changeReturnType(void.class), cursorIndex, 0, index + 1));
    }
    return foldArguments(result, create);
  }

  private MethodHandle compileComponentReader(RecordComponent component, int index, byte[][] names)
      throws IOException, ReflectiveOperationException {
    String quotedName = '"' + new String(names[index], UTF_8) + '"';
    requireSupported(PLAIN_STRING.matcher(quotedName).matches(), "member name " + quotedName);
    JsonInput.Literal prefix = JsonInput.Literal.of((index == 0 ? "{" : ",") + quotedName + ":");
    boolean isRequired = component.getType().isPrimitive();
    MethodHandle seek =
        insertArguments(
            findMethod(MemberCursor.class, "seekComponent"),
            1,
            new MemberCursor.Component(index, prefix, names, isRequired));
    MethodHandle reader =
        filterArguments(
            compileReader(component.getGenericType()),
            0,
            findMethod(MemberCursor.class, "getInput"));
    return guardWithTest(seek, reader, empty(reader.type()));
  }

  private Class<?> findImplementation(Type type, String emptyJson, Set<Class<?>> supportedClasses)
      throws IOException {
    Class<?> implementation = mapper.readValue(type, emptyJson).getClass();
    requireSupported(supportedClasses.contains(implementation), implementation.getName());
    StandardBindings.checkClass(mapper, implementation);
    return implementation;
  }

  private void checkDeserializer(Type type, String... simpleNames) throws IOException {
    StandardBindings.checkImplementation(mapper.findDeserializer(type), Set.of(simpleNames));
  }

  private static MethodHandle findMethod(Class<?> owner, String name)
      throws IllegalAccessException {
    return LOOKUP.unreflect(
        Stream.of(owner.getDeclaredMethods())
            .filter(method -> method.getName().equals(name))
            .findAny()
            .orElseThrow());
  }
}
