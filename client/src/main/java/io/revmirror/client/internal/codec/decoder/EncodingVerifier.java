package io.revmirror.client.internal.codec.decoder;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.client.internal.codec.decoder.ObjectCheck.MemberCheck;
import io.revmirror.client.internal.codec.decoder.ScalarChecks.TextWriter;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
      EncodingCheck current = check;
      if (current == null) {
        current = createCheck(type, member, writer);
        check = current;
      }
      current.checkValue(scan);
    }
  }

  /** A member of a stored object, which {@code owner} declares, perhaps as an unwrapped part. */
  private record StoredMember(String name, List<String> aliases, Class<?> owner, Member member) {}

  private final MapperInspector mapper;
  private final PropertyWriter propertyWriter;
  private final EncodingCheck rootCheck;

  public EncodingVerifier(Class<?> type, MapperInspector mapper, PropertyWriter propertyWriter) {
    this.mapper = mapper;
    this.propertyWriter = propertyWriter;
    this.rootCheck = new LazyCheck(type, null, this::writeText);
  }

  /**
   * Verifies {@code json}, which the mapper has accepted.
   *
   * @param isIndexed tells whether an index reads the value at a path of member names
   * @throws IOException naming the member
   */
  public void verifyDocument(byte[] json, Predicate<List<String>> isIndexed) throws IOException {
    JsonInput input = new JsonInput(json, /* declinesUnusualText= */ false);
    input.skipWhitespace();
    new EncodingScan(input, isIndexed).checkValue(rootCheck);
  }

  /** Only the application knows what its own deserializer reads, but queries use its serializer. */
  private EncodingCheck createCheck(Type type, @Nullable Member member, TextWriter writer)
      throws IOException {
    boolean isCustom =
        (member != null && member.isCustom())
            || StandardBindings.hasCustomDeserializer(mapper, type);
    return switch (mapper.describeType(type)) {
      case ScalarType(Class<?> scalar) when scalar == UUID.class ->
          ScalarChecks.createUuidCheck(writer);
      case ScalarType(Class<?> scalar) when scalar.isEnum() ->
          ScalarChecks.createEnumCheck(scalar, writer, mapper);
      case ScalarType(Class<?> scalar)
          when !isCustom && member != null && !member.subtypes().isEmpty() ->
          createBeanCheck(new BeanType(scalar, List.of(), false, null, Map.of()), member);
      case ScalarType(Class<?> scalar) when !isCustom ->
          ScalarChecks.createCoercionCheck(methodType(scalar).wrap().returnType());
      case WrapperType(Type content, _) when !isCustom && !content.equals(type) ->
          createCheck(content, member, writer);
      case MapType map when !isCustom -> createMapCheck(map, member, writer);
      case BeanType bean when !isCustom -> createBeanCheck(bean, member);
      default -> EncodingCheck.NONE;
    };
  }

  private EncodingCheck createMapCheck(MapType map, @Nullable Member member, TextWriter writer)
      throws IOException {
    EncodingCheck keyCheck =
        switch (mapper.describeType(map.keyType())) {
          case ScalarType(Class<?> key) when key.isEnum() ->
              ScalarChecks.createEnumCheck(key, this::writeText, mapper);
          case ScalarType(Class<?> key) when key == UUID.class ->
              ScalarChecks.createUuidCheck(this::writeKey);
          default -> EncodingCheck.NONE;
        };
    EncodingCheck valueCheck = new LazyCheck(map.valueType(), member, writer);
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

  /**
   * A polymorphic type has the members of all its subtypes, and of those that {@code parent} lists.
   */
  private EncodingCheck createBeanCheck(BeanType bean, @Nullable Member parent) throws IOException {
    Map<String, Class<?>> subtypes = new LinkedHashMap<>(bean.subtypes());
    if (parent != null) {
      subtypes.putAll(parent.subtypes());
    }
    List<StoredMember> members = listStoredMembers(bean, new HashSet<>());
    for (Class<?> subtype : subtypes.values()) {
      if (subtype != bean.rawClass() && mapper.describeType(subtype) instanceof BeanType owner) {
        members.addAll(listStoredMembers(owner, new HashSet<>()));
      }
    }
    Map<String, MemberCheck> checks = new LinkedHashMap<>();
    Map<String, Type> types = new LinkedHashMap<>();
    for (StoredMember stored : members) {
      Type type = stored.member().type();
      boolean isAmbiguous = !types.computeIfAbsent(stored.name(), _ -> type).equals(type);
      EncodingCheck check =
          isAmbiguous ? EncodingCheck.NONE : createMemberCheck(stored.owner(), stored.member());
      if (isAmbiguous || !checks.containsKey(stored.name())) {
        checks.put(stored.name(), new MemberCheck(stored.name(), stored.aliases(), check));
      }
    }
    JsonTypeInfo.Value typeInfo =
        parent != null && parent.typeInfo() != null ? parent.typeInfo() : bean.typeInfo();
    if (typeInfo != null && typeInfo.getIdType() != JsonTypeInfo.Id.NONE) {
      if (typeInfo.getInclusionType() == JsonTypeInfo.As.WRAPPER_OBJECT) {
        return EncodingCheck.NONE;
      }
      String name =
          Objects.requireNonNullElse(typeInfo.getPropertyName(), "").isEmpty()
              ? typeInfo.getIdType().getDefaultPropertyName()
              : typeInfo.getPropertyName();
      if (name != null && typeInfo.getInclusionType() != JsonTypeInfo.As.EXTERNAL_PROPERTY) {
        EncodingCheck check = ScalarChecks.createTypeIdCheck(subtypes.keySet());
        checks.put(name, new MemberCheck(name, List.of(), check));
      }
    }
    return new ObjectCheck(List.copyOf(checks.values()), bean.ignoresCase());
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
                  inner.owner(),
                  inner.member()));
        }
      } else {
        members.add(new StoredMember(member.name(), member.aliases(), bean.rawClass(), member));
      }
    }
    enclosingClasses.remove(bean.rawClass());
    return members;
  }

  private EncodingCheck createMemberCheck(Class<?> owner, Member member) {
    return new LazyCheck(
        member.type(),
        member,
        value -> {
          try {
            return toText(propertyWriter.writeProperty(owner, member.name(), value));
          } catch (IOException | ClassCastException _) {
            // The owner does not write this member, or its serializer takes a wrapper of value.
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
