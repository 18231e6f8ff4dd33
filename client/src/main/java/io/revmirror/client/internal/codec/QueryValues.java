package io.revmirror.client.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Converts the values of an index query to the JSON scalars that a table's mapper stores. */
public final class QueryValues {
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  private record Member(Class<?> owner, Property property) {}

  /**
   * A bound of an index range, whose value is a {@code String}, {@code Long} or {@code Boolean}.
   */
  public record StoredBound(Object value, boolean inclusive) {}

  private final Class<?> rootClass;
  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;
  private final Map<String, Optional<Member>> membersByPointer = new ConcurrentHashMap<>();

  QueryValues(Class<?> rootClass, JsonBinding<?> binding, ClassCatalog catalog) {
    this.rootClass = rootClass;
    this.binding = binding;
    this.catalog = catalog;
  }

  /** Returns {@code value} as stored at {@code pointer}: a String, Long or Boolean. */
  public Object convertValue(String pointer, Object value) {
    try {
      byte[] json = writeMember(pointer, value);
      return switch (JsonText.parseTree(json)) {
        case Scalar scalar when scalar.isString() -> scalar.text();
        case Scalar scalar when INTEGER.matcher(scalar.text()).matches() ->
            Long.valueOf(scalar.text());
        case Scalar scalar when !scalar.isNumber() && !scalar.isNullOrAbsent() ->
            Boolean.valueOf(scalar.text());
        default ->
            throw new IllegalArgumentException(
                "the mapper writes %s at %s as %s, but an index needs a string, integer or boolean"
                    .formatted(value, pointer, new String(json, UTF_8)));
      };
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot encode %s at %s: %s".formatted(value, pointer, e.getMessage()), e);
    }
  }

  /** Returns the bound that selects exactly the epoch integers on one side of {@code instant}. */
  public StoredBound convertBound(
      String pointer, Instant instant, boolean isLower, boolean inclusive) {
    Object value = convertValue(pointer, instant);
    // If the mapper truncates the instant, rows with the truncated value are earlier than it.
    boolean isTruncated = value.equals(convertValue(pointer, instant.minusNanos(1)));
    return new StoredBound(value, isTruncated ? !isLower : inclusive);
  }

  /** Returns the declared class of the values at {@code pointer}, or {@code Object}. */
  Class<?> findValueClass(String pointer) {
    return membersByPointer
        .computeIfAbsent(pointer, this::resolvePointer)
        .<Class<?>>map(member -> member.property().valueClass())
        .orElse(Object.class);
  }

  private byte[] writeMember(String pointer, Object value) throws IOException {
    Member member = membersByPointer.computeIfAbsent(pointer, this::resolvePointer).orElse(null);
    return member != null && member.property().valueClass().isInstance(value)
        ? binding.writeProperty(member.owner(), member.property().name(), value)
        : binding.writeValue(value, Inclusion.CONFIGURED);
  }

  /** Returns the last property on the path. Other segments are map keys and array indexes. */
  private Optional<Member> resolvePointer(String pointer) {
    Property root =
        new Property("", List.of(), rootClass, rootClass, List.of(), null, false, null, "", false);
    Member member = null;
    for (String segment : IndexedPaths.splitPointer(pointer)) {
      Property parent = member == null ? root : member.property();
      member = findMember(parent, segment, new HashSet<>()).orElse(member);
    }
    return Optional.ofNullable(member);
  }

  /** Searches the class of {@code parent}, its subtypes, and their unwrapped members. */
  private Optional<Member> findMember(Property parent, String name, Set<Property> visited) {
    Class<?> type = parent.valueClass();
    List<Class<?>> owners =
        Stream.of(
                List.<Class<?>>of(type),
                catalog.getDescription(type).relatedClasses(),
                parent.referencedClasses())
            .flatMap(List::stream)
            .filter(type::isAssignableFrom)
            .distinct()
            .toList();
    for (Class<?> owner : owners) {
      Type ownerType = owner == type ? parent.valueType() : owner;
      ClassDescription description = catalog.getDescription(owner, ownerType);
      Property property = description.findProperty(name);
      if (property != null && property.toUnwrappedName() == null) {
        return Optional.of(new Member(owner, property));
      }
      for (Property candidate : description.properties()) {
        String innerName = candidate.findUnwrappedName(name);
        if (innerName != null && visited.add(candidate)) {
          Optional<Member> member = findMember(candidate, innerName, visited);
          if (member.isPresent()) {
            return member;
          }
        }
      }
    }
    return Optional.empty();
  }
}
