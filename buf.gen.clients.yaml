# What is generated from the public API alone. tools/openapi turns the first into api/openapi.yaml.
version: v2
inputs:
  - directory: .
    paths: [api/tollgate/v1]
    exclude_paths: [api/tollgate/v1/check.proto, api/tollgate/v1/owners.proto]
plugins:
  - local: bin/protoc-gen-openapiv2
    out: out/swagger
    strategy: all
    opt: [generate_unbound_methods=true, allow_merge=true, disable_default_errors=true, simple_operation_ids=true, openapi_naming_strategy=simple, use_allof_for_refs=true, omit_array_item_type_when_ref_sibling=true]
  - local: client/typescript/node_modules/.bin/protoc-gen-es
    out: client/typescript/src/gen
    opt: [target=ts, import_extension=js]
