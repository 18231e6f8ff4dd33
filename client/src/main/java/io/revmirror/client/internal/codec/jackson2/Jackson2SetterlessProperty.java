package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyMetadata;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.revmirror.client.internal.codec.jackson2.Jackson2BufferingDeserializer.BufferedObject;
import io.revmirror.client.internal.codec.jackson2.Jackson2StoredValues.MemberValues;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds a stored collection or map to its getter's result, unless the result equals it already or
 * belongs to another stored member. Fails if the result belongs to a member that the row lacks.
 */
final class Jackson2SetterlessProperty extends SettableBeanProperty.Delegating {
  private static final long serialVersionUID = 1L;

  private final transient Jackson2StoredValues storedValues;

  /** Whether the owner is a record that has no field but those that its creator sets. */
  private final boolean isCompleteRecord;

  Jackson2SetterlessProperty(
      SettableBeanProperty delegate, Jackson2StoredValues storedValues, boolean isCompleteRecord) {
    super(delegate);
    this.storedValues = storedValues;
    this.isCompleteRecord = isCompleteRecord;
  }

  @Override
  protected SettableBeanProperty withDelegate(SettableBeanProperty property) {
    return new Jackson2SetterlessProperty(property, storedValues, isCompleteRecord);
  }

  @Override
  public boolean isMerging() {
    return true;
  }

  /** With merge information, Jackson would replace this property by one that calls no delegate. */
  @Override
  public PropertyMetadata getMetadata() {
    return super.getMetadata().withMergeInfo(null);
  }

  @Override
  public Object deserializeSetAndReturn(
      JsonParser parser, DeserializationContext context, Object bean) throws IOException {
    deserializeAndSet(parser, context, bean);
    return bean;
  }

  @Override
  public void deserializeAndSet(JsonParser parser, DeserializationContext context, Object bean)
      throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return;
    }
    TokenBuffer member = Jackson2BufferingDeserializer.bufferValue(parser, context);
    BufferedObject object = Jackson2BufferingDeserializer.findObject(context, bean);
    Object result = tryGetResult(bean);
    MemberValues values = collectMemberValues(bean, object);
    // The getter may depend on members that are stored after this one.
    if (object != null
        && (result == null || getAbsentSizes(result, values).findAny().isPresent())) {
      object
          .deferredActions()
          .add(
              () -> {
                try {
                  decodeMember(
                      member, collectMemberValues(bean, object), context, bean, tryGetResult(bean));
                } catch (IOException | RuntimeException e) {
                  throw JsonMappingException.wrapWithPath(e, bean, getName());
                }
              });
      return;
    }
    try {
      decodeMember(member, values, context, bean, result);
    } catch (IOException | RuntimeException e) {
      if (object == null || !isUpdateUnsupported(e, result)) {
        throw e;
      }
      // A second decoding would take exponential time in a recursive class.
      object
          .deferredActions()
          .add(
              () -> {
                if (!storedValues.hasStoredElements(
                    bean, getMember(), tryGetResult(bean), member)) {
                  throw JsonMappingException.wrapWithPath(e, bean, getName());
                }
              });
    }
  }

  private @Nullable Object tryGetResult(Object bean) {
    return Jackson2StoredValues.tryGetValue(getMember(), bean);
  }

  private MemberValues collectMemberValues(Object bean, @Nullable BufferedObject object)
      throws IOException {
    return object == null
        ? new MemberValues(Set.of(), Set.of())
        : storedValues.collectMemberValues(bean, object.tokens());
  }

  /** Returns the sizes of the absent members among {@code result} and its nested map values. */
  @SuppressWarnings("CollectionUndefinedEquality") // The set compares identities.
  private static IntStream getAbsentSizes(@Nullable Object result, MemberValues values) {
    if (result instanceof Map<?, ?> map && !values.absent().isEmpty()) {
      return IntStream.concat(
          values.absent().contains(map) ? IntStream.of(map.size()) : IntStream.empty(),
          map.values().stream().flatMapToInt(value -> getAbsentSizes(value, values)));
    }
    return result instanceof Collection<?> collection && values.absent().contains(collection)
        ? IntStream.of(collection.size())
        : IntStream.empty();
  }

  private void decodeMember(
      TokenBuffer member,
      MemberValues values,
      DeserializationContext context,
      Object bean,
      @Nullable Object result)
      throws IOException {
    Set<Object> decodedValues = values.decoded();
    if ((result != null && decodedValues.contains(result))
        || storedValues.hasStoredElements(bean, getMember(), result, member)) {
      return;
    }
    TokenBuffer remainder = member;
    if (result instanceof Map<?, ?> map && !map.isEmpty()) {
      JsonParser parser = member.asParserOnFirstToken();
      remainder = context.bufferForInputBuffering(parser);
      copyUndecodedEntries(parser, result, decodedValues, remainder);
    }
    int absentElementCount = getAbsentSizes(result, values).sum();
    try {
      delegate.deserializeAndSet(
          Jackson2BufferingDeserializer.createParser(remainder), context, bean);
    } catch (IOException | RuntimeException e) {
      if (!isCompleteRecord
          || !isUpdateUnsupported(e, result)
          || storedValues.hasUndecodedState(bean)) {
        throw e;
      }
    }
    // Another writer may have removed these elements, or may know only the getter's name.
    if (getAbsentSizes(result, values).sum() != absentElementCount) {
      throw JsonMappingException.from(
          context,
          "member '%s' may be outdated: its getter returns the collection of a member that was not found in the row; declare the getter READ_ONLY or add a setter"
              .formatted(getName()));
    }
  }

  /** Omits the map entries, at any depth, whose value in {@code result} is a decoded value. */
  private void copyUndecodedEntries(
      JsonParser parser, @Nullable Object result, Set<Object> decodedValues, TokenBuffer output)
      throws IOException {
    if (!(result instanceof Map<?, ?> map && parser.hasToken(JsonToken.START_OBJECT))) {
      output.copyCurrentStructure(parser);
      return;
    }
    Map<String, Object> valuesByName = new HashMap<>();
    map.forEach(
        (key, value) -> {
          var names = storedValues.getKeyNames(key);
          valuesByName.put(names.getFirst(), value);
          valuesByName.putIfAbsent(names.getLast(), value);
        });
    output.writeStartObject();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      Object value = valuesByName.get(name);
      if (value != null && decodedValues.contains(value)) {
        parser.skipChildren();
      } else {
        output.writeFieldName(name);
        copyUndecodedEntries(parser, value, decodedValues, output);
      }
    }
    output.writeEndObject();
  }

  /** Returns whether {@code result} is unmodifiable, or is a map with an immutable value. */
  private static boolean isUpdateUnsupported(Exception failure, @Nullable Object result) {
    return failure instanceof UnsupportedOperationException
        || failure.getCause() instanceof UnsupportedOperationException
        || (failure instanceof InvalidDefinitionException
            && result instanceof Map<?, ?> map
            && !map.isEmpty());
  }
}
