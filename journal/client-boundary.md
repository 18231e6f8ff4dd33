# The client's boundary and the test kit

## Problem

`io.revmirror.client` held 18 implementation classes, which used the internal packages, while those threw the API's
exceptions: one cycle. `ClientBuilder.environment`, a constructor of `AdminClient` and `NodeReport.status` exposed runtime
and wire types.

## Options

`Mirror.builder()` and `Table.ofJson` are documented and must reach the implementation, and the documented exceptions
must stay in the same package. Only the last option was built.

| Option | Assessment |
|---|---|
| Move the exceptions and results to another package | Breaks every program |
| Keep the package-private classes, and check the package as two layers | No indirection, but the packages still form a cycle |
| Interfaces and a service provider | A class that becomes an interface breaks compiled programs, and `bench --installation`, which links against 0.2.0 |
| Abstract classes and a service provider | Chosen. Costs two public provider interfaces, protected constructors, and a cast for each table or query argument |

`IndexCreator` and `IndexWaiter` stay package-private in the API package, because they use only the API. The exported
`protocol` and `engine` packages still hold more than the API needs.

## Test kit

The server's storage tests had their own scheduler and network. They now use the simulation's, so their messages pass
through the frame codec.

Wrong guess: that microsecond task delays would change no result. Three cases of `ChangeFeedTest` passed only because
tasks took no time, so that timers and commits coincided exactly. A batch may wait for 1.5 coalescing intervals, not one;
the cases now wait that long and assert the same.

The client's state machines run against `ScriptedNode`s on the same kit. The 38 cases found no fault.
