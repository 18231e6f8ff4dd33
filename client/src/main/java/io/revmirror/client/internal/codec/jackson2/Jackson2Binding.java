package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.type.WritableTypeId;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.ContainerSerializer;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import com.fasterxml.jackson.databind.type.ResolvedRecursiveType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The adapter for a Jackson 2 mapper. */
public final class Jackson2Binding<T> implements JsonBinding<T> {
  private final Class<T> valueType;
  private final ObjectMapper mapper;
  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final Map<Map.Entry<Inclusion, Set<MemberName>>, ObjectWriter> widerWriters =
      new ConcurrentHashMap<>();

  /** Binds {@code type} with the default mapper. */
  public Jackson2Binding(Class<T> type) {
    this(type, DefaultMapper.INSTANCE);
  }

  /** Takes {@code objectMapper} as an {@code Object}, so that callers link without Jackson 2. */
  public Jackson2Binding(Class<T> type, Object objectMapper) {
    this(type, (ObjectMapper) objectMapper, (ObjectMapper) objectMapper);
  }

  private Jackson2Binding(Class<T> type, ObjectMapper mapper, ObjectMapper rowMapper) {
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
    return new Jackson2Binding<>(
        valueType, mapper, Jackson2RowMapper.createMapper(mapper, beanCheck));
  }

  @Override
  public MapperInspector createInspector() {
    return new Jackson2Inspector(mapper, reader.getConfig());
  }

  @Override
  public MemberAccess describeAccess(Class<?> type) {
    return new Jackson2Access(mapper, reader.getConfig()).describeAccess(type);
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
    return JacksonVersion.JACKSON_2;
  }

  @Override
  public @Nullable T readValue(byte[] json) throws IOException {
    return reader.readValue(json);
  }

  @Override
  public @Nullable Object readValue(byte[] json, Type type) throws IOException {
    return reader.withRootName("").forType(mapper.constructType(type)).readValue(json);
  }

  @Override
  public byte[] writeValue(Object value, Inclusion inclusion) throws IOException {
    return getWriter(inclusion, Set.of()).writeValueAsBytes(value);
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
      } catch (IOException e) {
        for (JsonStreamContext context = generator.getOutputContext();
            context != null;
            context = context.getParent()) {
          Object owner = context.getCurrentValue();
          String name = context.getCurrentName();
          if (name != null && owner != null && !(owner instanceof Map)) {
            throw new MemberEncodingException(new MemberName(owner.getClass(), name), e);
          }
        }
        throw e;
      }
    }
    return output.toByteArray();
  }

  @Override
  public byte[] writeProperty(Class<?> owner, String name, Object value) throws IOException {
    SerializerProvider provider = mapper.getSerializerProviderInstance();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = writer.createGenerator(output)) {
      serializeProperty(provider, generator, owner, name, value);
    }
    return output.toByteArray();
  }

  @Override
  public boolean hasCustomJsonValue(Type type) {
    SerializationConfig config = writer.getConfig();
    AnnotatedMember accessor =
        config.introspect(mapper.constructType(type)).findJsonValueAccessor();
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    return accessor != null
        && Stream.of(
                annotations.findSerializer(accessor),
                annotations.findContentSerializer(accessor),
                annotations.findSerializationConverter(accessor),
                annotations.findFormat(accessor))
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
            key -> Jackson2InclusionIntrospector.createWriter(mapper, inclusion, key.getValue()));
  }

  @SuppressWarnings("unchecked") // The innermost serializer of the property accepts argument.
  private static void serializeProperty(
      SerializerProvider provider,
      JsonGenerator generator,
      Class<?> owner,
      String name,
      Object value)
      throws IOException {
    JsonSerializer<?> ownerSerializer = provider.findValueSerializer(owner);
    if (!TypeDescription.isStandardSerializer(ownerSerializer)) {
      throw new IOException(owner.getName() + " has a custom serializer");
    }
    for (var properties = ownerSerializer.properties(); properties.hasNext(); ) {
      if (properties.next() instanceof BeanPropertyWriter property
          && property.getName().equals(name)) {
        // Without a serializer of its own, a single value is written by its runtime class.
        JsonSerializer<?> serializer =
            property.hasSerializer() || property.getType().getContentType() == null
                ? property.getSerializer()
                : provider.findPrimaryPropertySerializer(property.getType(), property);
        JavaType type = property.getType();
        for (;
            serializer instanceof ContainerSerializer<?> container;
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
            throw new IOException(
                "member %s of %s has a custom serializer".formatted(name, owner.getName()));
          }
          serializer = provider.findPrimaryPropertySerializer(value.getClass(), property);
        }
        ((JsonSerializer<Object>) serializer).serialize(argument, generator, provider);
        return;
      }
    }
    provider.defaultSerializeValue(value, generator);
  }

  @Override
  public ClassDescription describeClass(Type type) {
    SerializationConfig config = writer.getConfig();
    BeanDescription bean = config.introspect(mapper.constructType(type));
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
        Stream.ofNullable(introspector.findPropertyAliases(property.getAccessor()))
            .flatMap(List::stream)
            .map(PropertyName::getSimpleName)
            .toList();
    List<Class<?>> classes = new ArrayList<>();
    Stream.ofNullable(introspector.findSubtypes(property.getAccessor()))
        .flatMap(List::stream)
        .forEach(subtype -> classes.add(subtype.getType()));
    JavaType valueType = collectClasses(property.getAccessor().getType(), classes);
    NameTransformer unwrapper = introspector.findUnwrappingNameTransformer(property.getAccessor());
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

  private static final class SourceReporter extends JsonGeneratorDelegate {
    private final BiConsumer<String, @Nullable Object> listener;

    SourceReporter(JsonGenerator generator, BiConsumer<String, @Nullable Object> listener) {
      super(generator, false);
      this.listener = listener;
    }

    @Override
    public void writeStartObject(Object source) throws IOException {
      super.writeStartObject(source);
      reportSource(source);
    }

    @Override
    public void writeStartObject(Object source, int size) throws IOException {
      super.writeStartObject(source, size);
      reportSource(source);
    }

    @Override
    public void writeStartArray(Object source, int size) throws IOException {
      super.writeStartArray(source, size);
      reportSource(source);
    }

    @Override
    public WritableTypeId writeTypePrefix(WritableTypeId typeId) throws IOException {
      JsonStreamContext parent = getOutputContext();
      String parentName = parent.getCurrentName();
      WritableTypeId result = super.writeTypePrefix(typeId);
      if (typeId.include == WritableTypeId.Inclusion.PARENT_PROPERTY) {
        if (parentName != null && parent.getCurrentValue() != null) {
          listener.accept(
              parent.getParent().pathAsPointer().toString(),
              new TypeIdSource(typeId.asProperty, parent.getCurrentValue()));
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

    private void reportSource(Object source) {
      listener.accept(getOutputContext().pathAsPointer().toString(), source);
    }
  }
}
