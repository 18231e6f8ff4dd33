package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the values in a partly decoded object with its stored members. */
final class Jackson2StoredValues {
  private static final ObjectMapper TREE_MAPPER = new ObjectMapper();

  /** A property with a field, setter or creator parameter. {@code names} includes its aliases. */
  private record DecodedProperty(List<String> names, AnnotatedMember accessor) {}

  private final ObjectMapper mapper;
  private final Map<Class<?>, List<DecodedProperty>> propertiesByClass = new ConcurrentHashMap<>();

  Jackson2StoredValues(ObjectMapper mapper) {
    this.mapper = mapper;
  }

  /** Returns null also if {@code accessor} fails, as it may until {@code bean} is complete. */
  static @Nullable Object tryGetValue(AnnotatedMember accessor, Object bean) {
    try {
      return accessor.getValue(bean);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /**
   * Returns the identity set of the objects, collections and maps in {@code bean} that a field,
   * setter or creator parameter receives from {@code storedObject}.
   */
  Set<Object> collectDecodedValues(Object bean, TokenBuffer storedObject) throws IOException {
    Set<Object> values = Collections.newSetFromMap(new IdentityHashMap<>());
    addValues(bean, TREE_MAPPER.readTree(storedObject.asParser()), values);
    return values;
  }

  private void addValues(@Nullable Object value, JsonNode stored, Set<Object> values) {
    // A value that is still empty has not received its elements: a setter may discard them.
    if (value == null
        || !stored.isContainerNode()
        || (isEmptyContainer(value) && !stored.isEmpty())
        || !values.add(value)) {
      return;
    }
    if (value instanceof Map<?, ?> map) {
      map.forEach((key, entry) -> addValues(entry, stored.path(String.valueOf(key)), values));
    } else if (value instanceof Collection<?> collection) {
      int index = 0;
      for (Object element : collection) {
        addValues(element, stored.path(index++), values);
      }
    } else {
      for (DecodedProperty property :
          propertiesByClass.computeIfAbsent(value.getClass(), this::findDecodedProperties)) {
        for (String name : property.names()) {
          if (stored.path(name).isContainerNode()) {
            addValues(tryGetValue(property.accessor(), value), stored.path(name), values);
          }
        }
      }
    }
  }

  private static boolean isEmptyContainer(Object value) {
    return (value instanceof Collection<?> collection && collection.isEmpty())
        || (value instanceof Map<?, ?> map && map.isEmpty());
  }

  private List<DecodedProperty> findDecodedProperties(Class<?> type) {
    DeserializationConfig config = mapper.getDeserializationConfig();
    List<DecodedProperty> properties = new ArrayList<>();
    try {
      BeanDescription bean = config.introspect(config.constructType(type));
      List<BeanPropertyDefinition> definitions = bean.findProperties();
      Set<String> ignoredNames = new HashSet<>(bean.getIgnoredPropertyNames());
      JsonIgnoreProperties.Value ignoral =
          config.getDefaultPropertyIgnorals(type, bean.getClassInfo());
      if (ignoral != null) {
        ignoredNames.addAll(ignoral.findIgnoredForDeserialization());
      }
      for (BeanPropertyDefinition property : definitions) {
        AnnotatedMember accessor = property.hasField() ? property.getField() : property.getGetter();
        if (accessor != null
            && property.getMutator() != null
            && !ignoredNames.contains(property.getName())) {
          accessor.fixAccess(/* force= */ true);
          List<String> names = new ArrayList<>(List.of(property.getName()));
          Stream.ofNullable(
                  config.getAnnotationIntrospector().findPropertyAliases(property.getMutator()))
              .flatMap(List::stream)
              .map(PropertyName::getSimpleName)
              .forEach(names::add);
          properties.add(new DecodedProperty(names, accessor));
        }
      }
    } catch (IllegalArgumentException _) {
      // A class with a custom deserializer may have conflicting or inaccessible accessors.
    }
    return properties;
  }

  /**
   * Returns whether {@code result}, which {@code getter} of {@code bean} returns, has elements and
   * is encoded as {@code storedMember}. The order of arrays is ignored, because a set's varies.
   */
  boolean hasStoredElements(
      Object bean, AnnotatedMember getter, @Nullable Object result, TokenBuffer storedMember) {
    if (!(result instanceof Collection || result instanceof Map) || isEmptyContainer(result)) {
      return false;
    }
    try {
      SerializerProvider provider = mapper.getSerializerProviderInstance();
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      for (var properties = provider.findValueSerializer(bean.getClass()).properties();
          properties.hasNext(); ) {
        if (properties.next() instanceof BeanPropertyWriter property
            && getter.equals(property.getMember())) {
          try (JsonGenerator generator = mapper.createGenerator(output)) {
            property.serializeAsElement(bean, generator, provider);
          }
          return toUnorderedValue(TREE_MAPPER.readTree(output.toByteArray()))
              .equals(toUnorderedValue(TREE_MAPPER.readTree(storedMember.asParser())));
        }
      }
      return false;
    } catch (Exception _) {
      return false; // An application may use a class only for reading.
    }
  }

  private static Object toUnorderedValue(JsonNode node) {
    if (node.isArray()) {
      Map<Object, Integer> counts = new HashMap<>();
      node.forEach(element -> counts.merge(toUnorderedValue(element), 1, Integer::sum));
      return counts;
    }
    if (node.isObject()) {
      Map<String, Object> members = new HashMap<>();
      node.forEachEntry((name, member) -> members.put(name, toUnorderedValue(member)));
      return members;
    }
    return node;
  }
}
