# Renamed fields shared one key of a native line

**Found by** an independent tester (a model) of the fixes in `bug-attribute-replaces-service-name.md` and `bug-empty-built-in-attribute-omitted.md`, which added cases.

**How it showed.** The attributes `service_name` and `service.name` both came back as `service_name_extracted`. An empty `service` beside a map `service`, or `service` beside `service_raw`,
gave `service_raw` twice. JSON readers lost a value. A map `service` with a member `name` was split.

**Cause.** Only the keys of stages' labels were compared with the other members.

**Fix.** `rename_duplicate_keys` handles every key that the renderer derives, and renames an object as a whole. A stored key stays. Of several renamed fields, the last keeps the key, because queries read that one.
After two more suffixes it uses a number, so that many fields of one name take linear space.

**Cost.** A hash set for a line with several derived keys. A key with a repeated suffix is no label name. The rules of earlier releases are unchanged.

**Test.** `LineRendererTest.RenamedFieldsHaveUniqueKeys`.
