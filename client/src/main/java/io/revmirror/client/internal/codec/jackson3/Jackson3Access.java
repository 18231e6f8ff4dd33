package io.revmirror.client.internal.codec.jackson3;

import com.fasterxml.jackson.annotation.JsonBackReference;
import io.revmirror.client.internal.codec.MemberAccess;
import io.revmirror.client.internal.codec.MemberAccess.ReadMember;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.bean.BuilderBasedDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.ClassIntrospector;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.impl.UnknownSerializer;

/** Reports the members that a Jackson 3 mapper writes and reads. */
record Jackson3Access(ObjectMapper mapper, DeserializationConfig config) {
  MemberAccess describeAccess(Class<?> rawClass) {
    JavaType type = mapper.constructType(rawClass);
    ClassIntrospector introspector = config.classIntrospectorInstance();
    BeanDescription bean =
        introspector.introspectForDeserialization(
            type, introspector.introspectClassAnnotations(type));
    bean.findProperties(); // Collects the ignored names.
    Set<String> ignoredJavaNames = new HashSet<>();
    Consumer<AnnotatedMember> collector =
        member -> {
          if (config.getAnnotationIntrospector().hasIgnoreMarker(config, member)
              || member.hasAnnotation(JsonBackReference.class)) {
            ignoredJavaNames.add(member.getName());
          }
        };
    bean.getClassInfo().fields().forEach(collector);
    bean.getClassInfo().memberMethods().forEach(collector);
    BeanDeserializerBase deserializer = findDeserializer(type);
    return MemberAccess.of(
        deserializer == null || deserializer instanceof BuilderBasedDeserializer
            ? rawClass
            : deserializer.handledType(),
        deserializer == null ? null : findReadMembers(deserializer),
        type.isAbstract() ? null : findWrittenNames(type),
        bean.getIgnoredPropertyNames(),
        config.getDefaultPropertyIgnorals(rawClass, bean.getClassInfo()),
        ignoredJavaNames,
        bean.findAnySetterAccessor() != null
            && introspector.introspectForSerialization(type, bean.getClassInfo()).findAnyGetter()
                == null);
  }

  /** Returns null unless the mapper creates {@code type} from the members of an object. */
  private @Nullable BeanDeserializerBase findDeserializer(JavaType type) {
    ValueDeserializer<?> deserializer;
    try {
      deserializer = mapper._deserializationContext().findNonContextualValueDeserializer(type);
    } catch (DatabindException _) {
      return null; // Each decoding of the class reports the error.
    }
    while (deserializer instanceof DelegatingDeserializer) {
      deserializer = deserializer.getDelegatee();
    }
    if (!(deserializer instanceof BeanDeserializerBase bean)) {
      return null;
    }
    ValueInstantiator creator = bean.getValueInstantiator();
    boolean isCreatedFromMembers =
        !creator.canCreateUsingDelegate()
            && (creator.canCreateUsingDefault() || creator.canCreateFromObjectWith());
    return isCreatedFromMembers ? bean : null;
  }

  private static List<ReadMember> findReadMembers(BeanDeserializerBase bean) {
    List<ReadMember> members = new ArrayList<>();
    Consumer<SettableBeanProperty> collector =
        property -> {
          AnnotatedMember member = property.getMember();
          if (member != null
              && !member.hasAnnotation(JsonBackReference.class)
              && !property.isIgnorable()
              && property.getInjectableValueId() == null) {
            members.add(
                ReadMember.of(
                    property.getName(),
                    property.getType(),
                    member.getMember(),
                    bean instanceof BuilderBasedDeserializer));
          }
        };
    bean.properties().forEachRemaining(collector);
    bean.creatorProperties().forEachRemaining(collector);
    return members;
  }

  private @Nullable Set<String> findWrittenNames(JavaType type) {
    ValueSerializer<?> serializer;
    try {
      serializer = mapper._serializationContext().findValueSerializer(type);
    } catch (DatabindException _) {
      return null; // Each encoding of the class reports the error.
    }
    Set<String> names = new HashSet<>();
    serializer.properties().forEachRemaining(property -> names.add(property.getName()));
    return serializer instanceof BeanSerializerBase || serializer instanceof UnknownSerializer
        ? names
        : null;
  }
}
