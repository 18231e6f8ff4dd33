# The largest permitted catalog made every snapshot download fail.

A model defined 256 indexes of 16 long pointers, 1,024 keyspaces and 256 schemas. No new mirror loaded, and an emptied node did not rejoin.

**Cause.** The manifest holds the catalog, and had to fit one frame of 32 MiB.

**Fix.** A reply has at most 8 MiB of the manifest, and the download fetches the rest from the node that it selects. The manifest's checksum detects parts of different checkpoints.
A lower limit on catalogs was rejected without a trial, because stored catalogs may exceed it.

**Cost.** A few bytes in two messages. A node or library of 0.6.0 still cannot receive such a manifest.

**Test.** `ManifestTransferTest.manifestMayExceedAFrame`.
