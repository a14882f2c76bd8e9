# A member of a `service` object repeated the name of another field

Found by an independent tester (a model) of the clients. `{"service":{"name":"a","version":"1"},"service.version":"2"}` came back with the key `service.version` twice, so a JSON parser
and a filter each saw only one value.

**Cause.** The object's members were renamed to dotted names without a look at the event's other fields.

**Fix.** A member whose dotted name is taken stays in the object `service_raw`. The rows and their services are the same as before, so a retry across the upgrade is still recognised.

**Cost.** One more pass over the fields of an event that has a reserved name. Stored lines keep both keys.

**Test.** `LineDecoder.MemberOfAServiceObjectDoesNotRepeatADottedName`.
