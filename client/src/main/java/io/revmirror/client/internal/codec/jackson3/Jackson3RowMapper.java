package io.revmirror.client.internal.codec.jackson3;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.function.Consumer;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.module.SimpleModule;

/** Creates the Jackson 3 mapper of {@code JsonBinding.withBeanCheck}. */
final class Jackson3RowMapper {
  private Jackson3RowMapper() {}

  /** Returns a mapper with the other settings of {@code mapper}, which it leaves unchanged. */
  static ObjectMapper createMapper(ObjectMapper mapper, Consumer<Class<?>> beanCheck) {
    return mapper
        .rebuild()
        .addModule(new OrderedSetModule().setDeserializerModifier(new CheckingModifier(beanCheck)))
        .build();
  }

  /** Jackson 3 prefers its own instantiator of {@code HashSet} to an added one. */
  private static final class OrderedSetModule extends SimpleModule {
    private static final long serialVersionUID = 1;

    @Override
    public void setupModule(SetupContext context) {
      super.setupModule(context);
      context.addValueInstantiators(
          new ValueInstantiators.Base() {
            @Override
            public ValueInstantiator modifyValueInstantiator(
                DeserializationConfig config,
                BeanDescription.Supplier bean,
                ValueInstantiator instantiator) {
              return bean.getBeanClass() == HashSet.class
                  ? new OrderedSetInstantiator()
                  : instantiator;
            }
          });
    }
  }

  private static final class OrderedSetInstantiator extends ValueInstantiator.Base {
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

  private static final class CheckingModifier extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    private final transient Consumer<Class<?>> beanCheck;

    CheckingModifier(Consumer<Class<?>> beanCheck) {
      this.beanCheck = beanCheck;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> deserializer) {
      if (deserializer instanceof BeanDeserializerBase) {
        beanCheck.accept(bean.getBeanClass());
      }
      return deserializer;
    }
  }
}
