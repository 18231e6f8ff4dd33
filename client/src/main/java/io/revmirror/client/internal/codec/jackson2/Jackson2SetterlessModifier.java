package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.BasicDeserializerFactory;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.DeserializerFactory;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Jackson 2 decodes a collection or map that has only a getter by adding to the getter's result.
 * That is right if nothing else decodes the result, and duplicates elements or fails if the getter
 * computes it from other members. This modifier installs {@link Jackson2SetterlessProperty}, which
 * distinguishes these cases, and leaves the classes without such a getter unchanged.
 */
final class Jackson2SetterlessModifier extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1L;

  private final transient Jackson2StoredValues storedValues;
  private final transient Set<Class<?>> modifiedClasses = ConcurrentHashMap.newKeySet();

  private Jackson2SetterlessModifier(ObjectMapper mapper) {
    storedValues = new Jackson2StoredValues(mapper);
  }

  /** Returns a copy of {@code reader}, which {@code mapper} created, with this modifier. */
  static ObjectReader createReader(ObjectMapper mapper, ObjectReader reader) {
    if (!(reader.getClass() == ObjectReader.class
        && mapper.getDeserializationContext() instanceof DefaultDeserializationContext.Impl context
        && context.getFactory() instanceof BasicDeserializerFactory configuredFactory)) {
      return reader; // A copy would lose the behavior of the application's subclass.
    }
    // The application's modifiers run first, because they may expect Jackson's own classes.
    List<BeanDeserializerModifier> modifiers = new ArrayList<>();
    configuredFactory.getFactoryConfig().deserializerModifiers().forEach(modifiers::add);
    modifiers.add(new Jackson2SetterlessModifier(mapper));
    DeserializerFactory factory = configuredFactory;
    for (BeanDeserializerModifier modifier : modifiers.reversed()) {
      factory = factory.withDeserializerModifier(modifier); // Inserts at or moves to index 0.
    }
    // Unlike ObjectMapper.copy, this works for any subclass of the mapper.
    return new ObjectMapper(
            mapper.getFactory(), null, new DefaultDeserializationContext.Impl(factory))
        .setConfig(reader.getConfig())
        .setInjectableValues(reader.getInjectableValues())
        .readerFor(reader.getValueType());
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    List<SettableBeanProperty> properties = new ArrayList<>();
    builder.getProperties().forEachRemaining(properties::add);
    for (SettableBeanProperty property : properties) {
      if (property instanceof SetterlessProperty) {
        builder.addOrReplaceProperty(
            new Jackson2SetterlessProperty(property, storedValues, isCompleteRecord(bean, builder)),
            /* allowOverride= */ true);
        modifiedClasses.add(bean.getBeanClass());
      }
    }
    return builder;
  }

  /** Returns whether {@code bean} is a record whose creator takes every component. */
  private static boolean isCompleteRecord(BeanDescription bean, BeanDeserializerBuilder builder) {
    var creator = bean.isRecordType() ? builder.getValueInstantiator().getWithArgsCreator() : null;
    return creator != null
        && creator.getParameterCount() >= bean.getBeanClass().getRecordComponents().length;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> deserializer) {
    // Jackson passes the enclosing instance of an inner class only to its own deserializer.
    return modifiedClasses.contains(bean.getBeanClass()) && !bean.isNonStaticInnerClass()
        ? new Jackson2BufferingDeserializer(deserializer, bean.getBeanClass())
        : deserializer;
  }
}
