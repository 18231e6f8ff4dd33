package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.SequencedCollection;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the value of one put with the value that its row decodes to, field by field. It does not
 * rely on the application's getters or {@code equals}, which may hide a field. Collections compare
 * by content, whatever their classes. See journal/typed-round-trip.md.
 */
@SuppressWarnings("ReferenceEquality") // Identity detects cycles and shared objects.
final class ValueComparison {
  /** The depth to which {@link #computeHash} descends, which also ends cycles. */
  private static final int MAX_HASH_DEPTH = 4;

  /**
   * The first value that differs.
   *
   * @param path the field names, map keys and list indexes that lead to it
   */
  record Difference(String path, String problem) {
    Difference prependSegment(@Nullable Object segment) {
      return new Difference("/" + segment + path, problem);
    }

    IOException toException() {
      return new IOException((path.isEmpty() ? "the value " : "field " + path + " ") + problem);
    }
  }

  private static final Difference OTHER_VALUE =
      new Difference(
          "",
          "would read back with another value; give it a getter and a setter or creator parameter that keep its value, or mark it transient or @JsonIgnore if it need not be stored");

  private static final Difference OTHER_COMPARATOR =
      new Difference(
          "",
          "would read back without its comparator, which decides its order and what it contains; apply the comparator in the setter or constructor, or put a collection without one");

  private static final Difference OTHER_ORDER =
      new Difference(
          "",
          "would read back in another order; declare it as LinkedHashSet, or put a set without an order, such as Set.copyOf");

  private static final Difference LOST_DEFAULTS =
      new Difference(
          "", "would read back without its default properties; copy them into it before the put");

  private static final Difference UNEQUAL_KEY =
      new Difference(
          "",
          "has a key or set element with a value that would read back as another class or in another zone, so that a lookup would miss it; declare that value's class, convert it before the put, or use a List");

  private interface ElementComparison {
    @Nullable Difference compareElements(@Nullable Object expected, @Nullable Object actual)
        throws IOException;
  }

  private record IdentityPair(Object expected, Object actual) {
    @Override
    public boolean equals(Object other) {
      return other instanceof IdentityPair pair
          && pair.expected == expected
          && pair.actual == actual;
    }

    @Override
    public int hashCode() {
      return 31 * System.identityHashCode(expected) + System.identityHashCode(actual);
    }
  }

  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;

  /** The pairs that are equal or still being compared. A failed trial removes its own. */
  private final Set<IdentityPair> assumedPairs = new HashSet<>();

  private final List<IdentityPair> assumptionOrder = new ArrayList<>();

  /** The fields that {@code @JsonIgnoreProperties} on the enclosing field excludes. */
  private List<String> ignoredFieldNames = List.of();

  private long comparisonCount;

  /** The compared values that may read back in a form that {@code equals} distinguishes. */
  private long conversionCount;

  private boolean hasErasedClass;

  ValueComparison(JsonBinding<?> binding, ClassCatalog catalog) {
    this.binding = binding;
    this.catalog = catalog;
  }

  /**
   * Returns null if {@code actual}, the decoded value, has all the state of {@code expected}.
   *
   * @throws IOException if {@code expected} contains an instance of a class that can only read
   */
  static @Nullable Difference findDifference(
      Object expected, Object actual, JsonBinding<?> binding, ClassCatalog catalog)
      throws IOException {
    return new ValueComparison(binding, catalog).compareValues(expected, actual);
  }

  /**
   * Returns whether an instance of an application's class has read back as its JSON, such as a map.
   * The decoded value then lacks the members that the mapper omits.
   */
  boolean hasErasedClass() {
    return hasErasedClass;
  }

  @Nullable Difference compareValues(@Nullable Object expectedValue, @Nullable Object actualValue)
      throws IOException {
    comparisonCount++;
    if (expectedValue == actualValue
        || (expectedValue != null
            && JdkValues.isCommonScalar(expectedValue)
            && expectedValue.equals(actualValue))) {
      return null;
    }
    Object expected = unwrapValue(expectedValue);
    Object actual = unwrapValue(actualValue);
    if (expected == null || actual == null) {
      return expected == actual ? null : OTHER_VALUE;
    }
    return switch (expected) {
      case Map<?, ?> map when actual instanceof Map<?, ?> other -> compareMaps(map, other);
      case Collection<?> collection when actual instanceof Collection<?> other ->
          compareCollections(collection, other);
      case Map.Entry<?, ?> entry when actual instanceof Map.Entry<?, ?> other ->
          compareEntries(entry, other);
      case Enum<?> _ when actual instanceof Enum -> expected == actual ? null : OTHER_VALUE;
      default -> compareObjects(expected, actual);
    };
  }

  /** Returns a tree as maps and lists, an array as a list, and the content of a reference. */
  private @Nullable Object unwrapValue(@Nullable Object value) throws IOException {
    Object content = JdkValues.unwrapReference(value);
    if (content == null || content instanceof byte[] || content instanceof char[]) {
      return content;
    }
    if (content.getClass().isArray()) {
      return IntStream.range(0, Array.getLength(content))
          .mapToObj(index -> Array.get(content, index))
          .toList();
    }
    return binding.isTree(content)
        ? convertTree(JsonText.parseTree(binding.writeValue(content, Inclusion.CONFIGURED)))
        : content;
  }

  /** The mapper's own conversion could round a number in the same way as its read of the row. */
  private static @Nullable Object convertTree(JsonTree tree) {
    return switch (tree) {
      case JsonTree.Scalar scalar when scalar.isString() -> scalar.text();
      case JsonTree.Scalar scalar when scalar.isNumber() -> new BigDecimal(scalar.text());
      case JsonTree.Scalar scalar ->
          scalar.isNullOrAbsent() ? null : Boolean.valueOf(scalar.text());
      case JsonTree.ArrayTree array ->
          array.elements().stream().map(ValueComparison::convertTree).toList();
      case JsonTree.ObjectTree object -> {
        Map<String, @Nullable Object> members = new HashMap<>();
        object.members().forEach((name, member) -> members.put(name, convertTree(member)));
        yield members;
      }
    };
  }

  private @Nullable Difference compareObjects(Object expected, Object actual) throws IOException {
    Class<?> type = expected.getClass();
    boolean isJdkValue = !ClassCatalog.isApplicationClass(type);
    if (type != actual.getClass() || (JdkValues.isTime(expected) && !expected.equals(actual))) {
      conversionCount++;
    }
    if (isJdkValue && JdkValues.isEquivalent(expected, actual)) {
      return null;
    }
    if (JdkValues.isTime(expected) && JdkValues.isTime(actual) && isJdkValue) {
      return new Difference(
          "",
          "would read back as another time or in another zone; truncate it and convert it to the mapper's zone before the put, or use a format that keeps both: disable WRITE_DATES_AS_TIMESTAMPS and ADJUST_DATES_TO_CONTEXT_TIME_ZONE, and enable WRITE_DATES_WITH_ZONE_ID");
    }
    if (type == actual.getClass()) {
      return isJdkValue ? OTHER_VALUE : compareInstances(expected, actual);
    }
    if (JdkValues.isUntyped(actual)) {
      return compareUntyped(expected, actual);
    }
    return new Difference(
        "",
        "is a %s, but would read back as a %s; declare that class, or list it in @JsonSubTypes under a @JsonTypeInfo"
            .formatted(type.getName(), actual.getClass().getName()));
  }

  /** Where the declared type is {@code Object}, a read gives the JSON itself, such as a map. */
  private @Nullable Difference compareUntyped(Object expected, Object actual) throws IOException {
    if (!ClassCatalog.isApplicationClass(expected.getClass())) {
      Object json = convertValue(expected, Object.class);
      boolean isEqual =
          actual instanceof String
              ? actual.equals(String.valueOf(json))
              : !JdkValues.isUntyped(expected) && compareValues(json, actual) == null;
      return isEqual ? null : OTHER_VALUE;
    }
    hasErasedClass = true;
    Class<?> type =
        expected instanceof Enum<?> constant ? constant.getDeclaringClass() : expected.getClass();
    Object decoded;
    try {
      decoded = convertValue(actual, type);
    } catch (IOException _) {
      decoded = null;
    }
    return type.isInstance(decoded)
        ? compareValues(expected, decoded)
        : new Difference(
            "",
            "is a %s, which the mapper cannot decode from its JSON; give the class a creator, or put a Map"
                .formatted(type.getName()));
  }

  private @Nullable Object convertValue(Object value, Class<?> type) throws IOException {
    return binding.readValue(binding.writeValue(value, Inclusion.CONFIGURED), type);
  }

  private @Nullable Difference compareInstances(Object expected, Object actual) throws IOException {
    Difference difference = compareFields(expected, actual);
    Class<?> closedClass = catalog.getLayout(expected.getClass()).closedClass;
    return difference != null
            || closedClass == Object.class
            || JdkValues.isEquivalent(expected, actual)
        ? difference
        : new Difference(
            "",
            "has fields of %s that cannot be opened, and does not equal its decoded value; open that package to Jackson, or implement equals"
                .formatted(closedClass.getName()));
  }

  private @Nullable Difference compareFields(Object expected, Object actual) throws IOException {
    ClassLayout layout = catalog.getLayout(expected.getClass());
    String problem = layout.findWriteProblem();
    if (problem != null) {
      throw new IOException(problem);
    }
    IdentityPair pair = new IdentityPair(expected, actual);
    if (!assumedPairs.add(pair)) {
      return null;
    }
    assumptionOrder.add(pair);
    List<String> ignoredNames = ignoredFieldNames;
    try {
      for (Field field : layout.comparedFields) {
        if (ignoredNames.contains(field.getName())) {
          continue;
        }
        ignoredFieldNames = findIgnoredNames(field);
        Difference difference = compareValues(readField(field, expected), readField(field, actual));
        if (difference != null && !isNullReadAsEmpty(layout, field, expected, actual)) {
          return difference.prependSegment(field.getName());
        }
      }
      ignoredFieldNames = List.of();
      for (Map.Entry<String, Method> getter : layout.comparedGetters.entrySet()) {
        Difference difference =
            ignoredNames.contains(getter.getKey())
                ? null
                : compareValues(
                    callGetter(getter.getValue(), expected), callGetter(getter.getValue(), actual));
        if (difference != null) {
          return difference.prependSegment(getter.getKey());
        }
      }
      return null;
    } finally {
      ignoredFieldNames = ignoredNames;
    }
  }

  /** Returns whether the getter of {@code field} presents null as the decoded, empty collection. */
  private static boolean isNullReadAsEmpty(
      ClassLayout layout, Field field, Object expected, Object actual) throws IOException {
    Method getter = layout.getters.get(field);
    return getter != null
        && readField(field, expected) == null
        && isEmptyCollection(readField(field, actual))
        && isEmptyCollection(callGetter(getter, expected));
  }

  private static boolean isEmptyCollection(@Nullable Object value) {
    return (value instanceof Collection<?> collection && collection.isEmpty())
        || (value instanceof Map<?, ?> map && map.isEmpty());
  }

  private static List<String> findIgnoredNames(Field field) {
    JsonIgnoreProperties ignored = field.getAnnotation(JsonIgnoreProperties.class);
    return ignored == null || ignored.allowGetters() || ignored.allowSetters()
        ? List.of()
        : List.of(ignored.value());
  }

  private @Nullable Difference compareMaps(Map<?, ?> expected, Map<?, ?> actual)
      throws IOException {
    if (!hasSameComparator(expected.keySet(), actual.keySet())) {
      return OTHER_COMPARATOR;
    }
    if (expected instanceof Properties properties
        && !properties.stringPropertyNames().stream()
            .allMatch(name -> properties.get(name) instanceof String)) {
      return LOST_DEFAULTS;
    }
    Difference difference =
        compareUnordered(expected.entrySet(), actual.entrySet(), this::compareValues);
    return difference != null ? difference : compareCollectionFields(expected, actual);
  }

  private @Nullable Difference compareEntries(Map.Entry<?, ?> expected, Map.Entry<?, ?> actual)
      throws IOException {
    Difference difference = compareKeys(expected.getKey(), actual.getKey());
    if (difference == null) {
      difference = compareValues(expected.getValue(), actual.getValue());
    }
    return difference == null ? null : difference.prependSegment(expected.getKey());
  }

  /** A map key or set element must not read back as its JSON, because a lookup would miss it. */
  private @Nullable Difference compareKeys(@Nullable Object expected, @Nullable Object actual)
      throws IOException {
    if (expected == null || actual == null) {
      return compareValues(expected, actual);
    }
    if (!JdkValues.isUntyped(actual) || JdkValues.hasSameUntypedClass(expected, actual)) {
      long initialConversionCount = conversionCount;
      Difference difference = compareValues(expected, actual);
      // No lookup finds a decoded key that is compared by identity, whatever it contains.
      boolean isMissed =
          difference == null
              && conversionCount > initialConversionCount
              && !expected.equals(actual)
              && expected.hashCode() != System.identityHashCode(expected);
      return isMissed ? UNEQUAL_KEY : difference;
    }
    return new Difference(
        "",
        "has a key or set element of class %s, which would read back as a %s, so that a lookup would miss it; declare its class instead of Object, or convert it to a String"
            .formatted(expected.getClass().getName(), actual.getClass().getName()));
  }

  private @Nullable Difference compareCollections(Collection<?> expected, Collection<?> actual)
      throws IOException {
    if (expected instanceof Set && !hasSameComparator(expected, actual)) {
      return OTHER_COMPARATOR;
    }
    if (isPriorityQueue(expected) && !haveSamePriorities(expected, actual)) {
      return OTHER_COMPARATOR;
    }
    if (expected instanceof Set != actual instanceof Set) {
      conversionCount++;
    }
    Difference difference =
        isOrdered(expected) && isOrdered(actual)
            ? compareOrdered(expected, actual)
            : compareUnordered(
                expected, actual, actual instanceof Set ? this::compareKeys : this::compareValues);
    if (difference == null
        && expected instanceof SequencedSet
        && !(actual instanceof SequencedCollection)
        && compareOrdered(expected, actual) != null) {
      return OTHER_ORDER;
    }
    return difference != null ? difference : compareCollectionFields(expected, actual);
  }

  /** Comparators seldom implement {@code equals}, so only their classes are compared. */
  private static boolean hasSameComparator(Collection<?> expected, Collection<?> actual) {
    Class<?> comparatorClass = JdkValues.findComparatorClass(expected);
    return comparatorClass == null || comparatorClass == JdkValues.findComparatorClass(actual);
  }

  private static boolean isPriorityQueue(Collection<?> collection) {
    return collection instanceof PriorityQueue || collection instanceof PriorityBlockingQueue;
  }

  private static boolean haveSamePriorities(Collection<?> expected, Collection<?> actual) {
    return isPriorityQueue(actual)
        && JdkValues.findComparatorClass(expected) == JdkValues.findComparatorClass(actual);
  }

  private static boolean isOrdered(Collection<?> collection) {
    return collection instanceof SequencedCollection && !(collection instanceof Set);
  }

  /**
   * Compares the fields of the application's own collection class. If the row decodes to another
   * class, they are lost. That matters only in a subclass of a class such as {@code ArrayList},
   * where they cannot be the implementation of the content.
   */
  private @Nullable Difference compareCollectionFields(Object expected, Object actual)
      throws IOException {
    if (!ClassCatalog.isApplicationClass(expected.getClass())) {
      return null;
    }
    if (expected.getClass() == actual.getClass()) {
      return compareFields(expected, actual);
    }
    ClassLayout layout = catalog.getLayout(expected.getClass());
    return layout.comparedFields.isEmpty()
            || layout.closedClass == Object.class
            || Modifier.isAbstract(layout.closedClass.getModifiers())
        ? null
        : OTHER_VALUE.prependSegment(layout.comparedFields.getFirst().getName());
  }

  private @Nullable Difference compareOrdered(Collection<?> expected, Collection<?> actual)
      throws IOException {
    if (expected.size() != actual.size()) {
      return OTHER_VALUE;
    }
    Iterator<?> actualElements = actual.iterator();
    int index = 0;
    for (Object element : expected) {
      Difference difference = compareValues(element, actualElements.next());
      if (difference != null) {
        return difference.prependSegment(index);
      }
      index++;
    }
    return null;
  }

  /** Pairs the elements with equal hashes first, and then all that remain. */
  private @Nullable Difference compareUnordered(
      Collection<?> expected, Collection<?> actual, ElementComparison comparison)
      throws IOException {
    if (expected.size() != actual.size()) {
      return OTHER_VALUE;
    }
    List<@Nullable Object> candidates = new ArrayList<>(actual);
    Map<Integer, Deque<Integer>> indexesByHash = new HashMap<>();
    for (int index = 0; index < candidates.size(); index++) {
      indexesByHash
          .computeIfAbsent(computeHash(candidates.get(index), 0), _ -> new ArrayDeque<>(1))
          .add(index);
    }
    List<@Nullable Object> unpairedElements = new ArrayList<>();
    for (Object element : expected) {
      Deque<Integer> indexes = indexesByHash.get(computeHash(element, 0));
      if (indexes == null
          || removeEqualCandidate(element, indexes, candidates, comparison) != null) {
        unpairedElements.add(element);
      }
    }
    if (unpairedElements.isEmpty()) {
      return null;
    }
    Deque<Integer> remainingIndexes =
        new ArrayDeque<>(indexesByHash.values().stream().flatMap(Deque::stream).sorted().toList());
    for (Object element : unpairedElements) {
      Difference difference =
          removeEqualCandidate(element, remainingIndexes, candidates, comparison);
      if (difference != null) {
        return difference;
      }
    }
    return null;
  }

  /**
   * Removes from {@code indexes} that of a candidate that equals {@code element}, and returns null.
   * Otherwise returns the difference from the candidate with which it agrees in the most values.
   */
  private @Nullable Difference removeEqualCandidate(
      @Nullable Object element,
      Deque<Integer> indexes,
      List<@Nullable Object> candidates,
      ElementComparison comparison)
      throws IOException {
    Difference closestDifference = OTHER_VALUE;
    long maxComparisonCount = -1;
    for (Iterator<Integer> iterator = indexes.iterator(); iterator.hasNext(); ) {
      int assumptionCount = assumptionOrder.size();
      long initialComparisonCount = comparisonCount;
      Difference difference = comparison.compareElements(element, candidates.get(iterator.next()));
      if (difference == null) {
        iterator.remove();
        return null;
      }
      while (assumptionOrder.size() > assumptionCount) {
        assumedPairs.remove(assumptionOrder.removeLast());
      }
      if (comparisonCount - initialComparisonCount > maxComparisonCount) {
        maxComparisonCount = comparisonCount - initialComparisonCount;
        closestDifference = difference;
      }
    }
    return closestDifference;
  }

  /** Returns a hash that is usually equal for equal values. It only saves comparisons. */
  private int computeHash(@Nullable Object wrappedValue, int depth) {
    if (wrappedValue instanceof String || wrappedValue instanceof UUID) {
      return wrappedValue.hashCode();
    }
    Object value = JdkValues.unwrapReference(wrappedValue);
    if (value == null || depth > MAX_HASH_DEPTH) {
      return 0;
    }
    return switch (value) {
      case Enum<?> constant -> constant.name().hashCode();
      case Map.Entry<?, ?> entry ->
          depth == 0
              ? computeHash(entry.getKey(), depth + 1)
              : computeHash(entry.getKey(), depth) ^ computeHash(entry.getValue(), depth);
      case Map<?, ?> map -> computeHash(map.entrySet(), depth);
      case Collection<?> collection ->
          collection.stream().mapToInt(element -> computeHash(element, depth + 1)).sum();
      case Object _ when !ClassCatalog.isApplicationClass(value.getClass()) ->
          JdkValues.computeHash(value);
      default -> {
        int hash = 0;
        for (Field field : catalog.getLayout(value.getClass()).comparedFields) {
          hash = 31 * hash + computeHash(readField(field, value), depth + 1);
        }
        yield hash;
      }
    };
  }

  private static @Nullable Object callGetter(Method getter, Object owner) throws IOException {
    try {
      return getter.invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new IOException(getter + " has failed", e);
    }
  }

  private static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field + " was opened", e);
    }
  }
}
