package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.MemberAccess.Mutator;
import io.revmirror.client.internal.codec.MemberAccess.ReadMember;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The fields and members of one class, classified by whether they round-trip through a mapper. */
final class ClassLayout {
  private static final String ANY_SETTER_NAME = "@JsonAnySetter";

  /** Starts the placeholder name that Jackson gives to an unwrapped creator parameter. */
  private static final String UNWRAPPED_PARAMETER_PREFIX = "@JsonUnwrapped/";

  /** The fields that a put compares, including those of the application's superclasses. */
  final List<Field> comparedFields = new ArrayList<>();

  /** The getters from which the mapper writes compared fields. */
  final Map<Field, Method> getters = new HashMap<>();

  /** By property name, the getters of stored members that an excluded field may hold. */
  final Map<String, Method> comparedGetters = new TreeMap<>();

  /** The first superclass whose fields cannot be opened, or {@code Object}. */
  final Class<?> closedClass;

  /** The class itself, or the subclass that {@code @JsonDeserialize(as = ...)} selects. */
  final Class<?> decodedClass;

  /** The members that the deserializer lists, with their declared types. */
  final List<ReadMember> readMembers;

  final Set<String> readNames = new HashSet<>();

  /** The members that are only read or only written, so that an index on them is unreliable. */
  final Set<String> unstoredNames = new HashSet<>();

  private final Class<?> type;
  private final SortedSet<String> getterOnlyCollections = new TreeSet<>();
  private final SortedSet<String> unwrittenNames = new TreeSet<>();

  /** {@code bean} is null if the mapper does not treat {@code type} as a class with properties. */
  ClassLayout(
      Class<?> type, @Nullable BeanType bean, List<Property> properties, JsonBinding<?> binding) {
    this.type = type;
    MemberAccess access = bean == null ? MemberAccess.OPAQUE : binding.describeAccess(type);
    decodedClass = bean == null ? type : access.decodedClass();
    readMembers = access.readMembers() == null ? List.of() : access.readMembers();
    readMembers.forEach(member -> readNames.add(member.name()));
    if (bean != null && access.readMembers() != null) {
      bean.members().stream()
          .filter(ClassLayout::isFlattened)
          .map(Member::name)
          .forEach(readNames::add);
    }
    readNames.removeAll(access.unreadNames());
    readNames.removeIf(name -> name.startsWith(UNWRAPPED_PARAMETER_PREFIX));

    boolean hasExcludedField = false;
    Class<?> owner = type;
    for (; owner != Object.class && owner != null; owner = owner.getSuperclass()) {
      List<Field> fields = listInstanceFields(owner);
      int fieldCount = fields.size();
      fields.removeIf(field -> isExcluded(field, properties, access));
      if (fieldCount > 0
          && !(ClassCatalog.isApplicationClass(owner) && tryOpenFields(fields, binding))) {
        break;
      }
      hasExcludedField |= fields.size() < fieldCount;
      comparedFields.addAll(fields);
    }
    closedClass = owner == null ? Object.class : owner;
    for (Property property : properties) {
      if (property.accessor() instanceof Method getter && readNames.contains(property.name())) {
        binding.openMember(getter);
        Optional<Field> field =
            comparedFields.stream()
                .filter(candidate -> candidate.getName().equals(property.javaName()))
                .findFirst();
        if (field.isPresent()) {
          getters.put(field.get(), getter);
        } else if (hasExcludedField) {
          comparedGetters.put(property.javaName(), getter);
        }
      }
    }

    readMembers.stream()
        .filter(member -> member.mutator() == Mutator.GETTER && readNames.contains(member.name()))
        .forEach(member -> getterOnlyCollections.add(member.name()));
    if (bean != null
        && access.readMembers() != null
        && access.writtenNames() != null
        && decodedClass == type) {
      String typeIdName = findTypeIdName(bean.typeInfo());
      findUnreadMembers(properties, access, access.writtenNames(), typeIdName);
      findUnwrittenMembers(properties, access.writtenNames(), typeIdName, hasExcludedField);
      if (access.hasOnlyAnySetter() && hasExcludedField) {
        unwrittenNames.add(ANY_SETTER_NAME);
      }
    }
  }

  /** Returns why no table can bind this class, or null. */
  @Nullable String findReadProblem() {
    return getterOnlyCollections.isEmpty()
        ? null
        : "member '%s' of %s is a collection or map with only a getter, so a read cannot replace its elements; add a setter or creator parameter or, if the getter computes it, annotate the getter with @JsonIgnore or @JsonProperty(access = READ_ONLY)"
            .formatted(getterOnlyCollections.first(), type.getName());
  }

  /** Returns why no put can store this class, or null. */
  @Nullable String findWriteProblem() {
    return unwrittenNames.isEmpty()
        ? findReadProblem()
        : "member '%s' of %s is read but not written, so the class can only read rows; add a getter and remove WRITE_ONLY or allowSetters, or annotate the setter with @JsonIgnore"
            .formatted(unwrittenNames.first(), type.getName());
  }

  private void findUnreadMembers(
      List<Property> properties,
      MemberAccess access,
      Set<String> writtenNames,
      @Nullable String typeIdName) {
    for (Property property : properties) {
      String name = property.name();
      if (writtenNames.contains(name) && !readNames.contains(name) && !name.equals(typeIdName)) {
        unstoredNames.add(name);
        // Jackson 3 skips the stored elements. That loses nothing only in a record.
        if (property.isCollection() && !type.isRecord() && !access.unreadNames().contains(name)) {
          getterOnlyCollections.add(name);
        }
      }
    }
  }

  /**
   * A builder has methods that are no members. They can hide a change from the comparison only in
   * an excluded field, which one that adds an element to a stored collection does not set.
   */
  private void findUnwrittenMembers(
      List<Property> properties,
      Set<String> writtenNames,
      @Nullable String typeIdName,
      boolean hasExcludedField) {
    for (ReadMember member : readMembers) {
      String name = member.name();
      if (readNames.contains(name) && !writtenNames.contains(name) && !name.equals(typeIdName)) {
        unstoredNames.add(name);
        if (member.mutator() != Mutator.BUILDER
            || (hasExcludedField && !isSingularName(name, properties))) {
          unwrittenNames.add(name);
        }
      }
    }
  }

  /** Returns whether {@code name} is the singular of a collection, as with Lombok's Singular. */
  private static boolean isSingularName(String name, List<Property> properties) {
    List<String> plurals = List.of(name + "s", name + "es", name.replaceFirst("y$", "ies"));
    return properties.stream()
        .anyMatch(property -> property.isCollection() && plurals.contains(property.name()));
  }

  /** A field that is stored is compared even if it is transient or ignored. */
  private boolean isExcluded(Field field, List<Property> properties, MemberAccess access) {
    String name = field.getName();
    for (Property property : properties) {
      if (property.javaName().equals(name)) {
        if (access.ignoredNames().contains(property.name())) {
          return true;
        }
        if (readNames.contains(property.name())) {
          return false;
        }
      }
    }
    return Modifier.isTransient(field.getModifiers())
        || field.getType().isAnnotationPresent(JsonIgnoreType.class)
        || access.ignoredNames().contains(name)
        || access.ignoredJavaNames().stream().anyMatch(accessor -> isAccessorOf(accessor, name));
  }

  private static boolean isAccessorOf(String accessorName, String fieldName) {
    return accessorName.equals(fieldName)
        || accessorName.replaceFirst("^(get|is|set)(?=\\p{Lu})", "").equalsIgnoreCase(fieldName);
  }

  private static boolean tryOpenFields(List<Field> fields, JsonBinding<?> binding) {
    try {
      fields.forEach(binding::openMember);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static List<Field> listInstanceFields(Class<?> owner) {
    List<Field> fields = new ArrayList<>(List.of(owner.getDeclaredFields()));
    fields.removeIf(field -> Modifier.isStatic(field.getModifiers()) || field.isSynthetic());
    return fields;
  }

  /** A deserializer reads these members, but does not list them. */
  private static boolean isFlattened(Member member) {
    return member.toStoredName() != null
        || (member.typeInfo() != null
            && member.typeInfo().getInclusionType() == JsonTypeInfo.As.EXTERNAL_PROPERTY);
  }

  private static @Nullable String findTypeIdName(JsonTypeInfo.@Nullable Value typeInfo) {
    return typeInfo == null ? null : typeInfo.getPropertyName();
  }
}
