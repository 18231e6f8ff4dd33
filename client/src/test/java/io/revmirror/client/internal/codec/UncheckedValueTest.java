package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.readRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeInfo.As;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.annotation.JsonTypeIdResolver;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.fasterxml.jackson.databind.jsontype.impl.TypeIdResolverBase;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks of reads, puts and queries, for the shapes of classes that could evade them. */
@SuppressWarnings({"UnusedMethod", "UnusedVariable", "EffectivelyPrivate"}) // Jackson uses them.
class UncheckedValueTest {
  enum Role {
    VIEWER,
    ADMIN
  }

  record Grant(UUID user, Long expiresAt, Role role) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = TeamRule.class, name = "team"),
    @JsonSubTypes.Type(value = UserRule.class, name = "user")
  })
  interface Rule {}

  record TeamRule(String target) implements Rule {}

  record UserRule(Grant target) implements Rule {}

  record Rules(List<Rule> rules) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = As.WRAPPER_OBJECT)
  @JsonSubTypes(@JsonSubTypes.Type(value = Subtype.class, name = "user"))
  interface InObject {}

  record InObjectHolder(InObject value) {}

  interface Party {}

  @JsonTypeName("person")
  record Person(Grant target) implements Party {}

  record Team(String name) implements Party {}

  record Subtype(Grant target) implements InObject {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = As.WRAPPER_ARRAY)
  @JsonSubTypes(@JsonSubTypes.Type(value = Box.class, name = "box"))
  interface InArray<T> {}

  record Box<T>(T target) implements InArray<T> {}

  record Boxes(List<InArray<Grant>> boxes) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Named {}

  record NamedGrant(Grant target) implements Named {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  @JsonSubTypes({@JsonSubTypes.Type(DeducedTeam.class), @JsonSubTypes.Type(DeducedUser.class)})
  interface Deduced {}

  record DeducedTeam(String team, String target) implements Deduced {}

  record DeducedUser(String user, Grant target) implements Deduced {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = DefaultGrant.class)
  interface Defaulted {}

  record DefaultGrant(Grant target) implements Defaulted {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Pair(String name, Grant target) {}

  static final class Members {
    @JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
    public Party minimal;

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes({@JsonSubTypes.Type(Team.class), @JsonSubTypes.Type(Person.class)})
    public Party named;

    @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
    @JsonSubTypes({@JsonSubTypes.Type(Team.class), @JsonSubTypes.Type(Person.class)})
    public Party deduced;

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = As.EXTERNAL_PROPERTY, property = "kind")
    @JsonSubTypes({
      @JsonSubTypes.Type(value = Team.class, name = "team"),
      @JsonSubTypes.Type(value = Grant.class, name = "grant")
    })
    public Object external;

    public Iterable<Grant> iterable;
    public Map.Entry<String, Grant> entry;
    public Pair pair;
  }

  static final class Extensible {
    @JsonAnyGetter @JsonAnySetter public Map<String, Grant> grants = new HashMap<>();
  }

  /** In {@code template}, {@code %s} is a grant and {@code #} the name of this class. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
Rule           | {'target':%s,'type':'user'}
Rules          | {'rules':[{'type':'team','target':'a'},{'type':'user','target':%s}]}
InObjectHolder | {'value':{'user':{'target':%s}}}
Boxes          | {'boxes':[['box',{'target':%s}]]}
Named          | {'@class':'io.revmirror.client.internal.codec.#NamedGrant','target':%s}
Deduced        | {'user':'a','target':%s}
Defaulted      | {'target':%s}
Members        | {'minimal':{'@c':'.#Person','target':%s}}
Members        | {'named':{'@type':'person','target':%s}}
Members        | {'deduced':{'target':%s}}
Members        | {'external':%s,'kind':'grant'}
Members        | {'iterable':[%s]}
Members        | {'entry':{'a':%s}}
Members        | {'pair':['a',%s]}
Extensible     | {'a':%s}
""")
  void guessIsRefusedInEveryShape(String className, String template) throws Exception {
    Class<?> type = Class.forName(getClass().getName() + "$" + className);
    for (JacksonVersion version : JacksonVersion.values()) {
      assertGuessesAreRefused(TestCodecs.createCodec(version, type), template);
    }
  }

  @Test
  void guessIsRefusedUnderEverySettingOfTheMapper() throws IOException {
    record Mapped(Party party) {}
    record Untyped(Object value, List<UUID> users) {}
    assertGuessesAreRefused(
        createCodec(
            Mapped.class,
            JsonMapper.builder()
                .addModule(new SimpleModule().addAbstractTypeMapping(Party.class, Person.class))),
        "{'party':{'target':%s}}");
    record Registered(@JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Object value) {}
    assertGuessesAreRefused(
        createCodec(Registered.class, JsonMapper.builder().registerSubtypes(Person.class)),
        "{'value':{'@type':'person','target':%s}}");
    assertGuessesAreRefused(
        createCodec(
            Untyped.class,
            JsonMapper.builder()
                .activateDefaultTyping(
                    BasicPolymorphicTypeValidator.builder().allowIfBaseType(Object.class).build())),
        "{'value':['io.revmirror.client.internal.codec.#Grant',%s],'users':['java.util.ArrayList',[]]}");
    assertGuessesAreRefused(
        createCodec(
            Grant.class,
            JsonMapper.builder()
                .enable(DeserializationFeature.UNWRAP_ROOT_VALUE)
                .enable(SerializationFeature.WRAP_ROOT_VALUE)),
        "{'Grant':%s}");
    assertGuessesAreRefused(
        createCodec(Person.class, JsonMapper.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)),
        "{/* A comment. */'target':%s}");
  }

  private static void assertGuessesAreRefused(JsonCodec<?> codec, String template)
      throws IOException {
    String format = template.replace("#", UncheckedValueTest.class.getSimpleName() + "$");
    assertThat(readRow(codec, format.formatted("{'role':'ADMIN','unknown':1}"))).isNotNull();
    Map.of(
            "/expiresAt ", "{'expires_at':5}",
            "/role ", "{'role':1}",
            "/user ", "{'user':'AAAAAAAA-AAAA-AAAA-AAAA-AAAAAAAAAAAA'}")
        .forEach(
            (member, grant) ->
                assertThatThrownBy(() -> readRow(codec, format.formatted(grant)), format, grant)
                    .hasMessageContaining(member));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = Action.class, name = "action"))
  interface Permission {}

  enum Action implements Permission {
    READ,
    WRITE
  }

  @Test
  void enumSubtypeAndEmptyCharacterArrayAreRead() throws IOException {
    @SuppressWarnings("ArrayRecordComponent") // Applications declare such records.
    record Access(Permission permission, char[] secret) {}
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<Access> codec = TestCodecs.createCodec(version, Access.class);
      assertThat(readRow(codec, "{'permission':['action','WRITE'],'secret':'','x':1}").permission())
          .isEqualTo(Action.WRITE);
      assertThatThrownBy(() -> readRow(codec, "{'permission':['action',1]}"))
          .hasMessageContaining("member /permission ");
    }
  }

  static final class PersonResolver extends TypeIdResolverBase {
    private static final long serialVersionUID = 1;

    @Override
    public String idFromValue(Object value) {
      return "p";
    }

    @Override
    public String idFromValueAndType(Object value, Class<?> type) {
      return "p";
    }

    @Override
    public JavaType typeFromId(DatabindContext context, String id) {
      return id.equals("p") ? context.constructType(Person.class) : null;
    }

    @Override
    public JsonTypeInfo.Id getMechanism() {
      return JsonTypeInfo.Id.CUSTOM;
    }
  }

  @Test
  void subtypeIsCheckedAsTheResolverOfItsMemberSelectsIt() throws IOException {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Custom(
        @JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, property = "t")
            @JsonTypeIdResolver(PersonResolver.class)
            Party party,
        String note) {}
    JsonCodec<Custom> codec = createCodec(Custom.class, JsonMapper.builder());
    assertThat(readRow(codec, "{'party':{'t':'p','target':null}}").party())
        .isEqualTo(new Person(null));
    assertThatThrownBy(() -> readRow(codec, "{'party':{'t':'p','target':{'role':1}}}"))
        .hasMessageContaining("member /party/target/role ");
    assertThat(readRow(codec, "{'party':{'t':'p'},'x':1}").party()).isEqualTo(new Person(null));

    JsonCodec<Custom> skipping =
        createCodec(
            Custom.class,
            JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_INVALID_SUBTYPE));
    assertThatThrownBy(() -> readRow(skipping, "{'party':{'t':'q'}}"))
        .hasMessageContainingAll("member /party ", "cannot be checked");
  }

  record Times(
      Instant instant,
      LocalDate day,
      Date date,
      Duration duration,
      List<Instant> instants,
      Character letter,
      Grant grant,
      List<String> names,
      String text,
      URI home) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
instant  | ''
instant  | ' '
instant  | '\\t'
day      | ''
day      | []
date     | ''
date     | 'null'
duration | ''
instants | ['']
letter   | ''
grant    | ''
grant    | []
names    | ''
""")
  void valueNeverReadsAsNull(String member, String json) throws IOException {
    var jackson2 =
        JsonMapper.builder()
            .addModule(new JavaTimeModule())
            .enable(DeserializationFeature.ACCEPT_EMPTY_STRING_AS_NULL_OBJECT)
            .enable(DeserializationFeature.ACCEPT_EMPTY_ARRAY_AS_NULL_OBJECT);
    var jackson3 =
        tools.jackson.databind.json.JsonMapper.builder()
            .enable(
                tools.jackson.databind.DeserializationFeature.ACCEPT_EMPTY_STRING_AS_NULL_OBJECT)
            .enable(
                tools.jackson.databind.DeserializationFeature.ACCEPT_EMPTY_ARRAY_AS_NULL_OBJECT);
    for (JsonCodec<Times> codec :
        List.of(
            createCodec(Times.class, jackson2),
            new JsonCodec<>(Times.class, new Jackson3Binding<>(Times.class, jackson3.build())))) {
      assertThatThrownBy(() -> readRow(codec, "{'%s':%s}".formatted(member, json)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(member);
      assertThat(readRow(codec, "{'text':'','home':'','names':[],'letter':'n','day':null}").home())
          .isEqualTo(URI.create(""));
    }
  }

  @Test
  void treeThatWouldReadBackDifferentlyIsRefused() throws IOException {
    record Payment(JsonNode amount) {}
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    JsonNode decimal = nodes.objectNode().put("amount", new BigDecimal("12345678901234567.89"));
    JsonCodec<JsonNode> rounding = createCodec(JsonNode.class, JsonMapper.builder());
    JsonCodec<JsonNode> exact =
        new JsonCodec<>(JsonNode.class, new Jackson2Binding<>(JsonNode.class));

    assertThatThrownBy(() -> rounding.encode(decimal)).hasMessageContaining("/amount");
    assertThatThrownBy(
            () -> createCodec(Payment.class, JsonMapper.builder()).encode(new Payment(decimal)))
        .hasMessageContaining("/amount");
    assertThatThrownBy(() -> exact.encode(nodes.numberNode(BigInteger.TEN.pow(1200))))
        .isInstanceOf(IOException.class);
    assertThat(exact.decode(exact.encode(decimal))).isEqualTo(decimal);
    JsonNode ordinary =
        nodes.arrayNode().add(0.1f).add(1e300).add(new BigDecimal("1.50")).add(7L).addNull();
    assertThat(rounding.encode(ordinary)).asString().isEqualTo("[0.1,1.0E300,1.50,7,null]");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  sealed interface Holder {}

  record ByName(Role role, Role rank) implements Holder {}

  record ByNumber(@JsonFormat(shape = JsonFormat.Shape.NUMBER) Role role, Role rank)
      implements Holder {}

  @Test
  void queryUsesTheEncodingOfItsMemberOrIsRefused() {
    record Contact(ByNumber owner, Role role) {}
    record Site(Map<String, Contact> contacts, Holder holder, Named named) {}
    for (JacksonVersion version : JacksonVersion.values()) {
      QueryValues values = TestCodecs.createCodec(version, Site.class).getQueryValues();
      assertThat(values.convertValue("/contacts/owner/role", Role.ADMIN)).isEqualTo("ADMIN");
      assertThat(values.convertValue("/contacts/role/owner/role", Role.ADMIN)).isEqualTo(1L);
      assertThat(values.convertValue("/holder/rank", Role.ADMIN)).isEqualTo("ADMIN");
      assertQueryIsRefused(values, "/holder/role", "write it differently");
      assertQueryIsRefused(values, "/named/target/role", "neither sealed");
    }
  }

  static final class OpaqueSerializer extends JsonSerializer<Object> {
    @Override
    public void serialize(Object value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeRawValue("{\"role\":\"admin\"}");
    }
  }

  static final class LowerCaseSerializer extends JsonSerializer<Role> {
    @Override
    public void serialize(Role role, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeString(role.name().toLowerCase(Locale.ROOT));
    }
  }

  @JsonSerialize(using = OpaqueSerializer.class)
  record Opaque(String name) {}

  @Test
  void queryBelowACustomSerializerIsRefused() {
    record Site(
        @JsonSerialize(using = OpaqueSerializer.class) Grant grant,
        @JsonSerialize(using = OpaqueSerializer.class) List<Role> roles,
        @JsonSerialize(contentUsing = LowerCaseSerializer.class) Map<String, Role> ranks,
        Opaque opaque) {}
    QueryValues values = createCodec(Site.class, JsonMapper.builder()).getQueryValues();
    assertThat(values.convertValue("/ranks/ann", Role.ADMIN)).isEqualTo("admin");
    for (String pointer : List.of("/grant/role", "/roles", "/opaque/role")) {
      assertQueryIsRefused(values, pointer, "custom serializer");
    }
  }

  @Test
  void instantIsConvertedToTheUnitOfADateMember() {
    QueryValues values =
        TestCodecs.createCodec(JacksonVersion.JACKSON_2, Times.class).getQueryValues();
    assertThat(values.convertValue("/date", Instant.ofEpochSecond(2))).isEqualTo(2000L);
  }

  private static void assertQueryIsRefused(QueryValues values, String pointer, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> values.convertValue(pointer, Role.ADMIN))
        .withMessageContainingAll(pointer, cause);
  }

  private static <T> JsonCodec<T> createCodec(Class<T> type, JsonMapper.Builder builder) {
    ObjectMapper mapper = builder.build();
    return new JsonCodec<>(type, new Jackson2Binding<>(type, mapper));
  }
}
