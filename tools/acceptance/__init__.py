"""A black-box check of docs/internals/promises.md, written from the requirements and the manual alone."""
