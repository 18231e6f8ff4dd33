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
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the values in a partly decoded object with its stored members. */
final class Jackson2StoredValues {
  private static final ObjectMapper TREE_MAPPER = new ObjectMapper();

  /** A property with a field, setter or creator parameter. {@code names} includes its aliases. */
  private record DecodedProperty(List<String> names, AnnotatedMember accessor, boolean isWritten) {}

  /**
   * Identity sets of objects, collections and maps. A field, setter or creator parameter receives
   * those in {@code decoded}. Those in {@code absent} belong to written members that the row lacks.
   */
  record MemberValues(Set<Object> decoded, Set<Object> absent) {}

  private final ObjectMapper mapper;
  private final Map<Enum<?>, List<String>> namesByEnumKey = new ConcurrentHashMap<>();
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

  MemberValues collectMemberValues(Object bean, TokenBuffer storedObject) throws IOException {
    MemberValues values = new MemberValues(createIdentitySet(), createIdentitySet());
    addValues(bean, TREE_MAPPER.readTree(storedObject.asParser()), values);
    return values;
  }

  private static Set<Object> createIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }

  /** Returns the member names that a map's {@code key} may have. */
  List<String> getKeyNames(@Nullable Object key) {
    return key instanceof Enum<?> constant
        ? namesByEnumKey.computeIfAbsent(constant, this::findEnumKeyNames)
        : List.of(String.valueOf(key));
  }

  private List<String> findEnumKeyNames(Enum<?> key) {
    List<String> names = new ArrayList<>();
    try {
      mapper.valueToTree(Map.of(key, 1)).fieldNames().forEachRemaining(names::add);
    } catch (IllegalArgumentException _) {
      // An application may use a class only for reading.
    }
    names.add(key.toString());
    return names;
  }

  private void addValues(@Nullable Object value, JsonNode stored, MemberValues values) {
    // A value that is still empty has not received its elements: a setter may discard them.
    if (value == null
        || stored.isValueNode()
        || (isEmptyContainer(value) && !stored.isEmpty())
        || !(stored.isMissingNode() ? values.absent() : values.decoded()).add(value)) {
      return;
    }
    if (value instanceof Map<?, ?> map) {
      map.forEach((key, entry) -> addValues(entry, findMember(stored, getKeyNames(key)), values));
    } else if (value instanceof Object[] array) {
      addValues(Arrays.asList(array), stored, values);
    } else if (value instanceof Collection<?> collection) {
      int index = 0;
      for (Object element : collection) {
        addValues(element, stored.path(index++), values);
      }
    } else if (!stored.isMissingNode() || !isJdkClass(value.getClass())) {
      for (DecodedProperty property : getDecodedProperties(value.getClass())) {
        // Below an absent member, only fields bound the recursion: a getter may create objects.
        if (property.isWritten()
            && findMember(stored, property.names()).isMissingNode()
            && (!stored.isMissingNode() || property.accessor().getMember() instanceof Field)) {
          addValues(tryGetValue(property.accessor(), value), TREE_MAPPER.missingNode(), values);
        }
        for (String name : property.names()) {
          if (stored.path(name).isContainerNode()) {
            addValues(tryGetValue(property.accessor(), value), stored.path(name), values);
          }
        }
      }
    }
  }

  private static JsonNode findMember(JsonNode stored, List<String> names) {
    return stored.path(names.stream().filter(stored::has).findFirst().orElse(names.getFirst()));
  }

  /** Returns whether {@code value} may reach an object through a field that no member decodes. */
  boolean hasUndecodedState(Object value) {
    return hasUndecodedState(value, createIdentitySet());
  }

  private boolean hasUndecodedState(@Nullable Object value, Set<Object> visited) {
    if (value == null || value instanceof Enum || !visited.add(value)) {
      return false;
    }
    List<@Nullable Object> children = new ArrayList<>();
    Class<?> type = value.getClass();
    for (; !isJdkClass(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          var accessor =
              getDecodedProperties(value.getClass()).stream()
                  .map(DecodedProperty::accessor)
                  .filter(member -> member.getName().equals(field.getName()))
                  .findFirst();
          if (accessor.isEmpty()) {
            return true;
          }
          children.add(tryGetValue(accessor.get(), value));
        }
      }
    }
    switch (value) {
      case Map<?, ?> map -> {
        children.addAll(map.keySet());
        children.addAll(map.values());
      }
      case Collection<?> collection -> children.addAll(collection);
      case Object[] array -> children.addAll(Arrays.asList(array));
      case Optional<?> optional -> children.add(optional.orElse(null));
      default -> {
        if (type.getTypeParameters().length > 0) {
          return true; // Another container of the JDK, such as AtomicReference.
        }
      }
    }
    return children.stream().anyMatch(child -> hasUndecodedState(child, visited));
  }

  private static boolean isJdkClass(Class<?> type) {
    return type.getName().startsWith("java.");
  }

  private List<DecodedProperty> getDecodedProperties(Class<?> type) {
    return propertiesByClass.computeIfAbsent(type, this::findDecodedProperties);
  }

  private Set<String> findWrittenNames(Class<?> type) {
    Set<String> names = new HashSet<>();
    try {
      var writers = mapper.getSerializerProviderInstance().findValueSerializer(type).properties();
      while (writers.hasNext()) {
        if (writers.next() instanceof BeanPropertyWriter writer && !writer.isUnwrapping()) {
          names.add(writer.getName());
        }
      }
    } catch (IOException _) {
      // An application may use a class only for reading.
    }
    return names;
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
      Set<String> writtenNames = findWrittenNames(type);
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
          properties.add(
              new DecodedProperty(names, accessor, writtenNames.contains(property.getName())));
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
