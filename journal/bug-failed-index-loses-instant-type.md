# A failed index was listed with strings instead of its instant fields.

A model testing the client library found it, also in 0.4.0. Creating the index again from the listed specification gave a string index, whose unique entries accepted one instant in two spellings.

**Cause.** A definition stores instant fields as strings and a mask, and a failed one had no mask.

**Fix.** Its unused cursor field holds the mask, which earlier versions store without reading it. An index that failed before 0.5.0 stays as it was stored.

**Test.** `IndexDefinitionTest`.
