package io.revmirror.client.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.client.internal.codec.PointerTypes.Declaration;
import io.revmirror.client.internal.codec.PointerTypes.Step;
import io.revmirror.client.internal.codec.PointerTypes.Target;
import io.revmirror.client.internal.codec.decoder.TypeDescription;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.io.IOException;
import java.lang.reflect.Type;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Converts the values of an index query to the JSON scalars that a table's mapper stores. */
public final class QueryValues {
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  /** The largest magnitude of epoch seconds whose milliseconds fit in a {@code long}. */
  private static final long MAX_MILLIS_SECONDS = Long.MAX_VALUE / 1000 - 1;

  /** A member at a pointer. {@code valueClass} is the class of its innermost values. */
  private record Leaf(Declaration declaration, Class<?> valueClass) {}

  private record ResolvedPointer(List<Leaf> leaves, PointerTypes types) {}

  /**
   * A bound of an index range, whose value is a {@code String}, {@code Long} or {@code Boolean}.
   */
  public record StoredBound(Object value, boolean inclusive) {}

  private final Class<?> rootClass;
  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;
  private final Map<String, ResolvedPointer> resolvedPointers = new ConcurrentHashMap<>();

  QueryValues(Class<?> rootClass, JsonBinding<?> binding, ClassCatalog catalog) {
    this.rootClass = rootClass;
    this.binding = binding;
    this.catalog = catalog;
  }

  /**
   * Returns {@code value} as stored at {@code pointer}: a String, Long or Boolean.
   *
   * @throws IllegalArgumentException unless every row is known to store it in that one way
   */
  public Object convertValue(String pointer, Object value) {
    try {
      Set<JsonTree> encodings = encodeValue(resolvePointer(pointer), value);
      if (encodings.size() > 1) {
        throw new IOException("the subtypes of the table's class write it differently");
      }
      JsonTree encoding = encodings.iterator().next();
      return switch (encoding) {
        case Scalar scalar when scalar.isString() -> scalar.text();
        case Scalar scalar when INTEGER.matcher(scalar.text()).matches() ->
            Long.valueOf(scalar.text());
        case Scalar scalar when !scalar.isNumber() && !scalar.isNullOrAbsent() ->
            Boolean.valueOf(scalar.text());
        default ->
            throw new IllegalArgumentException(
                "the mapper writes %s at %s as %s, but an index needs a string, integer or boolean"
                    .formatted(value, pointer, new String(JsonText.writeTree(encoding), UTF_8)));
      };
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot encode %s at %s: %s; query with each stored string or number instead"
              .formatted(value, pointer, e.getMessage()),
          e);
    }
  }

  /** Returns the bound that selects exactly the epoch integers on one side of {@code instant}. */
  public StoredBound convertBound(
      String pointer, Instant instant, boolean isLower, boolean inclusive) {
    try {
      Object value = convertValue(pointer, instant);
      // If the mapper truncates the instant, rows with the truncated value are earlier than it.
      boolean isTruncated =
          !instant.equals(Instant.MIN)
              && value.equals(convertValue(pointer, instant.minusNanos(1)));
      return new StoredBound(value, isTruncated ? !isLower : inclusive);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      if (Math.abs(instant.getEpochSecond()) <= MAX_MILLIS_SECONDS
          || !(convertValue(pointer, Instant.EPOCH) instanceof Long)) {
        throw e;
      }
      // The instant overflows the member's unit, so it is beyond every stored one.
      boolean isLate = instant.isAfter(Instant.EPOCH);
      return new StoredBound(isLate ? Long.MAX_VALUE : Long.MIN_VALUE, isLate != isLower);
    }
  }

  /** Returns the declared class of the values at {@code pointer}, or {@code Object}. */
  Class<?> findValueClass(String pointer) {
    List<Class<?>> classes =
        resolvePointer(pointer).leaves().stream()
            .<Class<?>>map(Leaf::valueClass)
            .distinct()
            .toList();
    return classes.size() == 1 ? classes.getFirst() : Object.class;
  }

  /** Returns the encodings by all members that can hold {@code value}, or else the mapper's own. */
  private Set<JsonTree> encodeValue(ResolvedPointer pointer, Object value) throws IOException {
    Class<?> openClass = pointer.types().getOpenClass();
    if (openClass != null) {
      throw new IOException(
          openClass == Object.class
              ? "it is below a value that is declared as Object, whose class may write it differently"
              : "%s is neither sealed nor lists its subtypes in @JsonSubTypes"
                  .formatted(openClass.getName()));
    }
    for (Step step : pointer.types().getSteps()) {
      // This fails if a custom serializer writes the enclosing object.
      binding.writeProperty(step.owner(), step.name(), true);
    }
    Set<JsonTree> encodings = new HashSet<>();
    for (Leaf leaf : pointer.leaves()) {
      checkWrappers(leaf.declaration().member().type(), new HashSet<>());
      Object memberValue =
          value instanceof Instant instant ? convertTime(instant, leaf.valueClass()) : value;
      if (leaf.valueClass().isInstance(memberValue)) {
        Declaration declaration = leaf.declaration();
        encodings.add(
            JsonText.parseTree(
                binding.writeProperty(
                    declaration.owner(), declaration.member().name(), memberValue)));
      }
    }
    if (encodings.isEmpty()) {
      JsonTree encoding = JsonText.parseTree(binding.writeValue(value, Inclusion.CONFIGURED));
      encodings.addAll(binding.hasRootName() ? encoding.members().values() : List.of(encoding));
    }
    return encodings;
  }

  /** Fails if a class in {@code type} gives its {@code JsonValue} a serializer or a format. */
  private void checkWrappers(Type type, Set<String> visitedNames) throws IOException {
    if (!visitedNames.add(type.getTypeName())) {
      return;
    }
    switch (catalog.describeType(type)) {
      case WrapperType wrapper -> {
        if (binding.hasCustomJsonValue(type)) {
          throw new IOException("a @JsonValue has its own serializer or format");
        }
        checkWrappers(wrapper.contentType(), visitedNames);
      }
      case TypeDescription.MapType map -> checkWrappers(map.valueType(), visitedNames);
      default -> {}
    }
  }

  /** A mapper may write an {@code Instant} in seconds, and another class in milliseconds. */
  private static Object convertTime(Instant instant, Class<?> memberClass) {
    if (memberClass == Date.class) {
      return Date.from(instant);
    }
    if (Date.class.isAssignableFrom(memberClass)) {
      // The classes of java.sql are not named, because the module may be absent.
      try {
        return memberClass.getConstructor(long.class).newInstance(instant.toEpochMilli());
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(
            "cannot convert %s to %s".formatted(instant, memberClass.getName()), e);
      }
    }
    if (Calendar.class.isAssignableFrom(memberClass)) {
      return GregorianCalendar.from(instant.atZone(ZoneOffset.UTC));
    }
    if (memberClass == OffsetDateTime.class) {
      return instant.atOffset(ZoneOffset.UTC);
    }
    return memberClass == ZonedDateTime.class ? instant.atZone(ZoneOffset.UTC) : instant;
  }

  private ResolvedPointer resolvePointer(String pointer) {
    return resolvedPointers.computeIfAbsent(
        pointer,
        _ -> {
          PointerTypes types = PointerTypes.resolvePointer(rootClass, pointer, binding, catalog);
          List<Leaf> leaves = new ArrayList<>();
          for (Target target : types.getTargets()) {
            if (target.declaration() != null) {
              leaves.add(new Leaf(target.declaration(), findInnermostClass(target.type())));
            }
          }
          return new ResolvedPointer(leaves, types);
        });
  }

  private Class<?> findInnermostClass(Type type) {
    Set<String> visitedNames = new HashSet<>();
    TypeDescription description = catalog.describeType(type);
    while (description instanceof WrapperType wrapper
        && visitedNames.add(wrapper.contentType().getTypeName())) {
      description = catalog.describeType(wrapper.contentType());
    }
    return switch (description) {
      case ScalarType scalar -> scalar.rawClass();
      case BeanType bean -> bean.rawClass();
      default -> Void.class;
    };
  }
}
