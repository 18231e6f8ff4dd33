package io.revmirror.client.internal.codec.decoder;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.codec.decoder.ObjectCheck.MemberCheck;
import io.revmirror.client.internal.codec.decoder.ScalarChecks.TextWriter;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Fails a row that the mapper has decoded by a guess, or from a known encoding that a query would
 * miss. Thread-safe. See journal/typed-encodings.md.
 */
public final class EncodingVerifier {
  /** Encodes {@code value} with the annotations of property {@code name} of {@code owner}. */
  @FunctionalInterface
  public interface PropertyWriter {
    byte[] writeProperty(Class<?> owner, String name, Object value) throws IOException;
  }

  /** Describes its type when a row first has a value of it, because types may be recursive. */
  private final class LazyCheck implements EncodingCheck {
    private final Type type;
    private final @Nullable Member member;
    private final TextWriter writer;
    private volatile @Nullable EncodingCheck check;

    LazyCheck(Type type, @Nullable Member member, TextWriter writer) {
      this.type = type;
      this.member = member;
      this.writer = writer;
    }

    @Override
    public void checkValue(EncodingScan scan) throws IOException {
      getCheck().checkValue(scan);
    }

    @Override
    public void checkArray(EncodingScan scan) throws IOException {
      getCheck().checkArray(scan);
    }

    private EncodingCheck getCheck() throws IOException {
      EncodingCheck current = check;
      if (current == null) {
        current = createCheck(type, member, writer);
        check = current;
      }
      return current;
    }
  }

  /** A member of a stored object, perhaps that of an unwrapped part. */
  private record StoredMember(String name, List<String> aliases, Member member) {}

  private final MapperInspector mapper;
  private final PropertyWriter propertyWriter;
  private final EncodingCheck rootCheck;

  public EncodingVerifier(Class<?> type, MapperInspector mapper, PropertyWriter propertyWriter) {
    this.mapper = mapper;
    this.propertyWriter = propertyWriter;
    EncodingCheck check = new LazyCheck(type, null, this::writeText);
    this.rootCheck = mapper.hasRootName() ? createEntryCheck(EncodingCheck.NONE, check) : check;
  }

  /**
   * Verifies {@code json}, which the mapper has accepted.
   *
   * @param isIndexed tells whether an index reads the value at a path of member names
   * @throws IOException naming the member
   */
  public void verifyDocument(byte[] json, Predicate<List<String>> isIndexed) throws IOException {
    if (!scanDocument(json, isIndexed) && !scanDocument(toStandardJson(json), isIndexed)) {
      throw new IOException("the value is not standard JSON, so its members cannot be checked");
    }
  }

  /** Returns false if {@code json} has syntax that only a lenient mapper accepts. */
  private boolean scanDocument(byte[] json, Predicate<List<String>> isIndexed) throws IOException {
    JsonInput input = new JsonInput(json, /* declinesUnusualText= */ false);
    input.skipWhitespace();
    new EncodingScan(input, isIndexed).checkValue(rootCheck);
    return !input.isDeclined();
  }

  private byte[] toStandardJson(byte[] json) {
    try {
      return mapper
          .writeValue(mapper.readValue(Object.class, new String(json, UTF_8)))
          .getBytes(UTF_8);
    } catch (IOException | RuntimeException _) {
      return json;
    }
  }

  /** Only the application knows what its own deserializer reads, but queries use its serializer. */
  private EncodingCheck createCheck(Type type, @Nullable Member member, TextWriter writer)
      throws IOException {
    boolean isCustom =
        (member != null && member.isCustom())
            || StandardBindings.hasCustomDeserializer(mapper, type);
    TypeDescription description = mapper.describeType(type);
    if (isCustom) {
      return description instanceof ScalarType(Class<?> scalar)
          ? createScalarCheck(scalar, member, writer, /* isCustom= */ true)
          : EncodingCheck.NONE;
    }
    BeanType bean =
        switch (description) {
          case BeanType declared -> declared;
          case ScalarType(Class<?> scalar) -> BeanType.ofEmpty(scalar);
          default -> null;
        };
    EncodingCheck check;
    if (bean != null && isPolymorphic(bean, member)) {
      check =
          new SubtypeCheck(
              type,
              bean,
              member,
              mapper,
              (subtype, typeIdMember) ->
                  createConcreteCheck(
                      mapper.specializeType(type, subtype),
                      TimeChecks.isTime(subtype) ? member : null,
                      writer,
                      typeIdMember));
    } else {
      Type decodedType = description instanceof BeanType ? mapper.findDecodedType(type) : type;
      check = createConcreteCheck(decodedType, member, writer, null);
    }
    return switch (description) {
      case ScalarType(Class<?> scalar) when scalar == String.class || scalar == Object.class ->
          check;
      case ScalarType(Class<?> scalar) ->
          new EmptyValueCheck(
              methodType(scalar).wrap().returnType(), /* isScalar= */ true, mapper, check);
      default -> new EmptyValueCheck(type, /* isScalar= */ false, mapper, check);
    };
  }

  private boolean isPolymorphic(BeanType bean, @Nullable Member parent) {
    return bean.findTypeInfo(parent) != null
        || (mapper.hasDefaultTyping() && !Modifier.isFinal(bean.rawClass().getModifiers()));
  }

  /** Returns the check of a value whose class is exactly that of {@code type}. */
  private EncodingCheck createConcreteCheck(
      Type type, @Nullable Member member, TextWriter writer, @Nullable MemberCheck typeIdMember)
      throws IOException {
    return switch (mapper.describeType(type)) {
      case ScalarType(Class<?> scalar) when scalar == Void.class && typeIdMember != null ->
          createBeanCheck(BeanType.ofEmpty(scalar), typeIdMember);
      case ScalarType(Class<?> scalar) ->
          createScalarCheck(scalar, member, writer, /* isCustom= */ false);
      case WrapperType(Type content, _) when content.equals(type) -> EncodingCheck.NONE;
      case WrapperType(Type content, boolean isArray) -> {
        EncodingCheck check = new LazyCheck(content, member, writer);
        yield isArray ? new ArrayCheck(check, mapper.hasDefaultTyping()) : check;
      }
      case MapType map -> createMapCheck(map, member, writer);
      case BeanType bean -> createBeanCheck(bean, typeIdMember);
    };
  }

  private EncodingCheck createScalarCheck(
      Class<?> scalar, @Nullable Member member, TextWriter writer, boolean isCustom)
      throws IOException {
    if (scalar == UUID.class) {
      return ScalarChecks.createUuidCheck(writer, isCustom, mapper);
    }
    if (scalar.isEnum()) {
      return ScalarChecks.createEnumCheck(scalar, writer, mapper);
    }
    if (isCustom) {
      return EncodingCheck.NONE;
    }
    EncodingCheck timeCheck =
        TimeChecks.findCheck(scalar, member == null ? null : member.format(), mapper);
    return timeCheck != null
        ? timeCheck
        : ScalarChecks.createCoercionCheck(methodType(scalar).wrap().returnType());
  }

  private EncodingCheck createMapCheck(MapType map, @Nullable Member member, TextWriter writer)
      throws IOException {
    EncodingCheck keyCheck =
        switch (mapper.describeType(map.keyType())) {
          case ScalarType(Class<?> key) when key.isEnum() ->
              ScalarChecks.createEnumCheck(key, this::writeText, mapper);
          case ScalarType(Class<?> key) when key == UUID.class ->
              ScalarChecks.createUuidCheck(this::writeKey, /* isCustom= */ true, mapper);
          case ScalarType(Class<?> key) when key == Date.class || key == Calendar.class ->
              StandardBindings.isJacksonClass(mapper.findKeyDeserializer(key).getClass())
                      && (member == null || !member.isCustom())
                  ? requireNonNull(TimeChecks.findCheck(key, null, mapper))
                  : EncodingCheck.NONE;
          default -> EncodingCheck.NONE;
        };
    return createEntryCheck(keyCheck, new LazyCheck(map.valueType(), member, writer));
  }

  private static EncodingCheck createEntryCheck(EncodingCheck keyCheck, EncodingCheck valueCheck) {
    return scan -> {
      JsonInput input = scan.input;
      if (input.peekByte() != '{') {
        scan.skipValue();
        return;
      }
      for (boolean hasEntry = input.seekFirstItem('{', '}');
          hasEntry;
          hasEntry = input.seekNextItem('}')) {
        int keyStart = input.getPosition();
        keyCheck.checkValue(scan);
        input.setPosition(keyStart);
        scan.enterMember(input.readKey());
        scan.checkValue(valueCheck);
        scan.exitMember();
      }
    };
  }

  private EncodingCheck createBeanCheck(BeanType bean, @Nullable MemberCheck typeIdMember) {
    Map<String, MemberCheck> checks = new LinkedHashMap<>();
    for (StoredMember stored : listStoredMembers(bean, new HashSet<>())) {
      EncodingCheck check = createMemberCheck(stored.member());
      checks.putIfAbsent(stored.name(), new MemberCheck(stored.name(), stored.aliases(), check));
    }
    if (typeIdMember != null) {
      checks.put(typeIdMember.name(), typeIdMember);
    }
    Type otherType = bean.anySetterType();
    return new ObjectCheck(
        List.copyOf(checks.values()),
        otherType == null ? EncodingCheck.NONE : new LazyCheck(otherType, null, this::writeText),
        bean.ignoresCase(),
        bean.isArrayShaped());
  }

  /** Replaces each unwrapped member of {@code bean} by the members of its class. */
  private List<StoredMember> listStoredMembers(BeanType bean, Set<Class<?>> enclosingClasses) {
    List<StoredMember> members = new ArrayList<>();
    enclosingClasses.add(bean.rawClass());
    for (Member member : bean.members()) {
      UnaryOperator<String> toStoredName = member.toStoredName();
      if (toStoredName != null
          && !member.isCustom()
          && mapper.describeType(member.type()) instanceof BeanType part
          && !enclosingClasses.contains(part.rawClass())) {
        for (StoredMember inner : listStoredMembers(part, enclosingClasses)) {
          members.add(
              new StoredMember(
                  toStoredName.apply(inner.name()),
                  inner.aliases().stream().map(toStoredName).toList(),
                  inner.member()));
        }
      } else {
        members.add(new StoredMember(member.name(), member.aliases(), member));
      }
    }
    enclosingClasses.remove(bean.rawClass());
    return members;
  }

  private EncodingCheck createMemberCheck(Member member) {
    return new LazyCheck(
        member.type(),
        member,
        value -> {
          try {
            return toText(propertyWriter.writeProperty(member.owner(), member.name(), value));
          } catch (IOException | ClassCastException _) {
            // A serializer of the application writes an object that contains value.
            return writeText(value);
          }
        });
  }

  private String writeText(Object value) throws IOException {
    return toText(mapper.writeValue(value).getBytes(UTF_8));
  }

  private String writeKey(Object key) throws IOException {
    JsonInput input =
        new JsonInput(
            mapper.writeValue(Map.of(key, 1)).getBytes(UTF_8), /* declinesUnusualText= */ false);
    return input.seekFirstItem('{', '}') ? input.readKey() : writeText(key);
  }

  private static String toText(byte[] json) {
    return new EncodingScan(new JsonInput(json, /* declinesUnusualText= */ false), _ -> false)
        .readText();
  }
}
