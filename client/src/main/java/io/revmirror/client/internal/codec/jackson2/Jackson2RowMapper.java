package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.function.Consumer;

/** Creates the Jackson 2 mapper of {@code JsonBinding.withBeanCheck}. */
final class Jackson2RowMapper {
  private Jackson2RowMapper() {}

  /** Returns a mapper with the other settings of {@code mapper}, which it leaves unchanged. */
  static ObjectMapper createMapper(ObjectMapper mapper, Consumer<Class<?>> beanCheck) {
    // Unlike ObjectMapper.copy, this works for any subclass of the mapper.
    ObjectMapper rowMapper =
        new ObjectMapper(
            mapper.getFactory().copy(),
            null,
            ((DefaultDeserializationContext) mapper.getDeserializationContext()).copy());
    // A custom deserializer may read through the codec of its parser.
    rowMapper.getFactory().setCodec(rowMapper);
    return rowMapper
        .setTypeFactory(mapper.getTypeFactory())
        .setConfig(mapper.getDeserializationConfig())
        .setConfig(mapper.getSerializationConfig())
        .setSerializerFactory(mapper.getSerializerFactory())
        .setInjectableValues(mapper.getInjectableValues())
        .registerModule(
            new SimpleModule()
                .addValueInstantiator(HashSet.class, new OrderedSetInstantiator())
                .setDeserializerModifier(new CheckingModifier(beanCheck)));
  }

  private static final class OrderedSetInstantiator extends ValueInstantiator.Base {
    private static final long serialVersionUID = 1;

    OrderedSetInstantiator() {
      super(HashSet.class);
    }

    @Override
    public boolean canCreateUsingDefault() {
      return true;
    }

    @Override
    public Object createUsingDefault(DeserializationContext context) {
      return new LinkedHashSet<>();
    }
  }

  private static final class CheckingModifier extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    private final transient Consumer<Class<?>> beanCheck;

    CheckingModifier(Consumer<Class<?>> beanCheck) {
      this.beanCheck = beanCheck;
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> deserializer) {
      if (deserializer instanceof BeanDeserializerBase) {
        beanCheck.accept(bean.getBeanClass());
      }
      return deserializer;
    }
  }
}
