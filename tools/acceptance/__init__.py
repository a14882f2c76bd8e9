"""A black-box check of the promises in docs/promises.md, written from the requirements and the manual alone."""
