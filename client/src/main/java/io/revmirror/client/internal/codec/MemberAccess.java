package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The members that a mapper's actual serializer and deserializer of one class write and read.
 *
 * @param decodedClass the class itself, or the subclass that the mapper creates instead
 * @param readMembers null if the class has no creator, or a custom or delegating deserializer
 * @param writtenNames null if the class is abstract, or has a custom serializer or a
 *     {@code @JsonValue}
 * @param unreadNames the members that annotations exclude from reading, such as {@code READ_ONLY}
 * @param ignoredJavaNames the fields and methods that are ignored or are back references
 * @param ignoredNames the members that the class ignores in both directions
 * @param hasOnlyAnySetter whether it has a {@code @JsonAnySetter} and no {@code @JsonAnyGetter}
 */
public record MemberAccess(
    Class<?> decodedClass,
    @Nullable List<ReadMember> readMembers,
    @Nullable Set<String> writtenNames,
    Set<String> unreadNames,
    Set<String> ignoredJavaNames,
    Set<String> ignoredNames,
    boolean hasOnlyAnySetter) {
  /** The access to a class that is not a valid bean. */
  static final MemberAccess OPAQUE =
      new MemberAccess(Object.class, null, null, Set.of(), Set.of(), Set.of(), false);

  /** What receives the stored value of a member. */
  public enum Mutator {
    /** A field, setter or creator parameter. */
    DIRECT,
    BUILDER,
    /** The mapper adds the stored elements to a getter's result. */
    GETTER
  }

  public record ReadMember(String name, Type type, Mutator mutator) {
    /** Classifies {@code javaMember}, to which the deserializer passes member {@code name}. */
    public static ReadMember of(String name, Type type, Member javaMember, boolean isInBuilder) {
      boolean isGetter = javaMember instanceof Method method && method.getParameterCount() == 0;
      Mutator other = isInBuilder ? Mutator.BUILDER : Mutator.DIRECT;
      return new ReadMember(name, type, isGetter ? Mutator.GETTER : other);
    }
  }

  /** Combines {@code unreadNames}, from the members' annotations, with {@code classIgnoral}. */
  public static MemberAccess of(
      Class<?> decodedClass,
      @Nullable List<ReadMember> readMembers,
      @Nullable Set<String> writtenNames,
      Set<String> unreadNames,
      JsonIgnoreProperties.@Nullable Value classIgnoral,
      Set<String> ignoredJavaNames,
      boolean hasOnlyAnySetter) {
    Set<String> allUnreadNames = new HashSet<>(unreadNames);
    Set<String> ignoredNames = new HashSet<>();
    if (classIgnoral != null) {
      allUnreadNames.addAll(classIgnoral.findIgnoredForDeserialization());
      ignoredNames.addAll(classIgnoral.findIgnoredForDeserialization());
      ignoredNames.retainAll(classIgnoral.findIgnoredForSerialization());
    }
    return new MemberAccess(
        decodedClass,
        readMembers,
        writtenNames,
        allUnreadNames,
        ignoredJavaNames,
        ignoredNames,
        hasOnlyAnySetter);
  }
}
