package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that a mapper decodes, but a table must not. */
class NonCanonicalRowTest {
  private static final String LOWER = "01234567-89ab-cdef-0123-456789abcdef";
  private static final String UPPER = "01234567-89AB-CDEF-0123-456789ABCDEF";

  enum Role {
    @JsonEnumDefaultValue
    VIEWER,
    @JsonAlias("root")
    SUPER_USER
  }

  /** The record decoder reads this class. */
  record Flat(UUID user, Role role, long expiresAt, boolean revoked, Double weight) {}

  record UserId(@JsonValue UUID value) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    UserId {}
  }

  record Box<T>(T content) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = Everyone.class)
  @JsonSubTypes(@JsonSubTypes.Type(value = Team.class, name = "team"))
  interface Subject {}

  record Team(UUID teamId) implements Subject {}

  record Everyone() implements Subject {}

  /** Only the mapper reads this class. */
  static final class Bean {
    @JsonAlias("tenant")
    public String owner;

    public UserId creator;
    public List<Flat> grants;
    public Map<String, List<UUID>> groups;
    public Map<Role, String> labels;
    public Box<Flat> box;
    public Subject subject;
    public Bean parent;
    public Map<String, Object> extras;
  }

  static final class CentsDeserializer extends JsonDeserializer<Long> {
    @Override
    public Long deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return parser.getDecimalValue().movePointRight(2).longValueExact();
    }
  }

  /** The record decoder reads this class. */
  record Account(String user, boolean locked, long level, Long quota, Role role) {
    Account {
      role = role == null ? Role.VIEWER : role;
    }
  }

  static final class Profile {
    public String plan = "free";
    public Account account = new Account("ann", false, 0, null, null);
    public List<Account> members;
    public int[] levels;
    public Locale locale;
    public URI home;
    public Map<Locale, String> titles;
  }

  static final class Holder {
    public UUID user;
    public Role role;
    public long level;

    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    public Role rank;
  }

  static final class Delegation {
    @JsonUnwrapped(prefix = "by_")
    public Holder issuer;
  }

  static final class Permit {
    @JsonUnwrapped public Holder holder;

    @JsonUnwrapped(suffix = "_1")
    public Delegation delegation;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class Sparse {
    public String plan = "free";
    public boolean locked;
    public Long quota;
    public List<String> tags = List.of();
    public List<Sparse> children;
    public Map<String, Sparse> named;
    public Account account = new Account("ann", false, 0, null, null);

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public Locale locale;
  }

  static final class Extensible {
    @JsonAnyGetter @JsonAnySetter public Map<String, UUID> users = new HashMap<>();
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = Admin.class)
  @JsonSubTypes(
      @JsonSubTypes.Type(
          value = Admin.class,
          names = {"root", "admin"}))
  interface Principal {}

  record Admin(String name) implements Principal {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Pair(String name, UUID user) {}

  static final class Merged {
    @JsonMerge public List<String> merged = new ArrayList<>(List.of("admin"));
  }

  static final class Unusual {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String fixed = "admin";

    public Principal principal;
    public Pair pair;

    @JsonTypeInfo(
        use = JsonTypeInfo.Id.NAME,
        include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
        property = "kind",
        defaultImpl = Holder.class)
    @JsonSubTypes(@JsonSubTypes.Type(value = Holder.class, name = "holder"))
    public Object external;

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    @JsonSubTypes(@JsonSubTypes.Type(value = Holder.class, name = "holder"))
    public Object wrapped;
  }

  interface Party {}

  record Person(UUID id, long expiresAt) implements Party {}

  record Listed(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
          @JsonSubTypes(@JsonSubTypes.Type(value = Person.class, name = "person"))
          List<Party> parties,
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              property = "kind",
              include = JsonTypeInfo.As.EXTERNAL_PROPERTY)
          @JsonSubTypes(@JsonSubTypes.Type(value = Person.class, name = "person"))
          Party party,
      Map<UUID, String> names) {}

  static final class Fallback {
    @JsonSetter(nulls = Nulls.SKIP)
    public Role role = Role.VIEWER;

    public Instant start;
    public Date end;
  }

  static final class RankSerializer extends tools.jackson.databind.ValueSerializer<Role> {
    @Override
    public void serialize(
        Role role,
        tools.jackson.core.JsonGenerator generator,
        tools.jackson.databind.SerializationContext context) {
      generator.writeString("rank-" + role);
    }
  }

  record Level(byte level) {}

  record Device(boolean active, int level, double weight) {}

  record Login(String name, int level) {
    Login {
      name = name.toLowerCase(Locale.ROOT);
      level = Math.max(level, 1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
Bean       | {'creator':'$UPPER'} | /creator
Bean       | {'groups':{'a':['$LOWER','$UPPER']}} | /groups/a
Bean       | {'labels':{'super_user':'a'}} | /labels
Bean       | {'subject':{'type':'Team'}} | /subject/type
Bean       | {'subject':{'Type':'team'}} | /subject/type
Bean       | {'subject':{'teamId':'$UPPER','type':'team'}} | /subject/teamId
Bean       | {'Tenant':'a'} | /owner
Listed     | {'parties':[{'type':'person','id':'$UPPER'}]} | /parties/id
Listed     | {'parties':[{'type':'person','expires_at':1}]} | /parties/expiresAt
Listed     | {'kind':'person','party':{'id':'$UPPER'}} | /party/id
Listed     | {'names':{'$UPPER':'a'}} | /names
Level      | {'level':128} | /level
Level      | {'level':'200'} | /level
Permit     | {'user':'$UPPER'} | /user
Permit     | {'by_user_1':'$UPPER'} | /by_user_1
Permit     | {'Level':3} | /level
Unusual    | {'wrapped':{'holder':{'user':'$UPPER'}}} | /wrapped/holder/user
Unusual    | {'pair':['a','$UPPER']} | /pair/1
Extensible | {'owner':'$UPPER'} | /owner
""")
  void guessedRowFailsWithoutAnIndex(String className, String json, String member)
      throws Exception {
    for (JacksonVersion version : JacksonVersion.values()) {
      assertFails(createCodec(version, className), expandUuids(json), null, member);
    }
  }

  /** The failure names {@code member}, or else {@code pointer}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
Bean       | {'tenant':'a'} | /owner | STRING | /owner
Bean       | {'owner':'b','tenant':'a'} | /owner | STRING | /owner
Bean       | {'grants':[{'role':'root'}]} | /grants/role | STRING | /grants/role
Bean       | {'grants':[{'role':'AUDITOR'}]} | /grants/0/role | STRING | /grants/role
Bean       | {'grants':[{'expiresAt':'05'}]} | /grants/expiresAt | STRING | /grants/expiresAt
Bean       | {'grants':[{'revoked':'TRUE'}]} | /grants/revoked | STRING | /grants/revoked
Account    | {'level':1,'role':'VIEWER'} | /locked | BOOLEAN |
Account    | {'locked':null,'level':1,'role':'VIEWER'} | /locked | BOOLEAN |
Account    | {'locked':true,'role':'VIEWER'} | /level | INTEGER |
Account    | {'locked':true,'level':null,'role':'VIEWER'} | /level | INTEGER |
Account    | {'locked':true,'level':1} | /role | STRING |
Account    | {'locked':true,'level':1,'role':null} | /role | STRING |
Profile    | {} | /plan | STRING |
Profile    | {'plan':'a'} | /account/user | STRING |
Profile    | {'account':{'user':'a'}} | /account/locked | BOOLEAN |
Profile    | {'members':[{'level':1},{}]} | /members/level | INTEGER |
Profile    | {'levels':[1,null]} | /levels | INTEGER |
Profile    | {'locale':'en-us'} | /locale | STRING |
Profile    | {'locale':'EN'} | /locale | STRING |
Profile    | {'home':' urn:a'} | /home | STRING |
Profile    | {'titles':{'EN':'a'}} | /titles/en | STRING |
Sparse     | {} | /plan | STRING |
Sparse     | {} | /locked | BOOLEAN |
Sparse     | {'locked':null} | /locked | BOOLEAN |
Sparse     | {} | /account/user | STRING |
Sparse     | {'children':[{'locked':true},{}]} | /children/locked | BOOLEAN |
Sparse     | {'named':{'a':{}}} | /named/a/locked | BOOLEAN |
Unusual    | {'principal':{'type':'owner'}} | /principal/type | STRING |
Unusual    | {'principal':{'name':'a'}} | /principal/type | STRING |
Unusual    | {'external':{},'kind':'other'} | /kind | STRING |
Unusual    | {} | /fixed | STRING |
Unusual    | {'fixed':'viewer'} | /fixed | STRING |
Merged     | {'merged':['viewer']} | /merged | STRING |
Permit     | {'role':'root'} | /role | STRING |
Permit     | {'role':'VIEWER'} | /level | INTEGER |
Device     | {} | /active | STRING |
Device     | {} | /level | STRING |
Device     | {} | /weight | INTEGER |
Login      | {'name':'Ann','level':1} | /name | STRING |
Login      | {'name':'ann','level':0} | /level | INTEGER |
""")
  void nonCanonicalRowFailsOnlyIfItIsIndexed(
      String className, String json, String pointer, FieldType type, String member)
      throws Exception {
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<?> codec = createCodec(version, className);
      assertThat(decodeRow(codec, expandUuids(json), "/grants/user")).isNotNull();
      assertThatThrownBy(
              () -> decodeIndexedRow(codec, expandUuids(json), IndexField.ofJson(pointer, type)))
          .isInstanceOf(IOException.class)
          .hasMessageStartingWith("member " + (member == null ? pointer : member) + " ");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
Listed     | {'parties':[{'type':'person','id':'$LOWER'}]} | /party/id | STRING
Listed     | {'parties':[{'type':'person','expiresAt':1}]} | /party/id | STRING
Listed     | {'kind':'person','party':{'id':'$LOWER'}} | /party/id | STRING
Listed     | {'names':{'$LOWER':'a'}} | /party/id | STRING
Profile    | {'account':{}} | /account/quota | INTEGER
Profile    | {'account':null} | /account/locked | BOOLEAN
Profile    | {'plan':null} | /plan | STRING
Profile    | {'account':{'level':0}} | /account/level | INTEGER
Profile    | {'locale':'en'} | /locale | STRING
Profile    | {'home':'urn:a'} | /home | STRING
Profile    | {'unknown':'a'} | /unknown | STRING
Sparse     | {'locked':false} | /locked | BOOLEAN
Sparse     | {} | /quota | INTEGER
Sparse     | {} | /tags | STRING
Sparse     | {} | /account/quota | INTEGER
Sparse     | {'children':[{'quota':1},{}]} | /children/quota | INTEGER
Sparse     | {'locale':'en'} | /locale | STRING
Level      | {'level':127} | /level | STRING
Permit     | {'by_user_1':'$LOWER','by_rank_1':1} | /user | STRING
Extensible | {'owner':'$LOWER'} | /owner | STRING
Device     | {'active':'true'} | /active | STRING
Device     | {'level':'5'} | /level | STRING
Device     | {'weight':7} | /weight | INTEGER
""")
  void rowWithEveryIndexKeyDecodes(String className, String json, String pointer, FieldType type)
      throws Exception {
    for (JacksonVersion version : JacksonVersion.values()) {
      assertThat(
              decodeIndexedRow(
                  createCodec(version, className),
                  expandUuids(json),
                  IndexField.ofJson(pointer, type)))
          .isNotNull();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
{'principal':{'type':'owner'}} | /principal/type
{'principal':{'name':'a'}} | /principal/type
{'external':{},'kind':'other'} | /kind
{'wrapped':{'holder':{'user':'$UPPER'}}} | /wrapped/holder/user
{} | /fixed
{'fixed':'viewer'} | /fixed
{'pair':['a','$UPPER']} | /pair/1
""")
  void nonCanonicalRowDecodesUnderItsIndexOnceItIsEncodedAgain(String json, String pointer)
      throws IOException {
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<Unusual> codec = TestCodecs.createCodec(version, Unusual.class);
      byte[] rewritten = codec.encode(codec.decode(TestCodecs.toJson(expandUuids(json))));
      assertThat(decodeRow(codec, TestCodecs.toSingleQuoted(rewritten), pointer)).isNotNull();
    }
  }

  @Test
  void rowFailsUnderAnIndexIfItsValueCannotBeEncoded() throws IOException {
    record Contact(String email, boolean blocked) {
      @JsonProperty
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      int getLength() {
        return email.length();
      }
    }
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<Contact> codec = TestCodecs.createCodec(version, Contact.class);
      assertThat(decodeRow(codec, "{}", null)).isEqualTo(new Contact(null, false));
      assertThatThrownBy(() -> decodeRow(codec, "{}", "/blocked"))
          .hasMessageContainingAll("length", "@JsonIgnore");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'user':'" + UPPER + "'} | /user",
        "{'user':'ASNFZ4mrze8BI0VniavN7w=='} | /user",
        "{'user':''} | /user",
        "{'role':'super_user'} | /role",
        "{'role':'SUPER-USER'} | /role",
        "{'role':'SUPER_USER\\u200b'} | /role",
        "{'role':1} | /role",
        "{'role':'1'} | /role",
        "{'expiresAt':1.5} | /expiresAt",
        "{'expiresAt':''} | /expiresAt",
        "{'expiresAt':'null'} | /expiresAt",
        "{'revoked':''} | /revoked",
        "{'revoked':2} | /revoked",
        "{'weight':' '} | /weight",
        "{'Revoked':true} | /revoked",
        "{'expires_at':5} | /expiresAt",
        "{' expiresAt':5} | /expiresAt",
        "{'\\ufeffrole':'VIEWER'} | /role",
        "{'note':'\\ud83d\\ude00','EXPIRESAT':5} | /expiresAt"
      })
  void guessedScalarFailsAtAnyDepthWithoutAnIndex(String json, String member) throws IOException {
    for (JacksonVersion version : JacksonVersion.values()) {
      assertFails(TestCodecs.createCodec(version, Flat.class), json, null, member);
      JsonCodec<Bean> codec = TestCodecs.createCodec(version, Bean.class);
      assertFails(codec, "{'grants':[null,{}," + json + "]}", null, "/grants" + member);
      assertFails(
          codec,
          "{ 'parent' : {'box':{'content':" + json + "}}}",
          null,
          "/parent/box/content" + member);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'owner':'a','tenant':'a','Owner':'b','creator':'" + LOWER + "','unknown':{'Owner':1}}",
        "{'grants':[{'role':'SUPER_USER','expiresAt':'5','revoked':1},{'expiresAt':1e3}]}",
        "{'labels':{'VIEWER':'a'},'extras':{'Owner':'" + UPPER + "'},'subject':{'type':'robot'}}"
      })
  void exactRowDecodesUnderAnyIndex(String json) throws IOException {
    for (JacksonVersion version : JacksonVersion.values()) {
      for (String pointer : List.of("/owner", "/grants/role", "/grants/expiresAt")) {
        assertThat(decodeRow(TestCodecs.createCodec(version, Bean.class), json, pointer))
            .isNotNull();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "AQI=", "null", "0123"})
  void base64IsNotReadAsANumber(String text) throws IOException {
    @SuppressWarnings("ArrayRecordComponent") // Applications declare such records.
    record Token(byte[] digest) {}
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<Token> codec = TestCodecs.createCodec(version, Token.class);
      assertThat(decodeRow(codec, "{'digest':'" + text + "'}", "/digest").digest())
          .isEqualTo(Base64.getDecoder().decode(text));
    }
  }

  @Test
  void caseInsensitiveMapperMatchesOnlyUnindexedMembers() throws IOException {
    record Grant(String owner, Role role) {}
    var jackson2 =
        JsonMapper.builder()
            .enable(
                MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS,
                MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES);
    var jackson3 =
        tools.jackson.databind.json.JsonMapper.builder()
            .enable(
                tools.jackson.databind.MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS,
                tools.jackson.databind.MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES);
    String json = "{'Owner':'a','role':'super_user'}";
    for (JsonBinding<Grant> binding :
        List.of(
            new Jackson2Binding<>(Grant.class, jackson2.build()),
            new Jackson3Binding<>(Grant.class, jackson3.build()))) {
      JsonCodec<Grant> codec = new JsonCodec<>(Grant.class, binding);
      assertThat(decodeRow(codec, json, null)).isEqualTo(new Grant("a", Role.SUPER_USER));
      assertFails(codec, json, "/owner", "/owner");
      assertFails(codec, json, "/role", "/role");
    }
  }

  @Test
  void uuidMustBeStoredAsTheMapperWritesIt() throws IOException {
    var serializer =
        new JsonSerializer<UUID>() {
          @Override
          public void serialize(UUID value, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            generator.writeString(value.toString().toUpperCase(Locale.ROOT));
          }
        };
    var mapper =
        JsonMapper.builder().addModule(new SimpleModule().addSerializer(UUID.class, serializer));
    JsonCodec<Flat> codec =
        new JsonCodec<>(Flat.class, new Jackson2Binding<>(Flat.class, mapper.build()));
    assertThat(decodeRow(codec, "{'user':'" + UPPER + "'}", "/user").user()).hasToString(LOWER);
    assertFails(codec, "{'user':'" + LOWER + "'}", null, "/user");
  }

  @Test
  void customDeserializerDecidesWhatItsMemberMeans() throws IOException {
    record Price(@JsonDeserialize(using = CentsDeserializer.class) long cents) {}
    assertThat(
            decodeRow(
                TestCodecs.createCodec(JacksonVersion.JACKSON_2, Price.class),
                "{'cents':1.5}",
                null))
        .isEqualTo(new Price(150));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "12:00:00Z",
        "12:00Z",
        "12:00:00+0000",
        "14:00:00.000+02",
        "09:30-0230",
        "14:00+02:00"
      })
  void defaultMapperReadsOrdinaryIso8601(String time) throws IOException {
    record Lease(Instant end) {}
    JsonCodec<Lease> codec = new JsonCodec<>(Lease.class, new Jackson2Binding<>(Lease.class));
    assertThat(decodeRow(codec, "{'end':'2030-05-06T" + time + "'}", "/end").end())
        .isEqualTo("2030-05-06T12:00:00Z");
  }

  @Test
  void defaultFailsInEachElementOfACompositeIndex() throws IOException {
    assertFailsOnlyIfIndexed(
        Profile.class,
        "{'members':[{'user':'a','locked':false},{'user':'b'}]}",
        IndexField.ofJson("/members/user"),
        IndexField.ofJson("/members/locked", FieldType.BOOLEAN));
  }

  @Test
  void checkedMemberDoesNotFailAnotherFieldOfItsIndex() throws IOException {
    record Lease(Instant end, Locale locale) {}
    JsonCodec<Lease> codec = new JsonCodec<>(Lease.class, new Jackson2Binding<>(Lease.class));
    String json = "{'end':'2030-05-06T12:00Z','locale':'en'}";
    assertThat(
            decodeIndexedRow(codec, json, IndexField.ofJson("/end"), IndexField.ofJson("/locale"))
                .locale())
        .isEqualTo(Locale.ENGLISH);
  }

  @Test
  void rowThatTheMapperWroteNeedsNoCatalog() throws IOException {
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<Profile> codec = TestCodecs.createCodec(version, Profile.class);
      byte[] json = codec.encode(new Profile());
      assertThat(codec.decodeRow(new byte[] {'k'}, json, () -> fail("read the catalog")).plan)
          .isEqualTo("free");
    }
  }

  @Test
  void alternativeTypeIdFailsIfItIsIndexed() throws IOException {
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<Principal> codec = TestCodecs.createCodec(version, Principal.class);
      String written = TestCodecs.toSingleQuoted(codec.encode(new Admin("a")));
      String otherId = written.contains("root") ? "admin" : "root";
      assertThat(decodeRow(codec, written, "/type")).isNotNull();
      assertFails(codec, "{'type':'" + otherId + "'}", "/type", "/type");
    }
  }

  @Test
  void wrappedRootIsChecked() throws IOException {
    record Id(UUID user) {}
    var mapper =
        JsonMapper.builder()
            .enable(DeserializationFeature.UNWRAP_ROOT_VALUE)
            .enable(SerializationFeature.WRAP_ROOT_VALUE);
    JsonCodec<Id> codec =
        new JsonCodec<>(Id.class, new Jackson2Binding<>(Id.class, mapper.build()));
    assertFails(codec, "{'Id':{'user':'" + UPPER + "'}}", "/Id/user", "/Id/user");
    assertThat(decodeRow(codec, "{'Id':{'user':'" + LOWER + "'}}", "/Id/user")).isNotNull();
  }

  @Test
  void refinedTypeIsCheckedWithoutAnIndex() throws IOException {
    record Refined(@JsonDeserialize(as = Person.class) Party party) {}
    JsonCodec<Refined> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, Refined.class);
    assertFails(codec, "{'party':{'id':'" + UPPER + "'}}", null, "/party/id");
  }

  @Test
  void valueThatACustomDeserializerChangesFailsIfItIsIndexed() throws IOException {
    record Price(@JsonDeserialize(using = CentsDeserializer.class) long cents) {}
    JsonCodec<Price> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, Price.class);
    assertThatThrownBy(
            () ->
                decodeIndexedRow(
                    codec, "{'cents':2}", IndexField.ofJson("/cents", FieldType.INTEGER)))
        .hasMessageStartingWith("member /cents ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'role':'OWNER'} | {'role':'VIEWER'} | /role | STRING",
        "{'start':1700000000} | {'start':0} | /start | INTEGER",
        "{'end':'2030-01-01T10:00:00.123456Z'} | {'end':'2030-01-01T10:00:00.123Z'} | /end | INSTANT",
        "{'end':'2030-01-01T10:00:00.000001Z'} | {'end':'2030-01-01T10:00:00Z'} | /end | INSTANT"
      })
  void valueThatASettingChangesFailsIfItIsIndexed(
      String json, String exactJson, String pointer, FieldType type) throws IOException {
    ObjectMapper mapper =
        new ObjectMapper()
            .registerModule(new JavaTimeModule())
            .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_AS_NULL)
            .disable(SerializationFeature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS);
    JsonCodec<Fallback> codec =
        new JsonCodec<>(Fallback.class, new Jackson2Binding<>(Fallback.class, mapper));
    IndexField field = IndexField.ofJson(pointer, type);
    assertThat(decodeIndexedRow(codec, exactJson, field)).isNotNull();
    assertThatThrownBy(() -> decodeIndexedRow(codec, json, field))
        .hasMessageStartingWith("member " + pointer + " ");
  }

  @Test
  void tableOfJsonNodeReadsAnyRow() throws IOException {
    JsonCodec<JsonNode> codec = TestCodecs.createCodec(JacksonVersion.JACKSON_2, JsonNode.class);
    assertThat(
            decodeIndexedRow(
                codec,
                "{'end':1700000000.123456789}",
                IndexField.ofJson("/end", FieldType.INSTANT)))
        .hasSize(1);
  }

  @Test
  void omittedNullAndUnknownMemberNeedNoCatalog() throws IOException {
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<Bean> codec = TestCodecs.createCodec(version, Bean.class);
      byte[] json = TestCodecs.toJson("{'x':1,'owner':'a'}");
      assertThat(codec.decodeRow(new byte[] {'k'}, json, () -> fail("read the catalog")).owner)
          .isEqualTo("a");
    }
  }

  @Test
  void queryConvertsAMemberBelowAGenericOrUnwrappedClass() {
    record Envelope(Box<Holder> holder, Box<Role> role) {}
    for (JacksonVersion version : JacksonVersion.values()) {
      QueryValues values = TestCodecs.createCodec(version, Envelope.class).getQueryValues();
      assertThat(values.convertValue("/holder/content/rank", Role.SUPER_USER)).isEqualTo(1L);
      assertThat(values.convertValue("/role/content", Role.SUPER_USER)).isEqualTo("SUPER_USER");
      values = TestCodecs.createCodec(version, Permit.class).getQueryValues();
      assertThat(values.convertValue("/by_rank_1", Role.SUPER_USER)).isEqualTo(1L);
    }
  }

  @Test
  void queryConvertsTheContentOfAnOptional() {
    record Ranked(
        @tools.jackson.databind.annotation.JsonSerialize(contentUsing = RankSerializer.class)
            Optional<Role> role) {}
    QueryValues values =
        TestCodecs.createCodec(JacksonVersion.JACKSON_3, Ranked.class).getQueryValues();
    assertThat(values.convertValue("/role", Role.SUPER_USER)).isEqualTo("rank-SUPER_USER");
  }

  /** The last of {@code fields} must be named in the failure. */
  private static void assertFailsOnlyIfIndexed(Class<?> type, String json, IndexField... fields)
      throws IOException {
    String pointer = ((IndexField.Json) fields[fields.length - 1]).pointer();
    for (JacksonVersion version : JacksonVersion.values()) {
      JsonCodec<?> codec = TestCodecs.createCodec(version, type);
      assertThat(decodeRow(codec, json, "/user")).isNotNull();
      assertThatThrownBy(() -> decodeIndexedRow(codec, json, fields), "%s: %s", version, json)
          .isInstanceOf(IOException.class)
          .hasMessageStartingWith("member " + pointer + " ")
          .hasMessageContaining("boxed type");
    }
  }

  private static void assertFails(JsonCodec<?> codec, String json, String pointer, String member)
      throws IOException {
    assertThat(codec.decode(TestCodecs.toJson(json))).isNotNull();
    assertThatThrownBy(() -> decodeRow(codec, json, pointer), "%s", json)
        .isInstanceOf(IOException.class)
        .hasMessageStartingWith("member " + member + " ");
  }

  /** Decodes {@code json} under an index on {@code pointer}, or under none if that is null. */
  private static <T> T decodeRow(JsonCodec<T> codec, String json, String pointer)
      throws IOException {
    return pointer == null
        ? decodeIndexedRow(codec, json)
        : decodeIndexedRow(codec, json, IndexField.ofJson(pointer));
  }

  private static JsonCodec<?> createCodec(JacksonVersion version, String className)
      throws ClassNotFoundException {
    return TestCodecs.createCodec(
        version, Class.forName(NonCanonicalRowTest.class.getName() + "$" + className));
  }

  private static String expandUuids(String json) {
    return json.replace("$UPPER", UPPER).replace("$LOWER", LOWER);
  }

  private static <T> T decodeIndexedRow(JsonCodec<T> codec, String json, IndexField... fields)
      throws IOException {
    IndexCatalog catalog =
        fields.length == 0
            ? IndexCatalog.EMPTY
            : IndexCatalog.EMPTY.withIndex(
                IndexDefinition.ofReady(1, IndexSpec.of("index", "k", fields)));
    return codec.decodeRow(new byte[] {'k'}, TestCodecs.toJson(json), () -> catalog);
  }
}
