# The example server gave one subject's permission to another.

A model testing the clients found it. After `PUT /permissions/M%FCller/truck-17`, the check for `M%F6ller` was allowed. It takes a caller that percent-encodes Latin-1.

Cause: `URI.getPath` and `URLDecoder` replace each invalid byte with U+FFFD, so both names became one key.

Fix: a path or parameter with that character gets 400. A strict decoder of our own would accept a literal U+FFFD, but that character in a name already shows an earlier loss.

Test: `ApiServerTest.nameInAnotherEncodingIsRefused`.
