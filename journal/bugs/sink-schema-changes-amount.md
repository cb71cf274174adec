# Under a JSON schema, the Kafka sink counted 5.7 as 5

**How it showed.** `schemas.enable=true` is `JsonConverter`'s default. Under an `int64`, an amount of 5.7 became 5, and `"12"` became 0. An `id` of 17 under an optional `string` vanished, and so did a time that the schema lacked.
A `Decimal` of scale 0, which is exact, was refused.

**Found by.** Reading the converter's source: it calls `longValue` or `textValue` on any node, and copies only the schema's fields.

**Fix.** The task compares the payload with the schema in the record's own bytes, and a misfit is `malformed`. A schema from `schema.content` is not in those bytes, so that setting is refused.
A `Decimal` of scale 0 is a number. Any other scale is refused even for 12.00, which might mean 12 cents or 1,200.

Refusing schemas altogether would be less code, but would shut out every topic that Connect has written with that converter's defaults.

**Tests.** In `EventRecordsTest`, `aValueThatItsSchemaWouldChangeOrDropIsMalformed` and `aDecimalIsAnAmountOnlyIfItsScaleIsZero`.
