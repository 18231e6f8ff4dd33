package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerFactory;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.std.StdValueInstantiator;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import io.revmirror.client.internal.codec.decoder.MapperInspector;
import io.revmirror.client.internal.codec.decoder.TypeDescription;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Type;
import java.text.DateFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the configuration of a Jackson 2 mapper. */
record Jackson2Inspector(ObjectMapper mapper, DeserializationConfig config)
    implements MapperInspector {
  @Override
  public Stream<Object> streamComponents() {
    BeanDeserializerFactory factory = (BeanDeserializerFactory) createContext().getFactory();
    Stream.Builder<Object> components = Stream.builder();
    components.add(mapper).add(mapper.getFactory()).add(factory).add(config.getClassIntrospector());
    config.getAnnotationIntrospector().allIntrospectors().forEach(components);
    factory.getFactoryConfig().deserializerModifiers().forEach(components);
    return components.build();
  }

  @Override
  public Stream<Enum<?>> streamChangedFeatures() {
    return Stream.of(
            MapperInspector.filterFeatures(
                MapperFeature.values(),
                feature -> config.isEnabled(feature) != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                DeserializationFeature.values(),
                feature -> config.isEnabled(feature) != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                EnumFeature.values(),
                feature -> config.isEnabled(feature) != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                JsonNodeFeature.values(),
                feature -> config.isEnabled(feature) != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                JsonParser.Feature.values(),
                feature -> mapper.isEnabled(feature) != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                JsonFactory.Feature.values(),
                feature -> mapper.isEnabled(feature) != feature.enabledByDefault()))
        .flatMap(features -> features);
  }

  @Override
  public boolean hasGlobalOverride() {
    return config.useRootWrapping()
        || !JsonSetter.Value.empty().equals(config.getDefaultSetterInfo())
        || Stream.of(
                mapper.getFactory().getInputDecorator(),
                config.getProblemHandlers(),
                config.getActiveView(),
                config.getDefaultTyper(null),
                config.getDefaultMergeable())
            .anyMatch(Objects::nonNull);
  }

  @Override
  public boolean hasDefaultTyping() {
    return config.getDefaultTyper(null) != null;
  }

  @Override
  public boolean hasRootName() {
    return config.useRootWrapping();
  }

  @Override
  public ParserLimits getParserLimits() {
    StreamReadConstraints limits = mapper.getFactory().streamReadConstraints();
    return new ParserLimits(
        limits.getMaxNestingDepth(),
        limits.getMaxStringLength(),
        limits.getMaxNameLength(),
        limits.getMaxNumberLength(),
        limits.getMaxDocumentLength(),
        limits.getMaxTokenCount());
  }

  @Override
  public boolean hasOverride(Class<?> type) {
    return config.findMixInClassFor(type) != null || config.findConfigOverride(type) != null;
  }

  @Override
  public TypeDescription describeType(Type type) {
    return new Jackson2Types(config).describeType(mapper.constructType(type));
  }

  @Override
  public Object findDeserializer(Type type) throws IOException {
    return createContext().findRootValueDeserializer(mapper.constructType(type));
  }

  @Override
  public Object findKeyDeserializer(Class<?> type) throws IOException {
    return createContext().findKeyDeserializer(mapper.constructType(type), null);
  }

  @Override
  public List<String> findMemberNames(Constructor<?> constructor) throws IOException {
    BeanDeserializer bean = (BeanDeserializer) findDeserializer(constructor.getDeclaringClass());
    ValueInstantiator creator = bean.getValueInstantiator();
    if (creator.getClass() != StdValueInstantiator.class
        || creator.canCreateUsingDelegate()
        || creator.canCreateUsingArrayDelegate()
        || !creator.canCreateFromObjectWith()
        || !constructor.equals(creator.getWithArgsCreator().getAnnotated())
        || bean.getPropertyCount() != constructor.getParameterCount()) {
      return List.of();
    }
    List<SettableBeanProperty> properties = List.of(creator.getFromObjectArguments(config));
    return properties.stream().anyMatch(property -> property.isRequired() || property.isIgnorable())
        ? List.of()
        : properties.stream().map(SettableBeanProperty::getName).toList();
  }

  @Override
  public Object readValue(Type type, String json) throws IOException {
    return mapper.readValue(json, mapper.constructType(type));
  }

  @Override
  public @Nullable Object readRowPart(Type type, String json) throws IOException {
    return mapper
        .readerFor(mapper.constructType(type))
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .withoutRootName()
        .readValue(json);
  }

  @Override
  public Type findDecodedType(Type type) throws IOException {
    Class<?> decodedClass = ((JsonDeserializer<?>) findDeserializer(type)).handledType();
    return decodedClass != null && mapper.constructType(type).isTypeOrSuperTypeOf(decodedClass)
        ? specializeType(type, decodedClass)
        : type;
  }

  @Override
  public Type specializeType(Type type, Class<?> subclass) {
    JavaType base = mapper.constructType(type);
    return base.isTypeOrSuperTypeOf(subclass)
        ? config.getTypeFactory().constructSpecializedType(base, subclass, true)
        : subclass;
  }

  @Override
  public @Nullable Class<?> findClass(String typeId) {
    try {
      return config.getTypeFactory().constructFromCanonical(typeId).getRawClass();
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  @Override
  public Type resolveTypeId(Class<?> owner, String name, Type type, @Nullable String typeId)
      throws IOException {
    AnnotatedMember member =
        config.introspect(mapper.constructType(owner)).findProperties().stream()
            .filter(property -> property.getName().equals(name))
            .findFirst()
            .orElseThrow()
            .getPrimaryMember();
    DeserializationContext context = createContext();
    TypeDeserializer deserializer =
        ((BeanDeserializerFactory) context.getFactory())
            .findPropertyTypeDeserializer(config, mapper.constructType(type), member);
    JavaType subtype =
        typeId == null ? null : deserializer.getTypeIdResolver().typeFromId(context, typeId);
    Class<?> subclass = subtype != null ? subtype.getRawClass() : deserializer.getDefaultImpl();
    return subclass == null ? type : specializeType(type, subclass);
  }

  @Override
  public boolean hasDefaultTypeId(Type type) throws IOException {
    return hasDefaultTyping() && config.findTypeDeserializer(mapper.constructType(type)) != null;
  }

  @Override
  public JsonFormat.Value getDefaultFormat(Class<?> type) {
    return JsonFormat.Value.empty().withOverrides(config.getDefaultPropertyFormat(type));
  }

  @Override
  public DateFormat getDateFormat() {
    return config.getDateFormat();
  }

  @Override
  public Locale getLocale() {
    return config.getLocale();
  }

  @Override
  public TimeZone getTimeZone() {
    return config.getTimeZone();
  }

  @Override
  public String writeValue(Object value) throws IOException {
    return mapper.writeValueAsString(value);
  }

  private DeserializationContext createContext() {
    return ((DefaultDeserializationContext.Impl) mapper.getDeserializationContext())
        .createDummyInstance(config);
  }
}
