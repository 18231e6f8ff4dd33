package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.readRow;
import static io.revmirror.client.internal.codec.TestCodecs.toSingleQuoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.revmirror.client.internal.codec.RoundTripClasses.Allow;
import io.revmirror.client.internal.codec.RoundTripClasses.AllowSetters;
import io.revmirror.client.internal.codec.RoundTripClasses.AnySetterOnly;
import io.revmirror.client.internal.codec.RoundTripClasses.Bean;
import io.revmirror.client.internal.codec.RoundTripClasses.Box;
import io.revmirror.client.internal.codec.RoundTripClasses.Built;
import io.revmirror.client.internal.codec.RoundTripClasses.BuiltPin;
import io.revmirror.client.internal.codec.RoundTripClasses.ByClassName;
import io.revmirror.client.internal.codec.RoundTripClasses.Child;
import io.revmirror.client.internal.codec.RoundTripClasses.ComputedMap;
import io.revmirror.client.internal.codec.RoundTripClasses.Deny;
import io.revmirror.client.internal.codec.RoundTripClasses.Extensible;
import io.revmirror.client.internal.codec.RoundTripClasses.ExternalTypeId;
import io.revmirror.client.internal.codec.RoundTripClasses.Flattened;
import io.revmirror.client.internal.codec.RoundTripClasses.FlattenedRecord;
import io.revmirror.client.internal.codec.RoundTripClasses.GetterSupertype;
import io.revmirror.client.internal.codec.RoundTripClasses.HiddenTime;
import io.revmirror.client.internal.codec.RoundTripClasses.IgnoredAdmin;
import io.revmirror.client.internal.codec.RoundTripClasses.IgnoredComponents;
import io.revmirror.client.internal.codec.RoundTripClasses.IgnoredParameter;
import io.revmirror.client.internal.codec.RoundTripClasses.Immutable;
import io.revmirror.client.internal.codec.RoundTripClasses.InitialElements;
import io.revmirror.client.internal.codec.RoundTripClasses.JdkTypes;
import io.revmirror.client.internal.codec.RoundTripClasses.LockableList;
import io.revmirror.client.internal.codec.RoundTripClasses.Masked;
import io.revmirror.client.internal.codec.RoundTripClasses.MergedGetter;
import io.revmirror.client.internal.codec.RoundTripClasses.MergedList;
import io.revmirror.client.internal.codec.RoundTripClasses.ModifiableView;
import io.revmirror.client.internal.codec.RoundTripClasses.NegatableList;
import io.revmirror.client.internal.codec.RoundTripClasses.NegatableRule;
import io.revmirror.client.internal.codec.RoundTripClasses.NestedGetter;
import io.revmirror.client.internal.codec.RoundTripClasses.NestedWriteOnly;
import io.revmirror.client.internal.codec.RoundTripClasses.Node;
import io.revmirror.client.internal.codec.RoundTripClasses.Normalizing;
import io.revmirror.client.internal.codec.RoundTripClasses.Optionals;
import io.revmirror.client.internal.codec.RoundTripClasses.Parent;
import io.revmirror.client.internal.codec.RoundTripClasses.Policy;
import io.revmirror.client.internal.codec.RoundTripClasses.ReadOnlyFlag;
import io.revmirror.client.internal.codec.RoundTripClasses.RefinedGetter;
import io.revmirror.client.internal.codec.RoundTripClasses.RenamedParameter;
import io.revmirror.client.internal.codec.RoundTripClasses.Role;
import io.revmirror.client.internal.codec.RoundTripClasses.Salting;
import io.revmirror.client.internal.codec.RoundTripClasses.Scoped;
import io.revmirror.client.internal.codec.RoundTripClasses.SetterOnly;
import io.revmirror.client.internal.codec.RoundTripClasses.Sparse;
import io.revmirror.client.internal.codec.RoundTripClasses.SubclassSetter;
import io.revmirror.client.internal.codec.RoundTripClasses.Substituted;
import io.revmirror.client.internal.codec.RoundTripClasses.Token;
import io.revmirror.client.internal.codec.RoundTripClasses.TokenSubclass;
import io.revmirror.client.internal.codec.RoundTripClasses.Tokens;
import io.revmirror.client.internal.codec.RoundTripClasses.TransientGrant;
import io.revmirror.client.internal.codec.RoundTripClasses.TransientMember;
import io.revmirror.client.internal.codec.RoundTripClasses.TriState;
import io.revmirror.client.internal.codec.RoundTripClasses.TwelveHourClock;
import io.revmirror.client.internal.codec.RoundTripClasses.Undecodable;
import io.revmirror.client.internal.codec.RoundTripClasses.UnlistedSubtype;
import io.revmirror.client.internal.codec.RoundTripClasses.UnmodifiableView;
import io.revmirror.client.internal.codec.RoundTripClasses.UnwrappedGetter;
import io.revmirror.client.internal.codec.RoundTripClasses.WriteOnly;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Currency;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/** A put either reads back as the caller's value, or is refused with the name of the member. */
@ParameterizedClass
@EnumSource(JacksonVersion.class)
@SuppressWarnings("JavaUtilDate") // Applications use it.
class RoundTripTest {
  private static final Token VALID = Token.of("ann", false);
  private static final Token REVOKED = Token.of("bob", true);

  private final JacksonVersion version;

  RoundTripTest(JacksonVersion version) {
    this.version = version;
  }

  static Stream<Arguments> listGetterOnlyCollections() {
    return Stream.of(
        arguments(InitialElements.class, "roles"),
        arguments(ModifiableView.class, "view"),
        arguments(UnmodifiableView.class, "tags"),
        arguments(MergedGetter.class, "labels"),
        arguments(NestedGetter.class, "roles"),
        arguments(GetterSupertype.class, "roles"),
        arguments(UnwrappedGetter.class, "roles"),
        arguments(RefinedGetter.class, "roles"),
        arguments(Substituted.class, "roles"));
  }

  @ParameterizedTest
  @MethodSource("listGetterOnlyCollections")
  void refusesAClassWithAGetterOnlyCollection(Class<?> type, String member) {
    assertThatThrownBy(() -> TestCodecs.createCodec(version, type))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("'" + member + "'", "add a setter", "READ_ONLY");
  }

  @Test
  void refusesARecordOnlyIfTheMapperAddsToItsComputedCollection() throws IOException {
    if (version == JacksonVersion.JACKSON_2) {
      assertThatThrownBy(() -> TestCodecs.createCodec(version, ComputedMap.class))
          .hasMessageContaining("'byType'");
      return;
    }
    String outdated = "{'members':[],'byType':{'java.lang.String':['eve']}}";
    assertThat(readRow(TestCodecs.createCodec(version, ComputedMap.class), outdated).members())
        .isEmpty();
    JsonMapper mapper = JsonMapper.builder().enable(MapperFeature.USE_GETTERS_AS_SETTERS).build();
    assertThatThrownBy(
            () ->
                new JsonCodec<>(
                    ModifiableView.class, new Jackson3Binding<>(ModifiableView.class, mapper)))
        .hasMessageContaining("'view'");
  }

  static Stream<Arguments> listUnwrittenMembers() {
    return Stream.of(
        arguments(IgnoredAdmin.class, "admin"),
        arguments(SubclassSetter.class, "password"),
        arguments(SetterOnly.class, "email"),
        arguments(WriteOnly.class, "hash"),
        arguments(AllowSetters.class, "email"),
        arguments(RenamedParameter.class, "password_hash"),
        arguments(IgnoredParameter.class, "pin"),
        arguments(AnySetterOnly.class, "@JsonAnySetter"),
        arguments(BuiltPin.class, "pin"),
        arguments(NestedWriteOnly.class, "hash"));
  }

  @ParameterizedTest
  @MethodSource("listUnwrittenMembers")
  void classWithAnUnwrittenMemberOnlyReads(Class<?> type, String member) throws IOException {
    Object value = readRow(TestCodecs.createCodec(version, type), "{'name':'ann'}");
    assertThat(value).hasFieldOrPropertyWithValue("name", "ann");
    assertRefused(value, "'" + member + "'", "can only read", "add a getter");
  }

  static Stream<Arguments> listLostFields() {
    return Stream.of(
        arguments(REVOKED, "/revoked"),
        arguments(TokenSubclass.createRevoked(), "/revoked"),
        arguments(modifyValue(new Tokens(), tokens -> tokens.one = REVOKED), "/one/revoked"),
        arguments(modifyValue(new Tokens(), tokens -> tokens.one = new TokenSubclass()), "/one"),
        arguments(
            modifyValue(new Tokens(), tokens -> tokens.list = List.of(VALID, REVOKED)),
            "/list/1/revoked"),
        arguments(
            modifyValue(
                new Tokens(), tokens -> tokens.set = Set.of(VALID, REVOKED, Token.of("cy", true))),
            "/set/revoked"),
        arguments(
            modifyValue(new Tokens(), tokens -> tokens.map = Map.of("a", VALID, "b", REVOKED)),
            "/map/b/revoked"),
        arguments(
            modifyValue(new Tokens(), tokens -> tokens.array = new Token[][] {{VALID, REVOKED}}),
            "/array/0/1/revoked"),
        arguments(
            modifyValue(new Tokens(), tokens -> tokens.untyped = List.of(REVOKED)),
            "/untyped/0/revoked"),
        arguments(
            modifyValue(
                new Tokens(),
                tokens -> tokens.untyped = new BigDecimal("0.12345678901234567890123")),
            "/untyped"),
        arguments(modifyValue(new Salting(), value -> value.setPassword("p")), "/hash"),
        arguments(
            new NegatableRule(modifyValue(new NegatableList(), list -> list.negated = true)),
            "/users/negated"),
        arguments(modifyValue(new TransientGrant(), TransientGrant::revokeAdmin), "/admin"),
        arguments(new Masked("secret"), "/token"),
        arguments(new ReadOnlyFlag("ann", true), "/approved"),
        arguments(modifyValue(new MergedList(), value -> value.roles.clear()), "/roles"),
        arguments(new HiddenTime(Instant.ofEpochSecond(5, 1)), "/createdAt"),
        arguments(new TwelveHourClock(Date.from(Instant.parse("2030-05-06T15:00:00Z"))), "/end"),
        arguments(
            modifyValue(
                new JdkTypes(),
                value -> value.pattern = Pattern.compile("a", Pattern.CASE_INSENSITIVE)),
            "/pattern"),
        arguments(new Box<>(new Scoped("read", "eu")), "/content/scope"),
        arguments(
            new Box<>(modifyValue(new LockableList(), list -> list.locked = true)),
            "/content/locked"),
        arguments(
            modifyValue(createClique(3), node -> node.neighbors.getLast().visited = true),
            "/neighbors/1/neighbors/2/visited"));
  }

  @ParameterizedTest
  @MethodSource("listLostFields")
  void refusesAValueThatWouldNotReadBack(Object value, String path) {
    assertRefused(value, "field " + path + " ");
  }

  @Test
  void refusesANullThatItsGetterWouldStoreAsFalse() {
    assertThatThrownBy(() -> putValue(null, new TriState()))
        .hasMessageStartingWith("field /allowed ");
  }

  @Test
  void refusesAClassThatTheMapperCannotDecode() {
    assertThatThrownBy(() -> putValue(null, new Undecodable("ann", 1)))
        .hasMessageContainingAll("would refuse the row", "Undecodable");
  }

  @Test
  void refusesAnUnwrittenMemberOfAnUnlistedSubtype() {
    assertRefused(new ByClassName(new UnlistedSubtype(null)), "'hash'");
  }

  static Stream<Object> listOrdinaryValues() {
    Parent parent = new Parent();
    for (String name : List.of("a", "b", "b")) {
      Child child = new Child();
      child.name = name;
      child.parent = parent;
      parent.children.add(child);
    }
    return Stream.of(
        VALID,
        new TokenSubclass(),
        new Normalizing("Ann@X", List.of("a")),
        modifyValue(
            new Bean(),
            bean -> {
              bean.setAdmin(false);
              bean.setRoles(List.of("a"));
            }),
        new Built.Builder().name("ann").role("reader").build(),
        new Immutable("ann", EnumSet.allOf(Role.class)),
        new Policy(Set.of(new Allow("a@x"), new Deny("y")), Map.of("a", new Deny("z"))),
        modifyValue(new Flattened(), value -> value.issuer = new Normalizing("a@x", null)),
        modifyValue(new ExternalTypeId(), value -> value.payload = VALID),
        modifyValue(new Extensible(), value -> value.setOther("a", List.of(1))),
        modifyValue(
            new Tokens(),
            tokens -> {
              tokens.set = Set.of(VALID);
              tokens.map = Map.of("a", VALID);
              tokens.array = new Token[][] {{VALID, null}};
            }),
        new FlattenedRecord(VALID, 1),
        parent,
        createClique(8),
        modifyValue(new JdkTypes(), RoundTripTest::fillJdkTypes),
        new Sparse(List.of(), ""),
        modifyValue(new TransientMember(), value -> value.setActive(false)));
  }

  @ParameterizedTest
  @MethodSource("listOrdinaryValues")
  void ordinaryValueReadsBack(Object value) throws IOException {
    JsonCodec<Object> codec = createCodec(value);
    String stored = putValue(null, value);
    assertThat(readRow(codec, stored))
        .usingRecursiveComparison()
        .ignoringCollectionOrder()
        .ignoringFields("lock", "pattern")
        .isEqualTo(value);
    assertThat(putValue(stored, readRow(codec, stored))).hasSameSizeAs(stored);
  }

  @Test
  void mergeOfAnOrdinaryBeanKeepsUnknownMembersAndSkipsIgnoredFields() throws IOException {
    Bean bean = new Bean();
    bean.setAdmin(false);
    bean.cachedHash = 7;
    bean.note = "note";
    bean.setSession("session");
    assertThat(putValue("{'admin':true,'x':1}", bean)).isEqualTo("{'admin':false,'x':1}");
    assertThat(putValue(null, bean)).contains("'roles':[]").doesNotContain("note", "session");
    assertThat(putValue("{'name':'a','note':'x'}", new IgnoredComponents("b", "y", "z")))
        .isEqualTo("{'name':'b','note':'x'}");
    assertThat(putValue(null, modifyValue(new Node(), node -> node.copy = createClique(2))))
        .isNotEmpty();
  }

  @Test
  void storesAnOmittedMemberOfATransientField() throws IOException {
    assertThat(putValue(null, modifyValue(new TransientMember(), value -> value.setActive(false))))
        .isEqualTo("{'active':false}");
  }

  @Test
  void untypedValuesAreStoredAsTheirJson() throws IOException {
    Map<Object, Object> value = new LinkedHashMap<>();
    value.put("numbers", new Object[] {5L, 0.1f, new BigDecimal("1.50"), (short) 1, Double.NaN});
    value.put("id", new UUID(0, 1));
    value.put("OWNER", Set.of(Role.OWNER));
    value.put("7", new byte[] {1});
    value.put("date", new Date(5));
    value.put("token", VALID);
    value.put("none", null);
    assertThat(putValue(null, value))
        .contains(
            "[5,0.1,1.50,1,'NaN']", "'OWNER':['OWNER']", "'7':'AQ=='", "'token':{'name':'ann'}");
  }

  @Test
  @SuppressWarnings("NullOptional") // An uninitialized field reads back as an empty Optional.
  void comparesTheContentOfOptionalsAndTrees() throws IOException {
    if (version == JacksonVersion.JACKSON_2) {
      record Trees(JsonNode tree, JsonNode absent) {}
      assertThat(
              putValue(
                  null,
                  new Trees(
                      JsonNodeFactory.instance.objectNode().put("a", 5L).put("b", 0.1f), null)))
          .isEqualTo("{'tree':{'a':5,'b':0.1},'absent':null}");
    } else {
      assertThat(putValue(null, new Optionals(Optional.of(VALID), null, OptionalInt.of(1))))
          .contains("'ann'");
      assertRefused(
          new Optionals(Optional.of(REVOKED), Optional.empty(), OptionalInt.empty()),
          "/present/revoked");
    }
  }

  @Test
  void findsOneDifferenceInALargeSet() throws IOException {
    Tokens tokens = new Tokens();
    tokens.set =
        new HashSet<>(
            IntStream.range(0, 20_000).mapToObj(index -> Token.of("u" + index, false)).toList());
    assertThat(putValue(null, tokens)).contains("u19999");
    tokens.set.add(REVOKED);
    assertRefused(tokens, "/set/revoked");
  }

  private static void fillJdkTypes(JdkTypes value) {
    value.price = new BigDecimal("1.50");
    value.digest = new byte[] {1, -1};
    value.weights = new double[] {0.1, -0.0};
    value.roles = Map.of(new UUID(1, 2), EnumSet.of(Role.OWNER), new UUID(3, 4), Set.of());
    value.locales = Map.of(1, Locale.US);
    value.home = URI.create("urn:a");
    value.pattern = Pattern.compile("a+");
    value.counter = new AtomicLong(5);
    value.queue = new ArrayDeque<>(List.of("b", "a"));
    value.date = new Date(1_900_000_000_123L);
    value.currency = Currency.getInstance("EUR");
    value.initial = 'a';
  }

  /** Returns the first of {@code nodeCount} nodes, each of which refers to all. */
  private static Node createClique(int nodeCount) {
    List<Node> nodes = Stream.generate(Node::new).limit(nodeCount).toList();
    nodes.forEach(node -> node.neighbors.addAll(nodes));
    return nodes.getFirst();
  }

  private static <T> T modifyValue(T value, Consumer<T> modification) {
    modification.accept(value);
    return value;
  }

  /** Requires that both a replacement and a merge are refused. */
  private void assertRefused(Object value, String... expectedTexts) {
    for (String stored : Arrays.asList(null, "{'@id':1,'x':1}")) {
      assertThatThrownBy(() -> putValue(stored, value), "put over %s", stored)
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll(expectedTexts);
    }
  }

  private String putValue(String stored, Object value) throws IOException {
    return stored == null
        ? toSingleQuoted(createCodec(value).encode(value))
        : TestCodecs.mergeRow(createCodec(value), stored, value);
  }

  @SuppressWarnings("unchecked") // The codec is used only for value.
  private <T> JsonCodec<T> createCodec(T value) {
    return TestCodecs.createCodec(version, (Class<T>) value.getClass());
  }
}
