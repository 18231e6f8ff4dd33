package io.revmirror.client.internal.codec.jackson3;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import io.revmirror.client.internal.codec.decoder.MapperInspector;
import io.revmirror.client.internal.codec.decoder.TypeDescription;
import java.lang.reflect.Constructor;
import java.lang.reflect.Type;
import java.text.DateFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.deser.BeanDeserializerFactory;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.jsontype.TypeDeserializer;

/** Reads the configuration of a Jackson 3 mapper. */
record Jackson3Inspector(ObjectMapper mapper, DeserializationConfig config)
    implements MapperInspector {
  @Override
  public Stream<Object> streamComponents() {
    // A mapper does not expose its factory, and a builder's lacks the modules until this call.
    MapperBuilder<?, ?> builder = mapper.rebuild();
    builder.saveStateApplyModules();
    BeanDeserializerFactory factory = (BeanDeserializerFactory) builder.deserializerFactory();
    Stream.Builder<Object> components = Stream.builder();
    components.add(mapper).add(mapper.tokenStreamFactory()).add(factory);
    components.add(builder.classIntrospector()).add(builder.deserializationContexts());
    components.add(builder.typeResolverProvider());
    config.getAnnotationIntrospector().allIntrospectors().forEach(components);
    factory.getFactoryConfig().deserializerModifiers().forEach(components);
    return components.build();
  }

  @Override
  public Stream<Enum<?>> streamChangedFeatures() {
    JsonFactory factory = (JsonFactory) mapper.tokenStreamFactory();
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
                DateTimeFeature.values(),
                feature -> config.isEnabled(feature) != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                StreamReadFeature.values(),
                feature -> mapper.isEnabled(feature) != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                JsonReadFeature.values(),
                feature ->
                    feature.enabledIn(config.getFormatReadFeatures())
                        != feature.enabledByDefault()),
            MapperInspector.filterFeatures(
                TokenStreamFactory.Feature.values(),
                feature -> factory.isEnabled(feature) != feature.enabledByDefault()))
        .flatMap(features -> features);
  }

  @Override
  public boolean hasGlobalOverride() {
    return config.useRootWrapping()
        || !JsonSetter.Value.empty().equals(config.getDefaultNullHandling())
        || Stream.of(
                ((JsonFactory) mapper.tokenStreamFactory()).getInputDecorator(),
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
    StreamReadConstraints limits = mapper.tokenStreamFactory().streamReadConstraints();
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
    return new Jackson3Types(config).describeType(mapper.constructType(type));
  }

  @Override
  public Object findDeserializer(Type type) {
    return mapper._deserializationContext().findRootValueDeserializer(mapper.constructType(type));
  }

  @Override
  public Object findKeyDeserializer(Class<?> type) {
    return mapper._deserializationContext().findKeyDeserializer(mapper.constructType(type), null);
  }

  @Override
  public List<String> findMemberNames(Constructor<?> constructor) {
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
  public Object readValue(Type type, String json) {
    return mapper.readValue(json, mapper.constructType(type));
  }

  @Override
  public @Nullable Object readRowPart(Type type, String json) {
    return mapper
        .readerFor(mapper.constructType(type))
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .withoutRootName()
        .readValue(json);
  }

  @Override
  public Type findDecodedType(Type type) {
    Class<?> decodedClass = ((ValueDeserializer<?>) findDeserializer(type)).handledType();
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
  public Type resolveTypeId(Class<?> owner, String name, Type type, @Nullable String typeId) {
    AnnotatedMember member =
        mapper
            ._deserializationContext()
            .introspectBeanDescription(mapper.constructType(owner))
            .findProperties()
            .stream()
            .filter(property -> property.getName().equals(name))
            .findFirst()
            .orElseThrow()
            .getPrimaryMember();
    DeserializationContext context = mapper._deserializationContext();
    TypeDeserializer deserializer =
        context.findPropertyTypeDeserializer(mapper.constructType(type), member);
    JavaType subtype =
        typeId == null ? null : deserializer.getTypeIdResolver().typeFromId(context, typeId);
    Class<?> subclass = subtype != null ? subtype.getRawClass() : deserializer.getDefaultImpl();
    return subclass == null ? type : specializeType(type, subclass);
  }

  @Override
  public boolean hasDefaultTypeId(Type type) {
    return hasDefaultTyping()
        && mapper._deserializationContext().findTypeDeserializer(mapper.constructType(type))
            != null;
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
  public String writeValue(Object value) {
    return mapper.writeValueAsString(value);
  }
}
