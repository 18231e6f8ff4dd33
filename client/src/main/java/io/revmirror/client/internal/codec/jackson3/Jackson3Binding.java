package io.revmirror.client.internal.codec.jackson3;

import io.revmirror.client.internal.codec.ClassDescription;
import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.Inclusion;
import io.revmirror.client.internal.codec.JacksonVersion;
import io.revmirror.client.internal.codec.JsonBinding;
import io.revmirror.client.internal.codec.MemberAccess;
import io.revmirror.client.internal.codec.MemberEncodingException;
import io.revmirror.client.internal.codec.MemberName;
import io.revmirror.client.internal.codec.TypeIdSource;
import io.revmirror.client.internal.codec.decoder.MapperInspector;
import io.revmirror.client.internal.codec.decoder.TypeDescription;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Member;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.ClassIntrospector;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.impl.UnknownSerializer;
import tools.jackson.databind.ser.std.StdContainerSerializer;
import tools.jackson.databind.type.ResolvedRecursiveType;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.NameTransformer;

/** The adapter for a Jackson 3 mapper. */
public final class Jackson3Binding<T> implements JsonBinding<T> {
  private final Class<T> valueType;
  private final ObjectMapper mapper;
  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final Map<Map.Entry<Inclusion, Set<MemberName>>, ObjectWriter> widerWriters =
      new ConcurrentHashMap<>();

  /** Takes {@code objectMapper} as an {@code Object}, so that callers link without Jackson 3. */
  public Jackson3Binding(Class<T> type, Object objectMapper) {
    this(type, (ObjectMapper) objectMapper, (ObjectMapper) objectMapper);
  }

  private Jackson3Binding(Class<T> type, ObjectMapper mapper, ObjectMapper rowMapper) {
    this.valueType = type;
    this.mapper = mapper;
    reader =
        rowMapper
            .readerFor(type)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    writer = mapper.writer();
  }

  @Override
  public JsonBinding<T> withBeanCheck(Consumer<Class<?>> beanCheck) {
    return new Jackson3Binding<>(
        valueType, mapper, Jackson3RowMapper.createMapper(mapper, beanCheck));
  }

  @Override
  public MapperInspector createInspector() {
    return new Jackson3Inspector(mapper, reader.getConfig());
  }

  @Override
  public MemberAccess describeAccess(Class<?> type) {
    return new Jackson3Access(mapper, reader.getConfig()).describeAccess(type);
  }

  @Override
  public void openMember(Member member) {
    ClassUtil.checkAndFixAccess(member, true);
  }

  @Override
  public boolean isTree(Object value) {
    return value instanceof JsonNode;
  }

  @Override
  public JacksonVersion getVersion() {
    return JacksonVersion.JACKSON_3;
  }

  @Override
  public @Nullable T readValue(byte[] json) throws IOException {
    return callMapper(() -> reader.<T>readValue(json));
  }

  @Override
  public @Nullable Object readValue(byte[] json, Type type) throws IOException {
    return callMapper(
        () -> reader.withRootName("").forType(mapper.constructType(type)).<Object>readValue(json));
  }

  @Override
  public byte[] writeValue(Object value, Inclusion inclusion) throws IOException {
    return callMapper(() -> getWriter(inclusion, Set.of()).writeValueAsBytes(value));
  }

  @Override
  public byte[] writeValue(
      Object value,
      Inclusion inclusion,
      Set<MemberName> skippedMembers,
      BiConsumer<String, @Nullable Object> sourceListener)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator =
        new SourceReporter(writer.createGenerator(output), sourceListener)) {
      try {
        getWriter(inclusion, skippedMembers).writeValue(generator, value);
      } catch (JacksonException e) {
        for (TokenStreamContext context = generator.streamWriteContext();
            context != null;
            context = context.getParent()) {
          Object owner = context.currentValue();
          String name = context.currentName();
          if (name != null && owner != null && !(owner instanceof Map)) {
            throw new MemberEncodingException(new MemberName(owner.getClass(), name), e);
          }
        }
        throw e;
      }
    } catch (JacksonException e) {
      throw new IOException(e.getMessage(), e);
    }
    return output.toByteArray();
  }

  @Override
  public byte[] writeProperty(Class<?> owner, String name, Object value) throws IOException {
    PropertyValue propertyValue = new PropertyValue(owner, name, value);
    return callMapper(
        () ->
            writer.without(SerializationFeature.WRAP_ROOT_VALUE).writeValueAsBytes(propertyValue));
  }

  /** Jackson 3 reports failures as unchecked exceptions. */
  private static <R> R callMapper(Supplier<R> call) throws IOException {
    try {
      return call.get();
    } catch (JacksonException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public boolean hasCustomJsonValue(Type type) {
    SerializationConfig config = writer.getConfig();
    ClassIntrospector introspector = config.classIntrospectorInstance();
    JavaType javaType = mapper.constructType(type);
    AnnotatedMember accessor =
        introspector
            .introspectForSerialization(javaType, introspector.introspectClassAnnotations(javaType))
            .findJsonValueAccessor();
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    return accessor != null
        && Stream.of(
                annotations.findSerializer(config, accessor),
                annotations.findContentSerializer(config, accessor),
                annotations.findSerializationConverter(config, accessor),
                annotations.findFormat(config, accessor))
            .anyMatch(Objects::nonNull);
  }

  @Override
  public boolean hasRootName() {
    return writer.getConfig().useRootWrapping();
  }

  private ObjectWriter getWriter(Inclusion inclusion, Set<MemberName> skippedMembers) {
    return inclusion == Inclusion.CONFIGURED
        ? writer
        : widerWriters.computeIfAbsent(
            Map.entry(inclusion, Set.copyOf(skippedMembers)),
            key -> Jackson3InclusionIntrospector.createWriter(mapper, inclusion, key.getValue()));
  }

  @SuppressWarnings("unchecked") // The innermost serializer of the property accepts argument.
  private static void serializeProperty(
      SerializationContext context,
      JsonGenerator generator,
      Class<?> owner,
      String name,
      Object value) {
    ValueSerializer<?> ownerSerializer = context.findValueSerializer(owner);
    if (!TypeDescription.isStandardSerializer(ownerSerializer)) {
      throw DatabindException.from(context, owner.getName() + " has a custom serializer");
    }
    for (var properties = ownerSerializer.properties(); properties.hasNext(); ) {
      if (properties.next() instanceof BeanPropertyWriter property
          && property.getName().equals(name)) {
        // Without a serializer of its own, a single value is written by its runtime class.
        ValueSerializer<?> serializer =
            property.hasSerializer() || property.getType().getContentType() == null
                ? property.getSerializer()
                : context.findPrimaryPropertySerializer(property.getType(), property);
        JavaType type = property.getType();
        for (;
            serializer instanceof StdContainerSerializer<?> container;
            type = type.getContentType()) {
          serializer = container.getContentSerializer();
        }
        // The serializer of a reference does not expose that of its content.
        Object argument = value;
        if (serializer != null
            && type.containedTypeOrUnknown(0).isTypeOrSuperTypeOf(value.getClass())) {
          if (type.hasRawClass(Optional.class)) {
            argument = Optional.of(value);
          } else if (type.hasRawClass(AtomicReference.class)) {
            argument = new AtomicReference<>(value);
          }
        }
        if (serializer == null
            || serializer instanceof UnknownSerializer
            || !type.isTypeOrSuperTypeOf(argument.getClass())) {
          if (serializer != null && !TypeDescription.isStandardSerializer(serializer)) {
            throw DatabindException.from(
                context,
                "member %s of %s has a custom serializer".formatted(name, owner.getName()));
          }
          serializer = context.findPrimaryPropertySerializer(value.getClass(), property);
        }
        ((ValueSerializer<Object>) serializer).serialize(argument, generator, context);
        return;
      }
    }
    context.writeValue(generator, value);
  }

  @Override
  public ClassDescription describeClass(Type type) {
    SerializationConfig config = writer.getConfig();
    ClassIntrospector introspector = config.classIntrospectorInstance();
    JavaType javaType = mapper.constructType(type);
    BeanDescription bean =
        introspector.introspectForSerialization(
            javaType, introspector.introspectClassAnnotations(javaType));
    List<Class<?>> relatedClasses = new ArrayList<>();
    config
        .getSubtypeResolver()
        .collectAndResolveSubtypesByClass(config, bean.getClassInfo())
        .forEach(subtype -> relatedClasses.add(subtype.getType()));
    collectClasses(bean.getType(), relatedClasses);
    Optional.ofNullable(config.findMixInClassFor(bean.getBeanClass()))
        .ifPresent(relatedClasses::add);
    return new ClassDescription(
        bean.findProperties().stream()
            .filter(BeanPropertyDefinition::couldSerialize)
            .map(this::describeProperty)
            .toList(),
        relatedClasses,
        config.isEnabled(MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES));
  }

  private Property describeProperty(BeanPropertyDefinition property) {
    AnnotationIntrospector introspector = writer.getConfig().getAnnotationIntrospector();
    List<String> aliases =
        Stream.ofNullable(
                introspector.findPropertyAliases(writer.getConfig(), property.getAccessor()))
            .flatMap(List::stream)
            .map(PropertyName::getSimpleName)
            .toList();
    List<Class<?>> classes = new ArrayList<>();
    Stream.ofNullable(introspector.findSubtypes(writer.getConfig(), property.getAccessor()))
        .flatMap(List::stream)
        .forEach(subtype -> classes.add(subtype.getType()));
    JavaType valueType = collectClasses(property.getAccessor().getType(), classes);
    NameTransformer unwrapper =
        introspector.findUnwrappingNameTransformer(writer.getConfig(), property.getAccessor());
    return new Property(
        property.getName(),
        aliases,
        valueType.getRawClass(),
        classes,
        unwrapper == null ? null : unwrapper::reverse,
        !property.hasField() && !property.hasSetter() && !property.hasConstructorParameter(),
        property.getAccessor().getMember(),
        property.getInternalName(),
        property.getAccessor().getType().isCollectionLikeType()
            || property.getAccessor().getType().isMapLikeType());
  }

  /** Adds the classes in {@code type} to {@code classes}, and returns its innermost value type. */
  private static JavaType collectClasses(JavaType type, List<Class<?>> classes) {
    classes.add(type.getRawClass());
    type.getBindings().getTypeParameters().stream()
        .filter(parameter -> !(parameter instanceof ResolvedRecursiveType))
        .forEach(parameter -> collectClasses(parameter, classes));
    JavaType contentType = type.getContentType();
    return contentType == null ? type : collectClasses(contentType, classes);
  }

  /** Jackson 3 provides a {@link SerializationContext} only to a value that it is writing. */
  private record PropertyValue(Class<?> owner, String name, Object value)
      implements JacksonSerializable {
    @Override
    public void serialize(JsonGenerator generator, SerializationContext context) {
      serializeProperty(context, generator, owner, name, value);
    }

    @Override
    public void serializeWithType(
        JsonGenerator generator, SerializationContext context, TypeSerializer typeSerializer) {
      serialize(generator, context);
    }
  }

  private static final class SourceReporter extends JsonGeneratorDelegate {
    private final BiConsumer<String, @Nullable Object> listener;

    SourceReporter(JsonGenerator generator, BiConsumer<String, @Nullable Object> listener) {
      super(generator, false);
      this.listener = listener;
    }

    @Override
    public JsonGenerator writeStartObject(Object source) {
      super.writeStartObject(source);
      return reportSource(source);
    }

    @Override
    public JsonGenerator writeStartObject(Object source, int size) {
      super.writeStartObject(source, size);
      return reportSource(source);
    }

    @Override
    public JsonGenerator writeStartArray(Object source, int size) {
      super.writeStartArray(source, size);
      return reportSource(source);
    }

    @Override
    public WritableTypeId writeTypePrefix(WritableTypeId typeId) {
      TokenStreamContext parent = streamWriteContext();
      String parentName = parent.currentName();
      WritableTypeId result = super.writeTypePrefix(typeId);
      if (typeId.include == WritableTypeId.Inclusion.PARENT_PROPERTY) {
        if (parentName != null && parent.currentValue() != null) {
          listener.accept(
              parent.getParent().pathAsPointer().toString(),
              new TypeIdSource(typeId.asProperty, parent.currentValue()));
        }
      } else if (typeId.include != WritableTypeId.Inclusion.WRAPPER_OBJECT
          && typeId.include != WritableTypeId.Inclusion.WRAPPER_ARRAY
          && typeId.valueShape == JsonToken.START_OBJECT) {
        listener.accept(
            parent.pathAsPointer().toString(),
            new TypeIdSource(typeId.asProperty, typeId.forValue));
      }
      return result;
    }

    private JsonGenerator reportSource(Object source) {
      listener.accept(streamWriteContext().pathAsPointer().toString(), source);
      return this;
    }
  }
}
