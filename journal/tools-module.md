# The operator tools have their own module

## Problem

Every application that embedded a mirror also carried `AdminClient`, the continuous backup and `Revert`: 6,600 lines that
serve only an operator's programs. Nothing kept the client's code from using them.

## Options

| Option | Verdict |
|---|---|
| A module `tools` with new packages | Every operator's program would change its imports, and gain nothing. |
| The same packages, in a jar with its own copy of the engine, the protocol and Netty | `TlsConfig`, `ErrorCode` and `StoreClient` cross between the two jars, so they must be the same classes. |
| The same packages, in a jar that holds only the tools and depends on `revmirror-client` | Chosen. It is relocated by the same rules, as `revmirror-server` is. No package is split between the jars. |

## The module path

The tools use internal packages of the client. These are exported to `io.revmirror.tools` only, so the two jars need the same version.
A missing export fails only at run time and only on the module path, so `ArchitectureTest` compares the list with the tools' bytecode.

`ServiceLoader` checks the `uses` clause of its caller's module, and the client's descriptor cannot name a type of the tools.
`Services` therefore declares the use at run time.

`ClientJarTest` runs one modular application with the client's jar alone, and one that backs up and reverts with both jars.
