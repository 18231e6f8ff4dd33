# Packaging the client

## Problem

Under Spring Boot 3.5, `connect()` threw `NoClassDefFoundError`: Boot selects Netty 4.1, and the client needs 4.2.
The other libraries had the same kind of fault:

- Snapshots called `compressByteBufferStream`, which zstd-jni 1.5.5 lacks. Kafka's client brings such a version.
- The application's jackson-core would derive index keys for a transaction's own writes, while the node uses ours.

## Options

| Question | Option | Result |
|---|---|---|
| Where to shade | In `client` | Not built: `cli` would get the relocated and the plain protocol classes, and every build would pay for shading |
| | A classifier | Not built: users of the plain coordinates keep the fault |
| | `packaging/`, which takes over the published coordinates | Chosen. The launchers do not build it |
| jackson-core | Relocate every reference | Not built: the Jackson 2 binding passes parsers to the application's mapper |
| | A second shade execution adds that package unchanged | Chosen |
| zstd-jni | Relocate | JNI symbols contain the class names |
| | Call only methods of 1.5.5, and test with that version | Chosen. It costs one copy into a 128 KiB direct buffer |
| Dependencies in the POM | Mark the shaded inputs optional | Chosen over a generated POM, because the reactor then resolves what a user does |

## What failed

- The shade plugin rewrites the classes under `META-INF/versions` but keeps their paths. They would have shadowed the
  application's hash4j and jackson-core. `ClientJarTest` found it; a path relocation fixes it.
- The JDK's source launcher failed to resolve zstd-jni 1.5.5 as a module, so the module path test compiles first.

## Certificate renewal under load

`examples/spring-boot/src/test/trial/renewal-trial 13400`: five TLS nodes from the archive, two instances of the Boot
example, eight threads that write to one instance and verify the value and readiness on the other, without retries.
All certificates are renewed, and the load continues for 15 s after the old ones expire. The machine was shared, so
the counts are not throughput figures.

| Run | Renewal before the expiry | Requests | Failures | Reloads |
|---|---|---|---|---|
| 1 | 43 s | 146,199 | 0 | 0 |
| 2, after the [API separation](client-boundary.md) | 41 s | 100,902 | 0 | 0 |

Run 1 also showed Micrometer logging a stack trace for a negative stage duration. `MirrorMetrics` now records zero.
